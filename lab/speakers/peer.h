#pragma once

// One customer router, or one reflector as one sandbox knows it. Behind borders, a reflector's session is one
// for many customers (backbone_reflector.h), and the sandbox's own ends at the border (check/client_watch.h).

#include "lab/check/client_watch.h"
#include "lab/speakers/bfd_session.h"
#include "lab/speakers/feed.h"
#include "lab/speakers/relayed_changes.h"
#include "lab/speakers/schedule.h"
#include "lab/speakers/session.h"
#include "lab/speakers/unread_changes.h"

namespace perch::lab {

class BackboneReflector;

// What all of a shard's peers share.
struct ShardContext {
  const Plan& plan;
  const Underlay& underlay;
  Recorder& recorder;
  Schedule schedule;
  Schedule bfd_schedule;                          // as on a line card, it waits for no table
  std::vector<std::shared_ptr<Switch>> switches;  // by SwitchId::index(); neighbours may be one
  Update update;                                  // scratch
  Buffer output;
  std::vector<BackboneReflector*> reflectors;  // by site and border
};

class Customer;

class Peer final : public Scheduled, public SessionUser {
 public:
  Peer(ShardContext& context, Customer& customer, PeerIndex index);

  // For ARP, and for packets to the peer's own address.
  void on_arp(Bytes payload);
  void on_control_packet(Time now, const wire::IpPacket& packet);
  // For a packet between the sandbox and this reflector's border.
  void on_client_segment(Time now, ClientWatch::Sender sender, const wire::IpPacket& packet);

  size_t poll(Time now) override;
  [[nodiscard]] Time next_deadline() const override;

  // The first is for a route that has changed, the second for one that a reflector has only now learned.
  void originate(RouteIndex route);
  void advertise(RouteIndex route);
  // Its border has just sent the sandbox the last change to another site's route.
  void on_relayed(Time now, RouteIndex route);
  void set_running(Time now, Running running);
  void read_at_full_speed();
  void finish(Time now);

  // From its session, or from the reflector whose session it shares.
  [[nodiscard]] Open offer() const override;
  [[nodiscard]] Result<> check(const Open& theirs) const override;
  void on_up(Time now) override;
  Result<> on_update(Time now, Update& update) override;
  void on_routes(Time now, Update& update, std::span<const Destination> withdrawn,
                 std::span<const Destination> announced_extended);
  void on_end_of_rib(Time now, Family family) { helper_.on_end_of_rib(now, family); }
  void on_route_refresh() override { start_feed(); }
  void on_silence_ended(Time since, Time now) override;
  void on_hold_expired() override;
  void on_unheard(Time at) override;
  void on_survived() override;
  void on_caller_refused(Time now) override;
  void on_down(Time now, Ending ending, std::string_view why) override;
  void start_feed();
  size_t write(Time now);

  [[nodiscard]] bool established() const {
    return session_.established() && (!client_ || client_->established());
  }
  [[nodiscard]] bool running() const { return session_.running() == Running::yes; }
  [[nodiscard]] bool speaking() const { return established() && running(); }

  [[nodiscard]] bool has_told_other_border() const;  // its table, as an ASBR must
  [[nodiscard]] bool backlogged(Time now) const;
  [[nodiscard]] bool converged() const {
    // A peer that the lab itself has stopped is not waited for.
    return !running() ||
           (established() && table_delivered_ && has_told_other_border() &&
            (!client_ || (client_->has_got_table() && client_->has_sent_table())) && view_.whole());
  }
  [[nodiscard]] std::string describe_wait() const;

  Customer& customer() { return customer_; }
  Link& link() { return link_; }
  View& view() { return view_; }
  Feed& feed() { return feed_; }
  [[nodiscard]] const View& view() const { return view_; }

 private:
  class BfdTurns final : public Scheduled {
   public:
    explicit BfdTurns(Peer& peer) : peer_(peer) {}
    size_t poll(Time now) override;
    [[nodiscard]] Time next_deadline() const override;

   private:
    Peer& peer_;
  };

  static constexpr uint64_t kUnwritten = UINT64_MAX;

  [[nodiscard]] bool has_address(const IpAddress& address) const;
  void solicit();
  void on_solicitation(const wire::IpPacket& packet);
  void on_segment(Time now, const wire::IpPacket& packet);

  void stop_awaiting_delivery(Time now);

  // peer_routes.cc
  void note_unread_changes(Time now);
  void note_late_change(Time now, std::optional<RouteIndex> late);
  void follow_acknowledgements(Time now);
  void follow_client(Time now);
  void note_staleness(Time since, Time until);

  ShardContext& context_;
  Customer& customer_;
  const CustomerPlan& plan_;
  PeerIndex index_;
  Random random_;
  Link link_;
  BackboneReflector* reflector_;  // whose session it shares, if any
  std::optional<Session> own_session_;
  Session& session_;
  std::unique_ptr<ClientWatch> client_;
  std::unique_ptr<RelayedChanges> relayed_;
  View view_;
  Feed feed_;
  RestartHelper helper_;
  std::unique_ptr<BfdSession> bfd_;
  BfdTurns bfd_turns_{*this};

  // Places in the session's stream.
  uint64_t table_end_ = kUnwritten;
  uint64_t routes_end_ = 0;
  uint64_t counted_bytes_ = 0;  // by `unread_changes_`

  bool table_delivered_ = false;
  Time stale_since_ = kNever;
  Time client_stale_since_ = kNever;
  Time unacknowledged_since_ = kNever;
  std::vector<RouteIndex> undelivered_;  // that came or went, and that TCP may not have acknowledged
  UnreadChanges unread_changes_;
};

}  // namespace perch::lab

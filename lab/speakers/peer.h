#pragma once

// One customer router, or one reflector as one sandbox knows it: a BGP session (RFC 4271, 8) that waits to
// be called. It knows nothing of moves, and its hold timer fires up to a quarter early, as BIRD's does.

#include "base/token_bucket.h"
#include "lab/check/progress.h"
#include "lab/speakers/bfd_session.h"
#include "lab/speakers/feed.h"
#include "lab/speakers/listener.h"
#include "lab/speakers/restart_helper.h"
#include "lab/speakers/schedule.h"
#include "lab/speakers/unread_changes.h"

namespace perch::lab {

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
};

class Customer;

class Peer final : public Scheduled {
 public:
  Peer(ShardContext& context, Customer& customer, PeerIndex index);

  // For ARP, and for packets to the peer's own address.
  void on_arp(Bytes payload);
  void on_control_packet(Time now, const wire::IpPacket& packet);

  size_t poll(Time now) override;
  [[nodiscard]] Time next_deadline() const override;

  // The first is for a route that has changed, the second for one that a reflector has only now learned.
  void originate(RouteIndex route);
  void advertise(RouteIndex route);
  void set_running(Time now, Running running);
  void read_at_full_speed();
  void finish(Time now);

  [[nodiscard]] bool established() const { return state_ == State::established; }
  [[nodiscard]] bool running() const { return running_ == Running::yes; }
  [[nodiscard]] bool speaking() const { return established() && running_ == Running::yes; }

  [[nodiscard]] bool backlogged(Time now) const;
  [[nodiscard]] bool converged() const {
    // A peer that the lab itself has stopped is not waited for.
    return !running() || (established() && table_delivered_ && view_.whole());
  }
  [[nodiscard]] std::string describe_wait() const;

  Link& link() { return link_; }
  View& view() { return view_; }
  Feed& feed() { return feed_; }
  [[nodiscard]] const View& view() const { return view_; }

 private:
  enum class State : uint8_t { idle, open_sent, open_confirm, established };

  class BfdTurns final : public Scheduled {
   public:
    explicit BfdTurns(Peer& peer) : peer_(peer) {}
    size_t poll(Time now) override;
    [[nodiscard]] Time next_deadline() const override;

   private:
    Peer& peer_;
  };

  [[nodiscard]] Safi safi() const { return is_reflector(index_) ? Safi::vpn : Safi::unicast; }
  // Keepalives come three to a hold time, so half of one without a message is silence.
  [[nodiscard]] bool silent(Time at) const { return hold_time_ > 0s && at - last_heard_ > hold_time_ / 2; }
  [[nodiscard]] bool has_address(const IpAddress& address) const;
  void solicit();
  void on_solicitation(const wire::IpPacket& packet);
  void on_segment(Time now, const wire::IpPacket& packet);

  // session.cc
  void answer_caller(Time now);
  size_t read(Time now);
  void on_message(Time now, const Message& message);
  void on_open(Time now, Bytes body);
  void on_update(Time now, Bytes body);
  void establish(Time now);
  void heard(Time now);
  void run_timers(Time now);
  void note_unread_changes(Time now, const tcp::Connection& connection);
  size_t write(Time now);
  void send_keepalive(Time now);
  void notify(Time now, Notification notification, Ending ending, std::string_view why);
  void leave_session(Time now, Ending ending, std::string_view why);
  void stop_awaiting_delivery(Time now);
  void note_staleness(Time since, Time until);
  [[nodiscard]] Duration jittered(Duration time) { return time * (750 + random_.below(251)) / 1000; }

  ShardContext& context_;
  Customer& customer_;
  const CustomerPlan& plan_;
  PeerIndex index_;
  Random random_;
  Link link_;
  Listener listener_;
  View view_;
  Feed feed_;
  RestartHelper helper_;
  std::unique_ptr<BfdSession> bfd_;
  BfdTurns bfd_turns_{*this};

  State state_ = State::idle;
  Running running_ = Running::yes;
  bool slow_;
  bool unread_ = false;  // it stopped reading before the end
  size_t bytes_after_table_ = 0;
  bool table_delivered_ = false;
  Open theirs_;
  Duration hold_time_{};
  Time hold_deadline_ = kNever;
  Time keepalive_at_ = kNever;
  Time last_heard_{};
  Time stale_since_ = kNever;
  Time unacknowledged_since_ = kNever;
  std::vector<RouteIndex> undelivered_;  // that came or went, and that TCP may not have acknowledged
  UnreadChanges unread_changes_;
  TokenBucket reading_;
  std::string last_ending_;
};

}  // namespace perch::lab

#pragma once

// What an ASBR has beyond a reflector (backbone_reflector.h): BFD, and a session to the other border of the
// pair.

#include <map>

#include "lab/speakers/peer.h"

namespace perch::lab {

class BackboneReflector;

class AsbrBfd final : public Scheduled {
 public:
  // `owner` polls the session.
  AsbrBfd(ShardContext& context, Scheduled& owner, Session& session, Link& link)
      : context_(context), owner_(owner), session_(session), link_(link) {}

  void on_packet(Time now, const wire::IpPacket& packet);
  void on_running_changed();

  size_t poll(Time now) override;
  [[nodiscard]] Time next_deadline() const override;

 private:
  [[nodiscard]] bool is_running() const { return bfd_ && session_.running() == Running::yes; }

  ShardContext& context_;
  Scheduled& owner_;
  Session& session_;
  Link& link_;
  std::optional<BfdSession> bfd_;
};

// It sends the same routes as the first. Each border's routes are compared with the model at the ASBR of its
// own number, so here it is only asked whether something that the lab did explains each update.
class SecondSession final : public Scheduled, SessionUser {
 public:
  SecondSession(ShardContext& context, BackboneReflector& first, uint32_t site, uint32_t border,
                PeerIndex asbr);

  void add(Peer& peer);
  void changed(const CustomerPlan& customer, RouteIndex route);
  void on_packet(Time now, const wire::IpPacket& packet);
  void set_running(Time now, Running running);

  size_t poll(Time now) override;
  [[nodiscard]] Time next_deadline() const override;

  Link& link() { return link_; }
  [[nodiscard]] bool has_delivered_table() const { return has_delivered_table_; }

 private:
  struct Member {
    Peer& peer;
    Feed feed;
    bool is_waiting = false;  // in `turns_`
  };

  [[nodiscard]] Open offer() const override;
  [[nodiscard]] Result<> check(const Open& theirs) const override;
  void on_up(Time now) override;
  Result<> on_update(Time now, Update& update) override;
  void on_route_refresh() override;
  void on_silence_ended(Time /*since*/, Time /*now*/) override {}
  void on_hold_expired() override;
  void on_caller_refused(Time /*now*/) override {}
  void on_down(Time now, Ending ending, std::string_view why) override;

  void wait_for_turn(Member& member);
  size_t write();
  void set_delivered(bool has_delivered);
  [[nodiscard]] bool can_write() const;

  ShardContext& context_;
  BackboneReflector& first_;
  uint32_t site_;
  uint32_t border_;
  PeerIndex asbr_;
  Random random_;
  Link link_;
  Session session_;
  AsbrBfd bfd_;
  std::map<uint64_t, Member> members_;  // by their sandboxes' RDs
  std::deque<Member*> turns_;
  std::optional<uint64_t> table_end_;  // once End-of-RIB is written
  bool has_delivered_table_ = false;
};

}  // namespace perch::lab

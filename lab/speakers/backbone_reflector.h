#pragma once

// A reflector that stands outside a site's borders: its session with the border of its own number in one
// pair.
//
// Shards share nothing, so each plays it for its own customers, at an address of its own, and asks for their
// targets by RT constraint (RFC 4684). It hands routes to the customers' Peers by their RD, so they are
// judged just as if each sandbox had a session. As an ASBR it asks for nothing, as the site's config
// gives it its targets; asbr.h has the rest.

#include <map>
#include <set>

#include "lab/speakers/asbr.h"

namespace perch::lab {

class BackboneReflector final : public Scheduled, SessionUser {
 public:
  BackboneReflector(ShardContext& context, const std::vector<Customer*>& customers, uint32_t site,
                    uint32_t shard, uint32_t border);

  void add(const CustomerPlan& customer, Peer& peer);

  // For what its border sends to its address.
  void on_packet(Time now, const wire::IpPacket& packet);

  // The peer has something to send.
  void wait_for_turn(Peer& peer);
  void set_running(Time now, Running running);

  size_t poll(Time now) override;
  [[nodiscard]] Time next_deadline() const override;

  Link& link() { return link_; }
  Session& session() { return session_; }
  [[nodiscard]] Customer& spokesman() const;
  [[nodiscard]] Ipv4Address address() const { return address_; }
  [[nodiscard]] Open offer() const override;
  // Null unless it is an ASBR.
  [[nodiscard]] SecondSession* second_session() const { return second_.get(); }

 private:
  [[nodiscard]] Result<> check(const Open& theirs) const override;
  void on_up(Time now) override;
  Result<> on_update(Time now, Update& update) override;
  void on_route_refresh() override;
  void on_silence_ended(Time since, Time now) override;
  void on_hold_expired() override;
  void on_caller_refused(Time now) override;
  void on_down(Time now, Ending ending, std::string_view why) override;

  void on_membership(const Membership& membership);
  void start_feed(Peer& peer);
  void for_each_peer(const auto& action);
  Result<> hand_out(std::span<const Destination> routes, const auto& action);
  void follow_acknowledgements(Time now);
  size_t write(Time now);

  ShardContext& context_;
  const std::vector<Customer*>& customers_;  // null for other shards'
  uint32_t site_;
  uint32_t border_;
  PeerIndex number_;
  Ipv4Address address_;
  Random random_;
  Link link_;
  Session session_;
  AsbrBfd bfd_;
  std::unique_ptr<SecondSession> second_;
  std::map<uint64_t, Peer*> by_distinguisher_;
  std::map<uint64_t, Peer*> by_target_;
  std::map<uint64_t, Peer*> feeds_;  // by the targets that they announce
  std::set<uint64_t> wanted_;        // by the border
  std::deque<Peer*> turns_;
  std::set<const Peer*> waiting_;                          // in `turns_`
  std::deque<std::pair<uint64_t, Peer*>> unacknowledged_;  // with the end of what each wrote
  std::deque<std::pair<uint64_t, Peer*>> unread_;          // the same, once it is acknowledged
  Time looked_at_ = Time::min();
  bool has_all_memberships_ = false;
  bool owes_end_of_rib_ = false;
};

}  // namespace perch::lab

#pragma once

// One session of a border, joined to its RIB: with a client, or with a peer outside the site.

#include "bgp/membership.h"
#include "bgp/restart_helper.h"
#include "bgp/session_report.h"
#include "bgp/update.h"
#include "border/aged_rds.h"
#include "border/due_withdrawals.h"
#include "border/restart.h"
#include "border/rib.h"
#include "border/unusable_routes.h"
#include "config/site.h"

namespace perch::border {

using bgp::Membership;

// A table from outside on its way to the clients. They are waited for one by one.
struct Delivery {
  std::optional<Ipv4Address> next_client;  // while some may lack it
  Time done_at{};
};

// What the peers share, lent to one for the length of a call.
struct PeerContext {
  Time now;
  const config::Router& config;
  config::BorderId id;
  std::span<const Ipv4Address> own_clusters;   // this site's borders, in order
  std::span<const Ipv4Address> site_clusters;  // those, and the other sites' that they peer with
  Rib& rib;
  Restart& restart;
  Random& random;
  bgp::SessionHistory& history;
  std::map<Ipv4Address, Delivery>& deliveries;
  bool& has_dropped_copies;                    // a reflector's, of a joined site's routes
  std::span<const Ipv4Address> named_senders;  // in order; clients are told the PEs of their stale routes
  Time oldest_stale = kNever;          // since when a client has been gone whose routes are still passed on
  bool relays_stale_routes = false;    // of a peer outside
  bool may_have_been_cut_off = false;  // and not all whose routes it has are back
  bool may_have_been_silent = false;   // the same, if only for as long as a client's hold time
  std::span<const Ipv4Address> lost_asbrs;  // in order
};

// Without `outside`, for a session inside the site.
bgp::SessionSettings settings_for(const config::Router& own, Ipv4Address remote,
                                  const config::BorderPeer* outside);

// Does nothing unless the session is up, with RT constraint.
void send_membership(Time now, bgp::Session& session, Target target, bool is_announced);

enum class Lane : uint8_t { ordinary, held };  // see Rib::announce()

class Peer {
 public:
  Peer() = default;
  // A client, without `config`.
  Peer(PeerContext& context, Ipv4Address address, const config::BorderPeer* config);

  void configure(PeerContext& context, const config::BorderPeer* config);
  // Ends the session and flushes its routes. The next is not opened or accepted before `until`.
  void stop(PeerContext& context, bgp::ErrorCode why, Time until, std::string_view message = {});
  std::optional<bgp::ClearObstacle> clear(PeerContext& context, const bgp::Clear& clear);  // clear.cc
  void resume(PeerContext& context, Duration outage);
  void retransmit_now() { session_.retransmit_now(); }
  void on_bfd(PeerContext& context, bool up, bool by_packet);
  // The peer may hold routes of ours that died at this time, which End-of-RIB must remove.
  void note_fault(Time fault);
  // For a client of the last owner. The routes that it imports are gathered before it is back.
  void expect(PeerContext& context, std::span<const Target> imports);
  void flush_stale(Rib& rib) { helper_.stale.flush_stale(routes(rib)); }
  // It is about to be sent the withdrawals of routes that can have died at `died_at`.
  void note_dead_routes(const PeerContext& context, TableKey table, Time died_at);
  // These two, for another site's border; see aged_rds.h.
  bool take_question_about_ages() { return aged_rds_.take_first_question(); }
  void tell_age(Time now, config::RouteDistinguisher rd, Time died_at) {
    aged_rds_.tell(now, session_, rd, died_at);
  }
  // Another site's border, which had a session with our last owner, if at all, until just now.
  void presume_joined(Time now);
  void stay_idle_until(Time until) { session_.release(until); }
  // Ends the wait that on_established() began.
  void release(Rib& rib);
  // Whether it is time to ask the sibling about this client.
  bool take_question(Time now);
  // These are in border_arrivals.cc. A receipt is for all that the peer was owed at begin_receipt().
  std::vector<Target> take_notices_about_pairs() { return std::exchange(notices_about_pairs_, {}); }
  void begin_receipt(Rib& rib);
  bool ask_for_receipt(Time now, const Rib& rib, bool is_other_pair);  // returns whether it is given
  void note_receipt();
  // Has the session opened again, gracefully, if it offers the peer less than a new one would.
  void renew_offer() { renews_offer_ = has_short_offer_; }

  // False if the segment belongs to no connection, and deserves a reset.
  bool on_segment(PeerContext& context, const tcp::Segment& segment);
  void poll(PeerContext& context, tcp::SegmentSink& out);
  [[nodiscard]] Time next_deadline(const Rib& rib) const;

  // peer_input.cc
  [[nodiscard]] bool can_read(const Rib& rib) const;
  void read(PeerContext& context, Cost allowance);

  // peer_output.cc
  [[nodiscard]] bool can_send_updates(const Rib& rib, Lane lane) const;
  size_t send_updates(PeerContext& context, Lane lane, Cost allowance, size_t most_prefixes);
  // The prefixes a second at which it would have its table just before End-of-RIB is forced.
  [[nodiscard]] uint64_t least_pace(Time now, const Rib& rib) const;
  [[nodiscard]] bool can_send_end_of_rib(const Rib& rib, const Restart& restart) const;
  void send_end_of_rib(PeerContext& context);
  void send_membership(Time now, Target target, bool is_announced) {
    border::send_membership(now, session_, target, is_announced);
  }
  void tell_of_stale_routes(const PeerContext& context);  // see bgp::kRelaysStaleRoutes
  [[nodiscard]] bool owes_stale_pes(const Rib& rib) const {
    return stale_pes_from_ && !rib.has_walks(address());
  }
  // A slice of them.
  void name_stale_pes(const PeerContext& context, absl::FunctionRef<const Peer&(Ipv4Address)> peer_at);
  void ask_for_routes(PeerContext& context);

  void tell_of_asbrs(const PeerContext& context);  // border_asbrs.cc

  [[nodiscard]] nlohmann::json describe(Time now, const Rib& rib) const;  // report.cc
  [[nodiscard]] bgp::PeerStatistics statistics(Time now, const Rib& rib) const;

  [[nodiscard]] Ipv4Address address() const { return session_.settings().remote.v4(); }
  [[nodiscard]] const bgp::Session& session() const { return session_; }
  [[nodiscard]] const UnusableRoutes& unusable_routes() const { return unusable_; }
  [[nodiscard]] bool is_client() const { return !role_; }
  [[nodiscard]] bool is_asbr() const { return role_ == config::PeerRole::asbr; }
  // One of the operator's routers. An ASBR is paced, and kept through a restart, as a reflector is.
  [[nodiscard]] bool is_reflector() const { return role_ == config::PeerRole::reflector || is_asbr(); }
  // It is up, and has sent its whole table.
  [[nodiscard]] bool is_in_step() const { return helper_.is_in_step(session_); }
  [[nodiscard]] bool has_stale_routes() const { return helper_.has_stale_routes(); }
  // Its stale routes are of no use if the other border has a peer in its place. Another site's border that
  // has restarted is not lost: it keeps the routes of slow sandboxes for longer than its sibling may.
  [[nodiscard]] bool is_lost() const { return has_stale_routes() && (is_reflector() || has_fallen_silent_); }
  // A lost reflector had missed a keepalive by then, with as long again to spare. kNever for other peers.
  [[nodiscard]] Time gone_by() const { return gone_by_; }
  [[nodiscard]] bool may_hold_stale_routes() const { return end_of_rib_by_ != kNever; }
  [[nodiscard]] Time stale_since() const { return has_stale_routes() ? helper_.stale_since : kNever; }
  // The same for those of a client's stale routes that still leave the site.
  [[nodiscard]] Time stale_outside_since() const { return std::max(stale_since(), stale_outside_since_); }
  // This outlasts its stale routes.
  [[nodiscard]] Time last_lost_at() const { return helper_.stale_since; }
  // Since when it may hold dead routes of ours.
  [[nodiscard]] Time fault() const {
    return may_hold_stale_routes() ? end_of_rib_by_ - kEndOfRibAfter : kNever;
  }
  [[nodiscard]] bool is_doubted() const { return is_doubted_ && has_stale_routes(); }
  [[nodiscard]] bool is_held() const { return held_until_ != kNever; }
  // A client whose customer has been deleted.
  [[nodiscard]] bool has_left() const;
  // Another site's border whose routes we have, or can expect at once.
  [[nodiscard]] bool is_joined() const { return role_ == config::PeerRole::site && !is_apart_; }
  // It has no connection, no routes and no memberships, so nothing is lost by forgetting it.
  [[nodiscard]] bool is_gone() const {
    return !session_.has_connections() && !has_stale_routes() && memberships_.empty();
  }

  // Beside what the RIB counts.
  [[nodiscard]] uint64_t allocated_bytes() const;

  // See pour.h.
  auto parts() { return std::tie(memberships_); }
  [[nodiscard]] static Cost copy_cost() { return 8 * kMicrosecond; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(session_, helper_.stale, memberships_, counters_, helper_.stale_since, end_of_rib_by_,
            memberships_by_, refresh_at_, may_refresh_at_, role_, helper_.awaited, only_external_,
            owes_end_of_rib_, owes_end_of_memberships_);
    archive(fed_targets_, ended_targets_, awaits_restart_, has_fallen_silent_, has_short_offer_,
            renews_offer_);
    archive.advisory(stale_pes_from_, helper_.last_update, helper_.late_clients_until, due_withdrawals_,
                     targets_awaited_until_, held_until_, ask_at_, stale_outside_since_, keep_inside_at_,
                     apart_at_, dead_routes_, is_apart_, is_doubted_, is_told_);
    archive.advisory(unusable_, aged_rds_);
    archive(aged_rds_.told());
    archive.advisory(bytes_to_receipt_, sent_prefixes_);
    archive(crossing_);
    archive.advisory(gone_by_);
    archive.require(session_.established() != nullptr ||
                    (aged_rds_.told().empty() && !aged_rds_.is_heeded() && !owes_end_of_rib_ &&
                     !owes_end_of_memberships_ && !has_short_offer_ && !renews_offer_ && !is_held() &&
                     due_withdrawals_.next_deadline() == kNever));
  }

 private:
  class Listener;

  // Whose withdrawal a client may not have passed on to its routers.
  struct DeadRoutes {
    Time died_at{};
    Time withdrawn_at{};
  };

  // As `memberships_by_`, while those of earlier sessions are being removed.
  static constexpr Time kOverdue{};

  [[nodiscard]] bool continues_predecessor(const PeerContext& context) const;
  [[nodiscard]] bgp::Open offer(const PeerContext& context) const;
  void on_established(PeerContext& context, const bgp::Channel& channel);
  void on_down(PeerContext& context, const bgp::Channel& channel, bool graceful);
  [[nodiscard]] bool is_about_to_renew() const {
    return renews_offer_ && due_withdrawals_.due_by() == kNever;
  }
  [[nodiscard]] bool can_renew() const;
  void renew(PeerContext& context, tcp::SegmentSink& out);
  [[nodiscard]] Time end_of_rib_deadline() const;
  void give_up_routes(PeerContext& context);
  static bool is_about_pairs(Target target);

  // peer_input.cc
  std::optional<bgp::Notification> on_update(PeerContext& context, bgp::Channel& channel, Bytes body,
                                             const bgp::Update& update, Cost until);
  [[nodiscard]] bool may_name(const IpAddress& next_hop) const;
  std::optional<Path> path_in(const PeerContext& context, const bgp::Channel& channel,
                              const bgp::Update& update, Bytes body);
  void on_end_of_rib(PeerContext& context, bgp::AfiSafi kind);
  void on_helper_event(PeerContext& context, bgp::RestartHelper::Event event);
  void add_membership(const PeerContext& context, const Membership& membership);
  void remove_membership(Rib& rib, const Membership& membership);
  void mark_memberships_stale();
  void end_memberships(Rib& rib);

  // border_asbrs.cc
  void set_crossing(PeerContext& context, Crossing crossing);
  void enforce_max_prefix(PeerContext& context);

  // peer_output.cc
  void start_export(Rib& rib) const;
  void tell_of_dead_routes(Time now);
  void forget_dead_routes(Time heard_at);
  [[nodiscard]] bool has_named_targets() const;
  [[nodiscard]] bool can_end_memberships(const Restart& restart) const;
  [[nodiscard]] bool has_all_its_routes(const Restart& restart) const;
  [[nodiscard]] bool can_end_routes(const Rib& rib, const Restart& restart) const;
  [[nodiscard]] bool can_end_targets(const Rib& rib, const Restart& restart) const;
  void end_targets(PeerContext& context);
  void write_end_of_routes(Time now);
  void refresh_if_due(PeerContext& context);
  void send_all_memberships(PeerContext& context);

  [[nodiscard]] bgp::AdjRibInOf<Rib, Ipv4Address> routes(Rib& rib) const { return {rib, address()}; }

  bgp::Session session_;
  bgp::RestartHelper helper_;
  DueWithdrawals due_withdrawals_;
  AgedRds aged_rds_;
  UnusableRoutes unusable_;
  routing::Shared<Crossing> crossing_;
  PagedMap<Membership, bool> memberships_;  // and whether each is from an earlier session
  bgp::PeerCounters counters_;
  Time end_of_rib_by_ = kNever;   // while a peer outside may hold routes from an earlier session
  Time memberships_by_ = kNever;  // while it has yet to say that it has named all its targets
  Time refresh_at_ = kNever;      // while the RIB lacks routes of this peer
  Time may_refresh_at_{};
  Time targets_awaited_until_ = kNever;  // while a reflector's End-of-RIB waits for it to name its targets
  Time held_until_ = kNever;             // while it is sent nothing; see on_established()
  Time ask_at_ = kNever;                 // these three, while a client is lost
  Time stale_outside_since_{};
  Time keep_inside_at_ = kNever;
  Time apart_at_ = kNever;  // while a site's border is joined, but not in step
  Time gone_by_ = kNever;
  std::optional<DeadRoutes> dead_routes_;
  std::optional<uint64_t> bytes_to_receipt_;
  std::vector<Target> notices_about_pairs_;  // only from read() until they are taken
  uint64_t sent_prefixes_ = 0;               // in this session
  std::optional<TableKey> stale_pes_from_;   // the next table whose stale routes' PEs it is to be told
  std::optional<config::PeerRole> role_;     // none for a client
  uint32_t fed_targets_ = 0;        // of Restart::whole_targets(): those whose routes are part of its feed
  uint32_t ended_targets_ = 0;      // and those for which it has had End-of-RIB
  bool awaits_restart_ = false;     // routes that we have got back since its session began are not yet so
  bool has_fallen_silent_ = false;  // for its hold time, and has not come back
  bool is_apart_ = false;
  bool is_doubted_ = false;  // BFD has failed since it was last established
  bool is_told_ = false;     // it has acknowledged an End-of-RIB since our restart
  bool has_short_offer_ = false;
  bool renews_offer_ = false;
  bool keeps_export_ = false;  // only within renew()
  bool only_external_ = false;
  bool owes_end_of_rib_ = false;
  bool owes_end_of_memberships_ = false;
};

// Hands a session's events to its peer.
class Peer::Listener final : public bgp::SessionListener {
 public:
  // UPDATEs are taken in until the RIB has spent `until`.
  Listener(Peer& peer, PeerContext& context, Cost until = kUnlimited)
      : peer_(peer), context_(context), until_(until) {}

  bgp::SessionContext lend();

  [[nodiscard]] bgp::Open offer() const override { return peer_.offer(context_); }
  [[nodiscard]] Buffer missing_capability(const bgp::Open& received) const override;
  void on_established(const bgp::Channel& channel) override { peer_.on_established(context_, channel); }
  void on_down(const bgp::Channel& channel, bool graceful) override {
    peer_.on_down(context_, channel, graceful);
  }
  std::optional<bgp::Notification> on_update(bgp::Channel& channel, Bytes body) override;
  void on_route_refresh(bgp::AfiSafi kind) override;

 private:
  Peer& peer_;
  PeerContext& context_;
  Cost until_;
  std::optional<bgp::Update> update_;  // one for a whole slice
};

}  // namespace perch::border

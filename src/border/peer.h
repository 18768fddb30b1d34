#pragma once

// One session of a border, joined to its RIB: with a client, or with a peer outside the site.

#include "bgp/membership.h"
#include "bgp/session_report.h"
#include "bgp/stale_routes.h"
#include "bgp/update.h"
#include "border/restart.h"
#include "border/rib.h"
#include "config/site.h"

namespace perch::border {

using bgp::Membership;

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
  std::span<const Ipv4Address> stale_reflectors;  // in order
  Time oldest_stale = kNever;        // since when a client has been gone whose routes are still passed on
  bool relays_stale_routes = false;  // of a peer outside
};

// Without `outside`, for a session inside the site.
bgp::SessionSettings settings_for(const config::Router& own, Ipv4Address remote,
                                  const config::BorderPeer* outside);

// Does nothing unless the session is up, with RT constraint.
void send_membership(Time now, bgp::Session& session, Target target, bool is_announced);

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
  void flush_stale(Rib& rib) { stale_.flush_stale(routes(rib)); }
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
  [[nodiscard]] bool can_send_updates(const Rib& rib) const;
  size_t send_updates(PeerContext& context, Cost allowance, size_t most_prefixes);
  [[nodiscard]] bool can_send_end_of_rib(const Rib& rib, const Restart& restart) const;
  void send_end_of_rib(PeerContext& context);
  void send_membership(Time now, Target target, bool is_announced) {
    border::send_membership(now, session_, target, is_announced);
  }
  void tell_of_stale_routes(const PeerContext& context);  // see bgp::kRelaysStaleRoutes
  [[nodiscard]] bool owes_stale_pes() const { return stale_pes_from_.has_value(); }
  void name_stale_pes(const PeerContext& context);  // a slice of them
  void ask_for_routes(PeerContext& context);

  [[nodiscard]] nlohmann::json describe(Time now, const Rib& rib) const;  // report.cc
  [[nodiscard]] bgp::PeerStatistics statistics(Time now, const Rib& rib) const;

  [[nodiscard]] Ipv4Address address() const { return session_.settings().remote.v4(); }
  [[nodiscard]] const bgp::Session& session() const { return session_; }
  [[nodiscard]] bool is_client() const { return !role_; }
  [[nodiscard]] bool is_reflector() const { return role_ == config::PeerRole::reflector; }
  // It is up, and has sent its whole table.
  [[nodiscard]] bool is_in_step() const { return session_.established() != nullptr && awaited_.empty(); }
  [[nodiscard]] bool has_stale_routes() const { return stale_.phase() != bgp::StaleRoutes::Phase::none; }
  // Its stale routes are of no use if the other border has a peer in its place. Another site's border that
  // has restarted is not lost: it keeps the routes of slow sandboxes for longer than its sibling may.
  [[nodiscard]] bool is_lost() const { return has_stale_routes() && (is_reflector() || has_fallen_silent_); }
  [[nodiscard]] bool may_hold_stale_routes() const { return end_of_rib_by_ != kNever; }
  [[nodiscard]] Time stale_since() const { return has_stale_routes() ? stale_since_ : kNever; }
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
    archive(session_, stale_, memberships_, counters_, stale_since_, end_of_rib_by_, memberships_by_,
            refresh_at_, may_refresh_at_, role_, awaited_, only_external_, owes_end_of_rib_,
            owes_end_of_memberships_);
    archive(fed_targets_, ended_targets_, awaits_restart_, has_fallen_silent_, has_short_offer_,
            renews_offer_);
    archive.advisory(stale_pes_from_);
    archive.require(session_.established() != nullptr ||
                    (!owes_end_of_rib_ && !owes_end_of_memberships_ && !has_short_offer_ && !renews_offer_));
  }

 private:
  class Listener;

  // As `memberships_by_`, while those of earlier sessions are being removed.
  static constexpr Time kOverdue{};

  [[nodiscard]] bool continues_predecessor(const PeerContext& context) const;
  [[nodiscard]] bgp::Open offer(const PeerContext& context) const;
  void on_established(PeerContext& context, const bgp::Channel& channel);
  void on_down(PeerContext& context, const bgp::Channel& channel, bool graceful);
  [[nodiscard]] Time end_of_rib_deadline() const;

  // peer_input.cc
  std::optional<bgp::Notification> on_update(PeerContext& context, bgp::Channel& channel, Bytes body,
                                             const bgp::Update& update, Cost until);
  std::optional<Path> path_in(const PeerContext& context, const bgp::Channel& channel,
                              const bgp::Update& update, Bytes body);
  void on_end_of_rib(PeerContext& context, bgp::AfiSafi kind);
  void add_membership(const PeerContext& context, const Membership& membership);
  void remove_membership(Rib& rib, const Membership& membership);
  void mark_memberships_stale();
  void end_memberships(Rib& rib);

  // peer_output.cc
  void start_export(Rib& rib) const;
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
  bgp::StaleRoutes stale_;
  PagedMap<Membership, bool> memberships_;  // and whether each is from an earlier session
  bgp::PeerCounters counters_;
  Time stale_since_ = kNever;     // when it was last heard in the first session that has left stale routes
  Time end_of_rib_by_ = kNever;   // while a peer outside may hold routes from an earlier session
  Time memberships_by_ = kNever;  // while it has yet to say that it has named all its targets
  Time refresh_at_ = kNever;      // while the RIB lacks routes of this peer
  Time may_refresh_at_{};
  std::optional<TableKey> stale_pes_from_;  // the next table whose stale routes' PEs it is to be told
  std::optional<config::PeerRole> role_;    // none for a client
  bgp::AfiSafiSet awaited_;                 // the End-of-RIBs that have yet to come in this session
  uint32_t fed_targets_ = 0;        // of Restart::whole_targets(): those whose routes are part of its feed
  uint32_t ended_targets_ = 0;      // and those for which it has had End-of-RIB
  bool awaits_restart_ = false;     // routes that we have got back since its session began are not yet so
  bool has_fallen_silent_ = false;  // for its hold time, and has not come back
  bool has_short_offer_ = false;
  bool renews_offer_ = false;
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

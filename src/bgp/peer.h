#pragma once

// One peer: its session, joined to its part of the table.

#include <boost/container/stable_vector.hpp>
#include <nlohmann/json_fwd.hpp>

#include "bgp/advertisement.h"
#include "bgp/aged_pes.h"
#include "bgp/peer_config.h"
#include "bgp/public_routes.h"
#include "bgp/recovery.h"
#include "bgp/refused_routes.h"
#include "bgp/restart_helper.h"
#include "bgp/session_report.h"
#include "bgp/shed_pes.h"
#include "bgp/update.h"
#include "bgp/update_slice.h"
#include "bgp/usage.h"
#include "bgp/vouching.h"

namespace perch::bgp {

class Monitor;
class NextHopPlaces;

using routing::RestartedPe;
using routing::SilentPe;

// What the peers of a speaker share, lent to one for the length of a call.
struct PeerContext {
  Time now;
  routing::Table& table;
  const Recovery& recovery;
  Random& random;
  Duration beat_offset;
  Budget budget;
  const std::vector<SilentPe>& silent_pes;
  const std::vector<RestartedPe>& restarted_pes;
  ShedPes& shed_pes;
  SessionHistory& history;
  Monitor* monitor = nullptr;                       // if there is a collector
  std::span<const Ipv4Address> preferred_gateways;  // see routing::ImportRules
  bool eventful = false;            // set by a peer when something has happened that may concern the others
  bool has_unowned_excess = false;  // set by a peer that has added to an excess which is not its own
  bool has_shed = false;            // a PE has joined `shed_pes`, and nobody may read until the table knows
  std::optional<Ipv4Address> last_pe;   // whose routes were the last to be taken in
  Time dead_routes_since = kNever;      // set by a border; see Notice::dead_routes
  bool has_missed_dead_routes = false;  // they went before it had sent us its table
  bool has_vouched = false;             // a border has, anew

  [[nodiscard]] Usage usage() const { return {table, budget}; }
};

// Reading, sending and the table's own work each end after this much in a slice.
inline constexpr Cost kPhaseCost = 400 * kMicrosecond;

class Peer {
 public:
  // What a slice of reading or sending took, in prefixes or their worth of other work.
  struct Effort {
    size_t cost = 0;
    size_t prefixes = 0;
  };

  Peer() = default;
  explicit Peer(const PeerKey& key) : circuit_(key.circuit), session_({.remote = key.address}) {}

  // The config that it had must still exist.
  void configure(PeerContext& context, const PeerConfig& config);
  // After loading, for the config that it was saved with.
  void rebind(const PeerConfig& config);
  [[nodiscard]] routing::ImportRules import_rules(const PeerContext& context) const;
  [[nodiscard]] std::vector<Ipv4Address> doubted_pes() const;
  [[nodiscard]] const Vouching* vouching() const { return vouching_.get(); }
  [[nodiscard]] bool has_doubted_pes() const { return aged_pes_ && !aged_pes_->doubted().empty(); }
  [[nodiscard]] bool has_lost_asbr(Ipv4Address asbr) const {
    return std::ranges::count(backbone().lost_asbrs, asbr) != 0 && session_.established() != nullptr;
  }
  // Returns whether its import rules may have changed.
  bool set_dark_pes(const std::vector<Ipv4Address>& dark) { return aged_pes_ && aged_pes_->set_dark(dark); }
  // It lingers until its connections have closed.
  void retire(PeerContext& context);
  // Another recovery has begun. `previous_fault` is that of the one which was under way, if any.
  void on_new_recovery(const Recovery& recovery, Time previous_fault);
  // The last owner may have passed on routes of other PEs that a border now says are dead.
  void note_dead_routes(const PeerContext& context);
  // When it was last heard, if it holds no route from before the latest restart.
  [[nodiscard]] std::optional<Time> last_heard_if_told() const;
  void restart(PeerContext& context);
  void resume(Time now, Duration outage);
  // Puts right what the last release made of its routes.
  void reprocess_routes(PeerContext& context);  // peer_output.cc
  void on_bfd_down(PeerContext& context, bool by_packet);
  void on_bfd_up(Time now) { session_.on_bfd_up(now); }
  // It has stopped answering ARP or neighbour discovery.
  void on_adjacency_dead(PeerContext& context);
  std::optional<ClearObstacle> clear(PeerContext& context, const Clear& clear);  // clear.cc
  void retransmit_now() { session_.retransmit_now(); }
  void flush_stale(PeerContext& context, Family family) {
    helper_.stale.flush_stale(routes(context), family);
  }
  bool drop_old_connections() { return session_.drop_old_connections(); }

  // False if the segment belongs to no connection, and deserves a reset.
  bool on_segment(PeerContext& context, const tcp::Segment& segment, uint8_t ttl);
  void poll(PeerContext& context, tcp::SegmentSink& out);
  [[nodiscard]] Time next_deadline(const Recovery& recovery) const;

  // peer_input.cc
  [[nodiscard]] bool has_input() const { return session_.has_input(); }
  Effort read(PeerContext& context, size_t budget);
  // Whether an UPDATE of its took the customer over a limit, since this was last asked.
  bool take_overstep() { return std::exchange(overstepped_, false); }
  void enforce_max_prefix(PeerContext& context);
  void stop_for_limit(PeerContext& context);
  void answer_for_excess(PeerContext& context);     // stops, unless a PE is shed in its place
  void ask_for_routes_again(PeerContext& context);  // if it is established
  [[nodiscard]] uint32_t received_routes(const routing::Table& table) const;  // stale ones included

  // peer_output.cc
  void start_export_if_allowed(PeerContext& context);
  [[nodiscard]] bool can_send_updates(const routing::Table& table) const;
  [[nodiscard]] bool can_send_end_of_rib(const routing::Table& table, const Recovery& recovery) const;
  // Also to those of `by_id` that are owed the same.
  Effort send_updates(PeerContext& context, size_t limit, const PublicRoutes& sibling,
                      std::span<Peer* const> by_id);
  [[nodiscard]] const PublicRoutes* public_routes() const;  // if it is a border that is being sent routes
  void review_blackholes(const PublicRoutes& sibling);
  void send_end_of_rib(PeerContext& context);
  // Asks a border, once in a session, to say when its peers have our table.
  void ask_to_pass_on(Time now);
  [[nodiscard]] Time passed_on_at() const { return backbone().passed_on_at; }
  [[nodiscard]] bool holds_queues(const routing::Table& table) const {
    return exporting_ && table.holds_queues(id_);
  }
  // Whether the last change of config has yet to be worked through the routes that it is sent.
  bool is_catching_up(const routing::Table& table, bool wait_for_slow_reader);
  [[nodiscard]] bool keeps_routes_of_predecessor(const Recovery& recovery) const;

  void report_to(Recovery::Progress& progress, const routing::Table& table) const;
  [[nodiscard]] nlohmann::json describe(Time now, const routing::Table& table) const;  // peer_report.cc
  [[nodiscard]] PeerStatistics statistics(Time now, const routing::Table& table) const;
  [[nodiscard]] Advertisement explain(const Prefix& prefix, const routing::Table& table) const;

  [[nodiscard]] PeerKey key() const { return {circuit_, session_.settings().remote}; }
  [[nodiscard]] std::string circuit_name() const {
    return config_.neighbour().circuit;
  }  // if its config has one
  [[nodiscard]] config::Neighbour neighbour() const { return config_.neighbour(); }
  [[nodiscard]] routing::PeerId id() const { return id_; }
  [[nodiscard]] const Session& session() const { return session_; }
  [[nodiscard]] bool is_reflector() const { return config_.exists() && config_.is_reflector(); }
  [[nodiscard]] bool is_in_step() const { return helper_.is_in_step(session_); }
  [[nodiscard]] bool is_border() const { return config_.exists() && config_.is_border(); }
  [[nodiscard]] Time stale_since() const { return helper_.stale_since; }
  [[nodiscard]] bool is_told() const { return told_; }
  [[nodiscard]] bool has_sent_table() const { return has_sent_table_; }
  [[nodiscard]] bool awaits_end_of_rib() const { return !helper_.awaited.empty(); }
  [[nodiscard]] uint32_t fresh_routes(const routing::Table& table) const;      // those that are not stale
  [[nodiscard]] bool is_closed_by_host() const { return is_closed_by_host_; }  // which was full
  [[nodiscard]] const RefusedRoute* refused_route() const { return backbone().refused.oldest(); }
  [[nodiscard]] bool retired() const { return id_ == routing::kNoPeer; }
  [[nodiscard]] bool fits(const routing::Table& table) const {
    return retired() ? session_.established() == nullptr : table.has_peer(id_);
  }

  template <class Archive>
  void fields(Archive& archive) {
    archive(circuit_, id_, session_, helper_.stale, counters_, helper_.last_update, helper_.stale_since,
            helper_.late_clients_until, stale_there_until_, resumed_after_, earlier_fault_, helper_.awaited,
            refreshes_, exporting_, owes_end_of_rib_, view_changed_, bfd_down_in_restart_, refused_next_hop_,
            overstepped_, has_sent_table_, told_);
    Backbone none;
    Backbone& b = Archive::kLoading || backbone_ ? edit_backbone() : none;
    archive(b.refused, b.public_routes, b.relayed_until, b.relayed_pes, rd_choice_);
    archive.advisory(aged_pes_.pointer(), may_lack_loops_, has_asked_to_pass_on_, b.passed_on_at,
                     b.lost_asbrs);
    archive.advisory(vouching_.pointer());
    archive.require(!exporting_ || session_.established() != nullptr);
  }

 private:
  class Listener;

  // The RD under which a reflector is sent our routes. It goes only forward; see leave_configured_rd().
  enum class RdChoice : uint8_t { configured, changing, by_address };

  // What only a reflector has. A customer's routers are many, and would be a third larger with it.
  struct Backbone {
    RefusedRoutes refused;  // in this session
    PublicRoutes public_routes;
    std::vector<Ipv4Address> relayed_pes;  // in order; a border's routes by these are stale
    std::vector<Ipv4Address> lost_asbrs;   // as a border has said in its latest session
    // A border has heard no withdrawal of some routes since; see kRelaysStaleRoutes.
    Time relayed_until = kNever;
    Time passed_on_at = kNever;  // in this session
  };

  [[nodiscard]] const Backbone& backbone() const;
  Backbone& edit_backbone();

  void enrol(PeerContext& context, const PeerConfig& config);
  void stop(PeerContext& context, const Notification& why, Time until);
  void on_established(PeerContext& context, const Channel& channel);
  void on_down(PeerContext& context, const Channel& channel, bool graceful);
  void note_stale_since(const PeerContext& context, const Channel& channel);
  void set_bfd_down_in_restart(PeerContext& context, bool down);
  void stop_export(routing::Table& table);

  // peer_input.cc
  void import(PeerContext& context, const Channel& channel, Update& update, UpdateSlice& slice);
  void announce(PeerContext& context, const Channel& channel, const Update& update,
                const Announcement& routes, const routing::Via& marks, UpdateSlice& slice);
  void note_discarded(const routing::Via& via, const routing::Attributes& attributes,
                      std::span<const Prefix> prefixes);
  void withdraw(PeerContext& context, const NlriList& nlri, UpdateSlice& slice);
  [[nodiscard]] std::optional<IpAddress> usable_next_hop(const Announcement& routes) const;
  void read_notices(PeerContext& context, Bytes body);
  void expire_aged_pes(PeerContext& context);
  void renumber(PeerContext& context);
  void on_helper_event(PeerContext& context, RestartHelper::Event event);
  // It has broken a `max_prefix` that has no retry.
  [[nodiscard]] bool awaits_new_config() const { return session_.idle_until() == kNever; }
  [[nodiscard]] bool awaits_flush(const routing::Table& table) const;

  // peer_output.cc
  [[nodiscard]] Time end_of_rib_deadline(const Recovery& recovery) const;
  [[nodiscard]] Time delivery_deadline(const Recovery& recovery) const;
  bool take_copy(Time now, MutableBytes messages, const NextHopPlaces& places);
  void start_refreshes(routing::Table& table);
  void update_export(PeerContext& context, const PeerConfig& before);
  void send_memberships(Time now);
  void update_memberships(Time now, std::span<const config::ExtendedCommunity> before);
  void update_vpn_imports(PeerContext& context, const config::Router& before);
  void leave_configured_rd();
  [[nodiscard]] bool is_sent_only_public_routes() const;
  [[nodiscard]] config::RouteDistinguisher configured_rd() const;
  [[nodiscard]] config::RouteDistinguisher advertised_rd() const;

  [[nodiscard]] AdjRibInOf<routing::Table, routing::PeerId> routes(const PeerContext& context) const {
    return {context.table, id_};
  }

  PeerConfig config_;
  Vni circuit_{};
  routing::PeerId id_ = routing::kNoPeer;
  Session session_;
  RestartHelper helper_;
  Boxed<Vouching> vouching_;  // once a border has vouched for any
  Boxed<AgedPes> aged_pes_;   // once a border has named any
  PeerCounters counters_;
  Boxed<Backbone> backbone_;
  Time stale_there_until_ = kNever;    // while the peer may hold routes from a session that was reset
  Time resumed_after_ = kNever;        // the fault, while the peer may hold stale routes from before it
  Time earlier_fault_ = kNever;        // than the recovery's, if the peer has not been told since
  routing::ByFamily<bool> refreshes_;  // that it has asked for, and that have yet to start
  RdChoice rd_choice_ = RdChoice::configured;
  bool exporting_ = false;
  bool owes_end_of_rib_ = false;
  bool view_changed_ = false;
  bool has_asked_to_pass_on_ = false;
  bool bfd_down_in_restart_ = false;  // until the next OPEN says whether the peer kept forwarding
  bool refused_next_hop_ = false;     // in this session
  bool may_lack_loops_ = false;       // an earlier config of this session had a `max_prefix`
  bool overstepped_ = false;
  bool has_sent_table_ = false;  // since our restart
  bool told_ = false;            // it has acknowledged an End-of-RIB since our restart

  bool is_closed_by_host_ = false;  // only for reports, and not part of the state
};

// One allocation for each, as the allocator would round a single large one up by a fifth.
using Peers = boost::container::stable_vector<Peer>;

// Hands a session's events to its peer.
class Peer::Listener final : public SessionListener {
 public:
  // UPDATEs are taken in until the table has spent `until`.
  Listener(Peer& peer, PeerContext& context, Cost until = kUnlimited)
      : peer_(peer), context_(context), until_(until) {}

  SessionContext lend() {
    return {context_.now,     *this, context_.random, context_.beat_offset, context_.recovery.active(),
            &context_.history};
  }
  [[nodiscard]] size_t prefixes_read() const { return prefixes_read_; }

  [[nodiscard]] Open offer() const override {
    return context_.recovery.offer(context_.now, peer_.session_, peer_.told_, peer_.resumed_after_,
                                   peer_.earlier_fault_);
  }
  void on_established(const Channel& channel) override { peer_.on_established(context_, channel); }
  void on_down(const Channel& channel, bool graceful) override { peer_.on_down(context_, channel, graceful); }
  std::optional<Notification> on_update(Channel& channel, Bytes body) override;
  void on_route_refresh(AfiSafi kind) override;

 private:
  Peer& peer_;
  PeerContext& context_;
  Cost until_;
  std::optional<Update> update_;  // one for a whole slice
  size_t prefixes_read_ = 0;
};

}  // namespace perch::bgp

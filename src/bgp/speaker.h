#pragma once

// All of one customer's BGP: its sessions, with their TCP connections, joined to its routing table.
//
// A deterministic state machine. Every non-const call is an input that a follower must replay with the same
// arguments. Segments leave only from poll() and work().
//
// A segment or a timer touches one peer. Whatever concerns them all waits for work(), so a sandbox that only
// exchanges keepalives never walks its peers.

#include <memory>

#include <nlohmann/json_fwd.hpp>

#include "base/archive.h"
#include "bgp/envelope.h"
#include "bgp/internet_gateways.h"
#include "bgp/monitor.h"
#include "bgp/session_states.h"
#include "bgp/told_peers.h"
#include "routing/vouched_pes.h"

namespace perch::bgp {

struct Summary {
  Revision revision{};  // every route has been through this revision's policies
  uint32_t sessions = 0;
  uint32_t established = 0;
  uint32_t sessions_lost = 0;  // by this copy; not part of its state
  uint64_t memory_bytes = 0;   // without the routing table's
  uint64_t monitor_bytes = 0;  // the part of that which is for the collector
  bool recovering = false;     // from a restart after an outage until no peer can hold routes from before it
  bool relearning = false;     // the first part of that, until the peers have sent their tables
};

// Which peers to describe. If there are more, the answer's `next` is the cursor of the first of them.
struct PeerSelection {
  PeerKey first;
  size_t count = SIZE_MAX;
  std::optional<IpAddress> address;
};

class Speaker {
 public:
  // Says nothing, and leaves `table` alone, until restart(). The table is given each config before the
  // speaker is; the speaker does its long work.
  Speaker(routing::Table& table, std::shared_ptr<const config::Packed> config, uint64_t seed);
  Speaker(const Speaker&) = delete;

  // Any TCP segment for one of the sandbox's addresses. Takes time in proportion to the segment alone.
  void on_segment(Time now, const Envelope& envelope, Bytes bytes, tcp::Checks* checks = nullptr);

  void configure(Time now, std::shared_ptr<const config::Packed> config);

  // A neighbour's BFD session came up or failed. AdminDown is not a failure (RFC 5882, 3.2).
  void on_bfd(Time now, const PeerKey& key, bool up, bool by_packet = false);

  ClearResult clear(Time now, const Clear& clear);  // clear.cc

  // ARP or neighbour discovery has just found the peer, so what was dropped for want of it is sent again.
  void on_resolved(const PeerKey& key);

  // All on the customer's circuits that have stopped answering ARP or neighbour discovery, by adjacency.
  void set_dead_next_hops(Time now, std::vector<routing::DeadNextHop> dead);

  // The other PEs that have stopped answering, and those that have restarted, each in order. Call it every
  // few seconds while there are any.
  void set_silent_pes(Time now, std::vector<SilentPe> silent, std::vector<RestartedPe> restarted = {});
  // See forwarding/doubted_pes.h. Both lists are in order.
  [[nodiscard]] bool has_doubted_pes() const { return has_doubted_pes_; }
  // Nothing, unless every peer on the backbone that has sent routes vouches for them.
  [[nodiscard]] std::optional<routing::VouchedPes> vouched_pes(Time now) const;
  bool take_vouching_news() { return std::exchange(has_vouching_news_, false); }  // after work()
  [[nodiscard]] std::vector<Ipv4Address> doubted_pes() const;
  void set_dark_pes(Time now, const std::vector<Ipv4Address>& dark);
  // In order: those that more borders have lost than some other ASBR. Routes by them take their backups.
  [[nodiscard]] std::vector<Ipv4Address> lost_asbrs() const;
  [[nodiscard]] Time fault() const { return recovery_.fault(); }  // from which it is recovering

  // Runs the timers that are due and sends what other calls left to send.
  void poll(Time now, SegmentSink& out);
  // Sends only what is for peers that are no longer configured.
  void poll_retired_peers(Time now, SegmentSink& out);
  [[nodiscard]] Time next_deadline() const {
    if (!refusals_.empty()) return Time{};
    return monitor_ ? std::min(next_deadline_, monitor_->next_deadline()) : next_deadline_;
  }

  // One slice of parsing, table walks and encoding. Returns the prefixes that counted against the allowance.
  uint32_t work(Time now, uint32_t backbone_allowance, SegmentSink& out);
  [[nodiscard]] bool is_relearning() const {
    return recovery_.active() && !recovery_.whole_for(/*reflector=*/false);
  }
  // While it is relearning: those whose tables it still waits for.
  [[nodiscard]] bool awaits_backbone() const { return !recovery_progress().backbone; }
  [[nodiscard]] std::vector<const Peer*> awaited_routers() const;
  [[nodiscard]] bool has_work(bool with_backbone_allowance) const {
    return has_work_ || table_.has_work() || (with_backbone_allowance && has_paced_work_) ||
           (monitor_ && monitor_->has_work()) || has_outdated_routes();
  }

  // After an outage, static routes are relearned by their next hops. Recovery waits while this is set.
  void set_awaits_next_hops(bool awaits) { has_work_ |= std::exchange(awaits_next_hops_, awaits) != awaits; }
  [[nodiscard]] bool awaits_next_hops() const { return awaits_next_hops_; }

  // Gives up on the last words of each session that has a successor. A session that comes up leaves work to
  // do, so call it before work().
  void drop_old_connections();

  // As in sandbox::Sandbox. Each leaves something to send, so poll() next.
  void resume(Time now, Duration outage);
  void restart(Time now, std::optional<Duration> outage, const std::optional<ToldPeers>& told = {});
  void shut_down(Time now);

  // It has been shut down, and every peer has acknowledged its NOTIFICATION.
  [[nodiscard]] bool has_taken_leave() const;
  [[nodiscard]] const Session* session_with(const PeerKey& key) const;

  // While it is, the table may grow only a little, as if the customer's own limit were near.
  void set_host_full(bool full);
  [[nodiscard]] bool is_host_full() const { return size_when_host_filled_.has_value(); }

  // What the sandbox has allocated for the customer, as its owner measured it before this slice. The
  // customer's memory limit applies to that figure, plus what the table gains during the slice.
  void set_memory_in_use(uint64_t bytes);

  [[nodiscard]] Summary summary() const;  // takes constant time
  [[nodiscard]] uint32_t resets() const;  // of all its sessions
  [[nodiscard]] SessionStates session_states() const;
  [[nodiscard]] std::vector<uint32_t> session_digests() const;  // see wire/session_digest.h
  [[nodiscard]] std::vector<PeerStatistics> peer_statistics(Time now) const;
  [[nodiscard]] const SessionHistory& history() const { return history_; }
  [[nodiscard]] SessionHistory& history() { return history_; }

  // For `perch show peers` and `perch show bmp`; see docs/bgp.md.
  [[nodiscard]] nlohmann::json describe_peers(Time now, const PeerSelection& selection = {}) const;
  [[nodiscard]] nlohmann::json describe_monitor() const;

  // For `perch explain`: what the peer at one place is sent. Nothing for a peer that is being removed.
  [[nodiscard]] std::optional<Advertisement> explain(const Prefix& prefix, size_t place) const;
  [[nodiscard]] size_t peer_places() const { return peers_.size(); }
  [[nodiscard]] size_t first_place_from(const PeerKey& key) const {
    return static_cast<size_t>(std::ranges::lower_bound(peers_, key, {}, &Peer::key) - peers_.begin());
  }
  // A customer's router goes before a reflector with the same address. Of several routers with it, `circuit`
  // must name one.
  [[nodiscard]] std::optional<size_t> place_of(const IpAddress& address, std::string_view circuit) const;
  [[nodiscard]] PeerKey key_at(size_t place) const { return peers_[place].key(); }

  // Everything but the config and the routing table. To load, construct a speaker with the config that the
  // saved one had and a complete copy of its table.
  template <class Archive>
  void fields(Archive& archive) {
    archive(next_deadline_, has_work_, has_paced_work_);
    saved_fields(archive);
    if constexpr (Archive::kLoading) archive.require(finish_loading(archive.ok()));
  }

 private:
  // Sessions outlive an upgrade, and so does what the last release made of their routes. Raise this when the
  // same config comes to filter, choose or mark routes otherwise.
  static constexpr uint8_t kRouteHandling = 2;

  // What is asked about a peer too often to go and look.
  struct Glance {
    Time deadline = kNever;
    uint32_t buffered_bytes = 0;
    bool established = false;
  };

  template <class Archive>
  void saved_fields(Archive& archive) {
    std::vector<uint32_t> unused_counts;  // these two hold the places of the last release's fields
    Time unused_time = kNever;
    archive(peers_, refusals_, recovery_, random_, beat_offset_, revision_, configured_at_, review_at_,
            next_reader_, next_writer_, next_polled_, running_, has_unowned_excess_, readers_awaited_until_,
            size_when_host_filled_, silent_pes_, restarted_pes_, internet_gateways_, monitor_, history_,
            awaits_next_hops_, shed_pes_.addresses, shed_pes_.retry_at, unused_counts, unused_time);
    archive.advisory(has_doubted_pes_, route_handling_);
    archive(change_of_pair_);
    archive.require(size_when_host_filled_.value_or(0) < uint64_t{1} << 48);
  }

  bool finish_loading(bool is_sound);

  PeerContext context_at(Time now) {
    return {now,         table_,         recovery_, random_,  beat_offset_,   budget(),
            silent_pes_, restarted_pes_, shed_pes_, history_, monitor_.get(), internet_gateways_.preferred()};
  }
  [[nodiscard]] std::optional<size_t> find(const PeerKey& key) const;
  void refuse(const Envelope& envelope, const tcp::Segment& segment, std::string_view md5_key);
  void begin_recovery(Time now, std::optional<Duration> outage);
  void redate_recovery(Time now, const ToldPeers& told);
  void apply_config(PeerContext& context);
  void review_backbone_imports(Time now);
  void poll_peers(PeerContext& context, SegmentSink& out);
  void forget_retired_peers();
  void forget_history_of_removed_peers();
  void configure_monitor(Time now);
  void poll_monitor(Time now, SegmentSink& out);

  void glance_at(size_t index);
  void glance_at_all();
  void find_next_deadline();

  // speaker_limits.cc
  [[nodiscard]] Budget budget() const;
  void work_on_table();
  bool shed_slow_readers(PeerContext& context);
  void enforce_limits(PeerContext& context);
  void review_shed_pes(PeerContext& context);
  [[nodiscard]] bool must_send_first(const PeerContext& context) const;

  // speaker_pairs.cc
  [[nodiscard]] std::vector<std::pair<PeerKey, PeerConfig>> wanted_peers() const;
  [[nodiscard]] bool is_former_border(const Peer& peer) const;
  [[nodiscard]] const Peer* own_border(config::BorderId id) const;
  [[nodiscard]] config::BorderId id_of(const Peer& border) const;
  Time review_borders(Time now);  // returns when it is next due
  void allow_for_both_pairs(Budget& budget) const;
  [[nodiscard]] Time may_leave_former_borders_at() const;
  bool advance_change_of_pair(PeerContext& context);

  // speaker_work.cc
  [[nodiscard]] bool has_outdated_routes() const { return running_ && route_handling_ != kRouteHandling; }
  [[nodiscard]] bool is_behind_with_sending(uint32_t backbone_allowance) const;
  void read(PeerContext& context);
  uint32_t write(PeerContext& context, uint32_t backbone_allowance);
  void review(PeerContext& context);
  void flush_stale_reflectors(PeerContext& context, bool of_former_pair);
  [[nodiscard]] Recovery::Progress recovery_progress() const;
  void note_work_of(const Peer& peer);
  // A border passes on no route that it has already, and paces the rest itself.
  [[nodiscard]] bool is_paced(const Peer& peer) const {
    return recovery_.paced() && peer.is_reflector() && !peer.is_border();
  }

  routing::Table& table_;
  std::shared_ptr<const config::Packed> config_;

  Peers peers_;  // in order of key
  Refusals refusals_;
  Recovery recovery_;
  bool has_vouching_news_ = false;
  std::vector<SilentPe> silent_pes_;
  std::vector<RestartedPe> restarted_pes_;
  bool has_doubted_pes_ = false;
  ShedPes shed_pes_;
  InternetGateways internet_gateways_;
  Random random_;
  Duration beat_offset_{};
  Revision revision_{};  // in effect
  Time configured_at_{};
  Time review_at_ = kNever;
  Time readers_awaited_until_ = kNever;  // while queues that a full host has no room for hold up reading
  uint32_t next_reader_ = 0;
  uint32_t next_writer_ = 0;
  uint32_t next_polled_ = 0;
  bool running_ = false;
  uint8_t route_handling_ = 0;  // the kRouteHandling that the routes have been through, or are queued for
  bool awaits_next_hops_ = false;
  bool has_unowned_excess_ = false;  // perhaps: a limit was lowered, or memory has jumped past it
  std::optional<uint64_t> size_when_host_filled_;  // of the table
  std::unique_ptr<Monitor> monitor_;               // only while the site has a collector
  SessionHistory history_;

  struct ChangeOfPair {
    Prefix compared_up_to;  // the new pair has sent all the former's routes before it
  };
  std::optional<ChangeOfPair> change_of_pair_;

  int64_t other_memory_bytes_ = 0;  // set before each slice

  // Derived from the above.
  std::vector<Glance> glances_;
  uint64_t buffered_bytes_ = 0;
  uint32_t established_ = 0;

  uint32_t sessions_lost_ = 0;  // only for metrics, and not saved

  // These may call for a poll() or work() that finds nothing to do, so a copy cannot derive them.
  Time next_deadline_ = kNever;
  bool has_work_ = false;
  bool has_paced_work_ = false;
};

}  // namespace perch::bgp

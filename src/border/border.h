#pragma once

// All the BGP of a border: a route reflector (RFC 4456) for VPN routes, with RT constraint (RFC 4684), whose
// clients are the site's sandboxes. README.md says how it works.
//
// It stands in a sandbox where a customer's has its bgp::Speaker, and is called in the same way. Its config
// names no client: any address of the core subnet that knows the site's password may connect. Only a change
// of config, a failover and the steps of a restart visit all the peers.

#include <absl/container/btree_set.h>

#include "base/token_bucket.h"
#include "bgp/speaker.h"
#include "border/peer.h"
#include "border/sibling.h"

namespace perch::border {

class Border {
  // What is asked about a peer too often to go and look.
  struct PeerStatus {
    Time deadline = kNever;     // while it `is_due`, the one that it had before
    Time stale_since = kNever;  // of a client
    uint32_t buffered_bytes = 0;
    bool is_due = false;  // at once
    bool is_up = false;   // these three, only of a peer outside
    bool is_in_step = false;
    bool is_stale = false;
    bool can_read = false;
    bool is_backlogged = false;  // a client, over half of whose receive buffer is unread
    bool can_write = false;
    bool is_incomplete = false;
    bool is_joined = false;
    bool is_held = false;
    bool is_doubted = false;
    bool is_awaited = false;  // a client that is not in step
  };

  struct Entry {
    Peer peer;
    PeerStatus status;

    auto parts() { return peer.parts(); }
    [[nodiscard]] static Cost copy_cost() { return Peer::copy_cost(); }

    template <class Archive>
    void fields(Archive& archive) {
      archive(peer);
    }
  };

 public:
  // Says nothing until restart().
  Border(std::shared_ptr<const config::Packed> config, uint64_t seed);

  // As in bgp::Speaker.
  void on_segment(Time now, const bgp::Envelope& envelope, Bytes bytes, tcp::Checks* checks = nullptr);
  void configure(Time now, std::shared_ptr<const config::Packed> config);
  void on_bfd(Time now, const bgp::PeerKey& key, bool up, bool by_packet);
  bgp::ClearResult clear(Time now, const bgp::Clear& clear);  // clear.cc
  void on_resolved(const bgp::PeerKey& key);
  void poll(Time now, bgp::SegmentSink& out);
  [[nodiscard]] Time next_deadline() const;
  void resume(Time now, Duration outage);
  void restart(Time now, std::optional<Duration> outage, const std::optional<bgp::ToldPeers>& told = {});
  void shut_down(Time now);
  [[nodiscard]] bool has_taken_leave() const;
  [[nodiscard]] const bgp::Session* session_with(Ipv4Address peer) const;

  // An ASBR shows that it takes labelled frames by answering pings under a label. Call the first before
  // poll().
  std::vector<Ipv4Address> take_asbrs_to_ping(Time now);
  void note_answer_of(Ipv4Address asbr);

  // One slice of sweeping, reading and sending. It paces its own recovery.
  // For other builds it closes its indexes, and keeps them closed.
  void work(Time now, bgp::SegmentSink& out, bool has_other_builds = false);
  [[nodiscard]] bool has_work(bool /*with_backbone_allowance*/) const {
    return rib_.has_sweeps() || !readers_.empty() || !writers_.empty() || next_to_tell_ ||
           next_to_tell_of_asbrs_ || !scrap_.empty() || rib_.is_closing_indexes();
  }

  // These cover the sessions to the outside. A client's is its own customer's to report.
  [[nodiscard]] bgp::Summary summary() const;
  [[nodiscard]] uint32_t resets() const;
  [[nodiscard]] bgp::SessionStates session_states() const;
  [[nodiscard]] std::vector<uint32_t> session_digests() const;
  [[nodiscard]] std::vector<bgp::PeerStatistics> peer_statistics(Time now) const;
  [[nodiscard]] const bgp::SessionHistory& history() const { return history_; }
  [[nodiscard]] bgp::SessionHistory& history() { return history_; }

  [[nodiscard]] nlohmann::json describe_peers(Time now, const bgp::PeerSelection& selection) const;
  [[nodiscard]] const Rib& rib() const { return rib_; }
  void visit_peers_outside(const auto& visit) const {
    for (const Ipv4Address address : outside_) visit(peers_.at(address).peer);
  }

  // All that grows with the routes and the peers (bulk.cc). It is copied in constant time, and a copy stays
  // as it is while the border works on. A slice of it is a Bulk too.
  struct Bulk {
    Rib rib;
    PagedMap<Ipv4Address, Entry> peers;
    Addresses outside;

    // Each returns true if that was the last slice.
    bool take_slice(Cost allowance, Bulk& slice);
    bool dismantle();

    auto parts() { return std::tuple_cat(rib.parts(), std::tie(peers)); }

    template <class Archive>
    void fields(Archive& archive) {
      Rib::AsSlice slice{rib};
      archive(slice, peers, outside);
    }
  };

  // From one bulk to a later one; see difference.h.
  struct Changes {
    Bulk gone;
    Bulk changed;

    static Changes between(const Bulk& before, const Bulk& after);
  };

  // Without its own bulk, a border is good only for being saved.
  Bulk exchange_bulk(Bulk bulk);
  // For a border that was loaded without its bulk. False if the slice is unsound.
  bool add_slice(Bulk slice, bool is_last);
  // Likewise. It takes the bulk of `former`, which is then good only for being destroyed.
  bool add_changes(Border& former, Changes changes);
  // Frees a slice; true when little is left. Nothing but this and the destructor may be called afterwards.
  bool dismantle();

  // Everything but the config. The RIB's pages become attachments.
  template <class Archive>
  void fields(Archive& archive) {
    saved_fields(archive);
    if constexpr (Archive::kLoading) archive.require(finish_loading(archive.ok()));
  }

 private:
  // Who was served last.
  struct Turns {
    Ipv4Address outside;
    Ipv4Address any;
  };

  // Since when peers outside may hold dead routes of the last owner.
  struct Faults {
    Time of_most = kNever;
    std::map<Ipv4Address, Time> of_untold;
  };

  // Clients that come from another pair.
  struct Arrivals {
    std::set<Ipv4Address> waiting;  // for the next round
    std::set<Ipv4Address> served;   // by this one
    std::set<Ipv4Address> awaited;  // the peers outside that have yet to acknowledge the routes of those
  };

  struct RollCall {
    Time due_at{};
    Time told_at{};
    Ipv4Address next;
    std::vector<Ipv4Address> found;                 // in this round
    std::optional<std::vector<Ipv4Address>> quiet;  // in the last, unless it did not look or found too many
    bool is_told = false;                           // to all listeners, in this round
    bool has_listeners = false;
    bool had_listeners = false;
  };

  template <class Archive>
  void saved_fields(Archive& archive) {
    Time no_pause = kNever;  // unused; see paused_until_
    archive(rib_, peers_, outside_, refusals_, restart_, pace_, no_pause, random_, last_reader_, last_writer_,
            earlier_resets_, relays_stale_routes_, running_, sibling_, named_senders_, reviewed_targets_,
            history_);
    archive.advisory(next_to_tell_, doubted_senders_, departed_, apart_, refresh_reflectors_at_,
                     reflectors_refreshed_at_, paused_until_, has_dropped_copies_);
    archive(arrivals_);
    archive.advisory(lost_asbrs_, next_to_tell_of_asbrs_, roll_call_, unanswered_pings_, ping_at_,
                     deliveries_);
  }

  bool finish_loading(bool is_sound);
  [[nodiscard]] bool has_sound_peers() const;
  void free_scrap();
  [[nodiscard]] Time next_timer() const;
  PeerContext context_at(Time now);
  [[nodiscard]] const config::Site& site() const { return config_->outline().site; }
  [[nodiscard]] const config::BorderPeer* config_of(Ipv4Address address) const;
  [[nodiscard]] bool may_be_client(const IpAddress& address) const;
  Peer* find(const IpAddress& address);
  Peer& add_peer(PeerContext& context, Ipv4Address address);
  [[nodiscard]] bgp::PeerKey key_of(Ipv4Address peer) const {
    return {site().core.vni, IpAddress::from(peer)};
  }
  [[nodiscard]] Faults date_faults(Time now, std::optional<Duration> outage,
                                   const std::optional<bgp::ToldPeers>& told) const;
  void apply_config(PeerContext& context);
  [[nodiscard]] std::vector<bgp::KnownClient> known_clients(Time now, Time fault) const;
  void for_each_peer(absl::FunctionRef<void(Peer&)> action);
  void forget_if_gone(PeerContext& context, Ipv4Address address);

  // Each input ends with this, which passes on what it has changed.
  void conclude(Time now);
  void pass_on_news(Time now);
  void update_status(Ipv4Address address);
  void set_status(Ipv4Address address, Entry& entry, const PeerStatus& status);

  // border_arrivals.cc
  void tell_other_pairs(Time now, bgp::Notice kind, Ipv4Address client);
  bool has_whole_table_of(Ipv4Address address);
  void on_notice(Time now, Peer& sender, Target said);
  void advance_arrivals(Time now);

  // border_asbrs.cc
  void review_asbrs();
  [[nodiscard]] bool ignores_pings(Ipv4Address asbr) const;
  [[nodiscard]] std::vector<std::string> faults_of_asbrs() const;
  void tell_clients_of_asbrs(Time now);

  // border_losses.cc
  void flush_outvoted_reflectors();
  [[nodiscard]] bool may_have_just_returned(Time now) const;
  void follow_deliveries(Time now);
  void consult_sibling(Time now);
  void answer_about_client(Time now, Ipv4Address address);
  [[nodiscard]] bool is_covered(Ipv4Address lost, Time since) const;
  [[nodiscard]] bool reaches_all_of_siblings_peers() const;
  void note_departure(Time now, Ipv4Address client);
  void release_held_peers();
  void pass_on_deaths(Time now, std::span<const RibNews::Dead> deaths);
  void list_clusters();
  void review_joined_sites(Time now);
  void refresh_reflectors(Time now);
  void review_stale_routes();
  void tell_clients_of_stale_routes(Time now);

  // roll_call.cc
  [[nodiscard]] Time roll_call_at() const;
  void call_roll(Time now);

  // border_work.cc
  void take_turns(const Addresses& ready, Turns& turns, absl::FunctionRef<void(Peer&, Cost)> act);
  void look_ahead(Ipv4Address reader, Cost allowance, Addresses& foreseen) const;
  void read_peers(PeerContext& context);
  void read_backlogged_client(PeerContext& context);
  void read(PeerContext& context, Peer& peer, Cost allowance);
  void write(PeerContext& context, Peer& peer, Cost allowance);
  void tell_ages(Time now, const Peer& client);
  void advance_restart(Time now);
  void renew_offers();
  void send_updates(PeerContext& context, Peer& peer, Lane lane, Cost allowance);
  void lend_share_if_idle(Time now);
  void end_pause_if_due(Time now);
  [[nodiscard]] bool is_paced(const Peer& peer, Lane lane) const {
    return peer.is_reflector() && (lane == Lane::held || restart_.active());
  }
  [[nodiscard]] bool can_send_updates(const Peer& peer, Lane lane) const;

  std::shared_ptr<const config::Packed> config_;
  config::BorderId id_;
  Rib rib_;
  PagedMap<Ipv4Address, Entry> peers_;
  Addresses outside_;  // those that are not clients
  bgp::Refusals refusals_;
  Sibling sibling_;
  Restart restart_;
  uint32_t reviewed_targets_ = 0;  // of its whole_targets(): those that the peers' statuses allow for
  TokenBucket pace_;               // of what restarts send to reflectors
  Time paused_until_ = kNever;     // while that waits for tokens
  Random random_;
  Turns last_reader_;
  Turns last_writer_;
  uint32_t earlier_resets_ = 0;             // before the last restart
  std::vector<Ipv4Address> named_senders_;  // these three, as the clients were last told
  std::vector<Ipv4Address> doubted_senders_;
  bool relays_stale_routes_ = false;
  std::optional<Ipv4Address> next_to_tell_;  // while some have yet to be
  bool running_ = false;
  bgp::SessionHistory history_;
  std::map<Ipv4Address, Time> departed_;  // the clients that have lately taken their leave, and when
  std::set<Ipv4Address>
      apart_;  // other sites' borders that are configured, but whose routes neither of ours has
  Time refresh_reflectors_at_ = kNever;  // after a change of those
  Time reflectors_refreshed_at_{};
  bool has_dropped_copies_ = false;
  Arrivals arrivals_;
  std::vector<Ipv4Address> lost_asbrs_;              // in order: those that are not in step, or ignore pings
  std::map<Ipv4Address, uint8_t> unanswered_pings_;  // of each ASBR that is up
  Time ping_at_ = kNever;
  RollCall roll_call_;
  std::optional<Ipv4Address> next_to_tell_of_asbrs_;  // while some clients have yet to hear of a change
  std::map<Ipv4Address, Delivery> deliveries_;  // of the peers outside that have just ended their tables

  // Derived from the above.
  std::vector<Ipv4Address> own_clusters_;
  std::vector<Ipv4Address> site_clusters_;
  absl::btree_set<std::pair<Time, Ipv4Address>> timers_;
  Addresses due_;
  std::multiset<Time> stale_since_;
  Addresses readers_;
  Addresses backlogged_;
  Addresses writers_;
  Addresses incomplete_;  // peers that are up, and some of whose wanted routes were not kept
  Addresses held_;
  uint32_t awaited_clients_ = 0;
  uint64_t buffered_bytes_ = 0;
  uint32_t established_ = 0;
  bool has_outside_changed_ = false;  // false between inputs

  uint32_t sessions_lost_ = 0;  // only for metrics, and not saved
  std::vector<Bulk> scrap_;     // from before restarts, and yet to be freed
  uint64_t open_links_ = 0;     // of the slices that have been added

  // All that set_status() keeps.
  auto sums_of_statuses() {
    return std::tie(timers_, due_, stale_since_, readers_, backlogged_, writers_, incomplete_, held_,
                    awaited_clients_, buffered_bytes_, established_);
  }
};

}  // namespace perch::border

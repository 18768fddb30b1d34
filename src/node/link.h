#pragma once

#include <memory>

#include <absl/container/flat_hash_set.h>

#include "base/cost.h"
#include "base/token_bucket.h"
#include "node/credit.h"
#include "node/link_verdict.h"
#include "node/loss_meter.h"
#include "node/mtu_search.h"
#include "ownership/link_lease.h"
#include "ownership/signal_port.h"
#include "runtime/node.h"
#include "wire/bundle_parts.h"
#include "wire/switch_mtus.h"

namespace perch::node {

// See fabric_mtu.cc.
struct PathMtu {
  size_t datagram_bytes = wire::kBaseDatagramBytes;  // the longest that may be sent
  wire::SwitchMtus to_switches;                      // the peer's, if it is a gate
  bool is_too_small = false;                         // for `bundle_bytes`, by the last search that ended
  std::optional<MtuSearch> search;
  Time probed_at{};
  wire::Reassembly parts;
};

// See fabric_loss.cc.
struct PathLoss {
  uint64_t sent = 0;     // numbers the datagrams in a site without seals
  uint64_t highest = 0;  // of the numbers that have come
  Time arrived_at{};
  Time arriving_since{};  // with no long pause

  // In the present sample.
  int64_t arrived = 0;
  int64_t missing = 0;
  bool had_outage = false;

  LossMeter meter{1};
  FlapCounter flaps;
  LossSpell spell;
  bool is_heavy = false;  // the spell has been told to the watchers
  Grade grade = Grade::clean;
};

// What the Fabric knows of one other process.
class Link {
 public:
  [[nodiscard]] const ownership::Process& peer() const { return peer_; }
  [[nodiscard]] Incarnation incarnation() const { return peer_.incarnation; }
  [[nodiscard]] Time last_heard_at() const { return last_heard_at_; }
  [[nodiscard]] const wire::LeaseRenewal& renewal() const { return lease_.received(); }
  [[nodiscard]] Time leases_end_at() const { return lease_.ends_at(); }  // that this node has granted
  [[nodiscard]] const wire::SwitchMtus& switch_mtus() const { return mtu_.to_switches; }

  // So much is still unread at the peer that more might overflow its socket.
  [[nodiscard]] bool is_congested() const { return unread_older_ + unread_newer_ > kWindowBytes; }

  // What has just been sent is more work for the peer than its bytes show.
  void add_work(Cost cost) { unread_newer_ += cost / kByteCost; }

  // The peer's, if it is a gate.
  [[nodiscard]] Credit& credit() { return credit_; }

 private:
  friend class Fabric;

  static constexpr size_t kWindowBytes = 2 << 20;
  static constexpr Cost kByteCost = 4;

  // Bytes sent before and after `window_at_`. An echo of a later stamp shows that the former have been read.
  size_t unread_older_ = 0;
  size_t unread_newer_ = 0;
  Time window_at_{};
  Credit credit_;

  absl::flat_hash_set<uint64_t> unread_signals_;  // digests; see Fabric::is_unread()
  Time unread_signals_since_{};

  ownership::Process peer_;
  ownership::Liveness liveness_ = ownership::Liveness::doubted;
  LinkVerdict verdict_ = LinkVerdict::slow;  // when `liveness_` last changed
  std::array<uint8_t, wire::FabricHeader::kBytes> header_{};
  uint64_t header_round_ = 0;
  bool is_hurried_ = false;  // what it is sent in that round
  Buffer gathered_;          // records that wait for its next bundle
  bool watched_ = false;
  bool is_busy_ = false;      // by its own word, since it was last heard
  bool has_stalled_ = false;  // in that time; see Fabric::has_stalled()
  uint64_t changed_in_ = 0;   // see Fabric::has_changed()
  PathMtu mtu_;
  PathLoss loss_;
  ownership::LinkLease lease_;

  Time heard_at_{};       // moved forward by our own stalls
  Time worked_at_{};      // when its latest stamp came, moved likewise
  Time last_heard_at_{};  // never moved
  Time suspect_until_{};  // for its last stall
  Time stamp_{};          // the peer's latest, by its clock
  Time echo_{};           // our latest that it has echoed
  Time echo_advanced_at_{};
  std::optional<Time> stamped_at_;
  Time sent_at_{};
  Time heartbeat_at_{};
  Time wanted_until_{};  // by the peer
  Time used_at_{};

  runtime::StreamId probe_{};
  Time probe_at_{};
  TokenBucket probes_;
  Time refused_at_{};
  Time false_alarm_until_{};  // it is given longer until then
};

// Heartbeats flow to a peer for as long as someone holds one of these.
using Watch = std::shared_ptr<Link>;

}  // namespace perch::node

#pragma once

#include "io/datapath/attachment.h"
#include "io/datapath/backlog.h"
#include "io/datapath/control_policer.h"
#include "io/datapath/data_policer.h"
#include "io/datapath/known_sessions.h"
#include "io/datapath/parking.h"
#include "io/diagnostics/capture.h"
#include "io/diagnostics/interruptions.h"
#include "io/handover/counter_transfer.h"
#include "io/handover/crash_watch.h"
#include "io/handover/merge.h"
#include "io/underlay/bypass_watch.h"
#include "node/fabric.h"
#include "node/rate_meter.h"
#include "node/starvation_watch.h"
#include "ownership/gate_fsm.h"

namespace perch::io {

// A customer at an I/O node. What every frame needs comes first.
struct Customer {
  Customer(Incarnation self, CustomerId customer, node::Fabric& fabric,
           const security::Introducer* credentials)
      : id(customer),
        starvation(fabric),
        crashes(starvation),
        gate({self, customer, &crashes, credentials}) {}

  // Where frames of one plane go, and under which epoch.
  struct Target {
    node::Link* link = nullptr;
    Epoch epoch{};

    bool operator==(const Target&) const = default;
  };

  // A port whose frames an old gate still relays; see inbound_learning.cc.
  struct Straggling {
    Time reminded_at{};
    bool came_directly = false;  // since then
    int times_both_ways = 0;     // in a row
  };

  // Segments may still leave by it, for the Cease to its routers.
  struct RemovedCircuit {
    Circuit circuit;
    Time until{};
  };

  enum class State : uint8_t {
    dropped,
    assigned,
    released,  // relays until the switches have learned the next gate
    deleted,   // lets the sandbox's last words out
  };

  // Starts to fetch what every frame needs.
  void prefetch() const { prefetch_between(this, &attachment.core().addresses); }

  [[nodiscard]] bool is_gate() const {
    return steering == ownership::Steering::Kind::open || steering == ownership::Steering::Kind::hold;
  }

  // For a frame that no host will be sent again.
  void count_received(const wire::Frame& frame) {
    if (const auto index = attachment.index_of(frame.port.vni))
      counters.count_received(*index, frame.bytes.size());
  }

  CustomerId id;
  State state = State::dropped;
  ownership::Steering::Kind steering = ownership::Steering::Kind::closed;
  bool relays_backlog = false;  // to `data`, although the steering is closed
  bool draws_on_pool = false;   // see dispatcher.h
  bool is_shed = false;         // likewise
  Target data;
  Target control;
  Backlog backlog;
  Parked parked;
  uint64_t packets = 0;
  uint32_t spell = 0;  // see dispatcher.h
  uint32_t passed_in_spell = 0;
  uint64_t offered = 0;    // to its backlog, on the scale of Dispatcher::allowance()
  Time backlog_seen_at{};  // since then it has waited for nothing but the gate's time
  size_t backlog_seen_bytes = 0;
  Time relayed_until{};  // an earlier gate may be relaying
  std::unique_ptr<Capture> capture;
  std::unique_ptr<BypassWatch> bypass;  // while other nodes get its frames
  CircuitCounters counters;
  Attachment attachment;
  DataPolicer data_policer;
  ControlPolicer control_policer;
  KnownSessions sessions;
  Duration bfd_silence = Duration::max();
  node::StarvationWatch starvation;
  CrashWatch crashes;
  ownership::GateFsm gate;
  CounterTransfer counter_transfer{counters};

  std::vector<node::Watch> watches;
  std::vector<Incarnation> io_nodes;  // of its terms; the other peers are hosts

  std::vector<wire::Ticket> granted_in_hold;
  std::unique_ptr<Merge> merge;
  Epoch opened_in{};       // the term in which this node last became its gate
  uint32_t turns = 0;      // how often it has begun to collect the customer's frames
  Epoch inherited_term{};  // the latest that another gate has handed over to this node
  Time inherited_at{};
  Time opened_at{};
  Time left_at{};
  absl::flat_hash_map<uint64_t, Straggling> straggling;  // by VNI and switch
  Ipv4Address unheeding_switch;                          // still sends here, long after this gate has left
  Time unheeded_until{};
  Epoch logged_epoch{};
  std::optional<Time> fault_at;  // for which this node has promoted the owner of that epoch
  Epoch relieve_epoch{};         // see Assign
  bool lacks_stand_in = false;   // since its frames last flowed
  uint64_t paths_version = 0;    // of the Reachability, when the gate was last given its paths
  std::vector<RemovedCircuit> removed_circuits;  // the earliest first
  Time drop_at{};
  Time drop_by{};

  Interruptions::Seen seen;
  node::RateMeter meter;
  std::string term;      // the latest Assign's, serialized
  std::string reported;  // the last report's bytes, less the figures
};

}  // namespace perch::io

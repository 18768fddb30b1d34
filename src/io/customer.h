#pragma once

#include "io/bfd/bfd_sessions.h"
#include "io/counting/counter_transfer.h"
#include "io/datapath/forwarding_state.h"
#include "io/diagnostics/interruptions.h"
#include "io/handover/crash_watch.h"
#include "io/handover/handover_state.h"
#include "io/handover/table_lease.h"
#include "io/tables/received_table.h"
#include "node/fabric.h"
#include "node/rate_meter.h"
#include "node/starvation_watch.h"
#include "ownership/gate_fsm.h"

namespace perch::io {

// A customer at an I/O node.
struct Customer : ForwardingState, HandoverState {
  Customer(Incarnation self, CustomerId customer, node::Fabric& fabric,
           const security::Introducer* credentials)
      : ForwardingState(customer),
        starvation(fabric),
        crashes(starvation),
        gate({self, customer, &crashes, credentials, &fabric}) {}

  // Segments may still leave by it, for the Cease to its routers.
  struct RemovedCircuit {
    Circuit circuit;
    Time until{};
  };

  // What a session's segment needs beyond prefetch(), and then what that leads to.
  void prefetch_for_control() const {
    prefetch_between(&attachment.core().addresses, static_cast<const ForwardingState*>(this) + 1);
    prefetch_object(untested_ports);
  }
  void prefetch_for_control(const Circuit& circuit) const {
    attachment.prefetch_index();
    counters.prefetch(circuit.index);
    control_policer.prefetch(circuit);
    sessions.prefetch();
    prefetch_line(target.link);
  }

  // For which this node's thread may stall. The kernel answers no KEEPALIVE.
  [[nodiscard]] Duration own_bfd_silence() const {
    const bool can_wait = bfd.is_in_kernel && may_use_kernel && crashes.has_long_hold_times();
    return is_gate() && !can_wait ? bfd_silence : Duration::max();
  }

  bool has_forwarding_host = false;  // by the site's config
  Duration bfd_silence = Duration::max();
  node::StarvationWatch starvation;
  CrashWatch crashes;
  ownership::GateFsm gate;
  std::optional<TableLease> lease;
  CounterTransfer counter_transfer{counters};
  ReceivedTable table;
  BfdSessions bfd;

  std::vector<node::Watch> watches;
  std::vector<Incarnation> io_nodes;  // of its terms; the other peers are hosts

  Epoch logged_epoch{};
  std::optional<Time> fault_at;                  // for which this node has promoted the owner of that epoch
  Epoch relieve_epoch{};                         // see Assign
  std::vector<RemovedCircuit> removed_circuits;  // the earliest first
  Time drop_at{};
  Time drop_by{};

  Interruptions::Seen seen;
  node::RateMeter meter;
  std::string term;      // the latest Assign's, serialized
  std::string reported;  // the last report's bytes, less the figures
};

}  // namespace perch::io

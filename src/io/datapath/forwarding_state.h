#pragma once

#include "base/prefetch.h"
#include "io/datapath/attachment.h"
#include "io/datapath/backlog.h"
#include "io/datapath/circuit_counters.h"
#include "io/datapath/control_policer.h"
#include "io/datapath/data_policer.h"
#include "io/datapath/fair_rate.h"
#include "io/datapath/known_sessions.h"
#include "io/diagnostics/capture.h"
#include "io/underlay/bypass_watch.h"
#include "node/fabric.h"
#include "ownership/gate_fsm.h"

namespace perch::io {

// The part of a customer that its frames touch. What a frame in transit needs is in its first cache line,
// and what every other frame needs comes next.
struct alignas(64) ForwardingState {
  explicit ForwardingState(CustomerId customer) : id(customer) {}

  // Where frames go, and under which epoch.
  struct Target {
    node::Link* link = nullptr;
    Epoch epoch{};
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

  [[nodiscard]] bool has_table_in_force(Time now) const { return vrf && vrf->forwards(now); }

  // The I/O node must see each of the customer's frames, so kernel programs leave them alone.
  void inspect_frames(Time until) {
    inspected_until = std::max(inspected_until, until);
    set_kernel_forwarding(false);
  }
  // The same, unless the customer sends more than the I/O node's one thread can read.
  void sample_frames(Time until) {
    sampled_until = std::max(sampled_until, until);
    set_kernel_forwarding(false);
  }
  void set_kernel_forwarding(bool is_allowed) {
    if (std::exchange(may_use_kernel, is_allowed) != is_allowed && vrf) vrf->allow_kernel(is_allowed);
  }

  void remove_vrf() {
    vrf.reset();
    in_fib = 0;
    goes_by_table = may_use_kernel = false;
    decided_in_user_space = 0;
  }

  void count_received(const wire::Frame& frame) {
    if (const auto index = attachment.index_of(frame.port.vni))
      counters.count_received(*index, frame.bytes.size());
  }

  CustomerId id;
  fib::Ref in_fib = 0;  // of its Vrf
  State state = State::dropped;
  ownership::Steering::Kind steering = ownership::Steering::Kind::closed;
  bool relays_backlog = false;     // to `target`, although the steering is closed
  bool is_owner_in_doubt = false;  // see dispatcher.h
  bool goes_by_table = false;      // likewise
  bool may_use_kernel = false;     // likewise
  bool is_left_to_owner = false;   // likewise
  bool awaits_review = false;      // likewise
  FairRate::Use use;
  Time relayed_until{};  // an earlier gate may be relaying
  std::unique_ptr<Capture> capture;
  std::unique_ptr<BypassWatch> bypass;  // while other nodes get its frames
  Backlog backlog;

  std::unique_ptr<fib::Vrf> vrf;      // null if there is no room even for its circuits
  bool has_recovering_owner = false;  // and grants of a lease, so a lapse is brief
  bool awaits_announcements = false;  // its data is held; see Merge::kAnnouncedWithin
  Target target;
  uint64_t packets = 0;
  uint64_t decided_in_user_space = 0;  // by its Vrf, which counts them too; see collect_counts()
  CircuitCounters counters;
  Attachment attachment;
  DataPolicer data_policer;
  ControlPolicer control_policer;
  KnownSessions sessions;
  Backlog punted;  // see dispatcher.h
  Time inspected_until{};
  Time sampled_until{};
  Time bulk_at{};  // for these three, see dispatcher.h
  Time changed_at{};
  Time first_change_at{};
};

}  // namespace perch::io

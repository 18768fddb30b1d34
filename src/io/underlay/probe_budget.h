#pragma once

// Every rate at which paths are probed. A router's budget is for the whole site, and each node works out its
// share from the number of nodes that may be probing too. See journal/probes-on-a-budget.md.

#include <algorithm>

#include "base/time.h"
#include "base/token_bucket.h"

namespace perch::io {

// ---- For one router, in probes a second.

inline constexpr int kFromGates = 20;
inline constexpr int kFromOthers = 5;
inline constexpr int kExtraProbes =
    7;  // for each of three: the gates, the others, and standbys that are asked
inline constexpr int kForSweeps = 3;
inline constexpr Duration kPaddedProbeGap = 2s;  // 36 kbit/s of jumbo frames
// A probe that is too long for its path never reaches the router, so it takes nothing from this budget.
inline constexpr Duration kTooLongProbeGap = kPaddedProbeGap / 2;

// ---- For one node. Only what BFD needs comes on top, which is at most twice what BFD itself sends.

inline constexpr int kToOwnSwitches = 200;  // the core's, and those of the customers whose gate it is
inline constexpr int kToOtherSwitches = 100;
inline constexpr Rate kAllProbes{1000, 200ms};

// How often a node would probe one of that many paths, if the routers allowed it.
inline Duration own_switch_interval(int paths, Duration bfd_silence) {
  const Duration affordable = std::max<Duration>(100ms, paths * Duration(1s) / kToOwnSwitches);
  return std::min(affordable, std::max<Duration>(bfd_silence / 4, 50ms));
}
inline Duration other_switch_interval(int paths) {
  return std::max<Duration>(100ms, paths * Duration(1s) / kToOtherSwitches);
}

// One node's part in the budget of the routers behind one switch.
struct ProbeShare {
  int io_nodes = 1;
  int gates = 1;  // as many as can have customers there
  int ways = 1;   // the switches behind which the same router answers
  bool is_gate = true;
  bool can_echo = false;  // to the core's gateways, which takes nothing from their budget
  Duration wanted_interval = 50ms;

  // The probes take turns among that many routers.
  [[nodiscard]] Duration interval(int routers) const {
    return std::max(wanted_interval,
                    (is_gate ? gap(gates, kFromGates) : gap(io_nodes, from_others(routers))) / routers);
  }
  [[nodiscard]] Duration extra_gap(int routers, bool is_for_gate) const {
    return gap(is_for_gate ? gates : io_nodes, kExtraProbes) / routers;
  }
  [[nodiscard]] Duration sweep_gap(int routers) const { return gap(gates, kForSweeps) / routers; }
  // Half the time between the probes of a node that is no gate, when it sends all that it may.
  [[nodiscard]] Duration sample_gap(int routers) const {
    return gap(io_nodes, from_others(routers) + kExtraProbes) / routers / 2;
  }
  [[nodiscard]] Duration extra_echo_gap() const { return wanted_interval / 2; }
  [[nodiscard]] Duration padded_gap() const { return kPaddedProbeGap * io_nodes * ways; }

  bool operator==(const ProbeShare&) const = default;

 private:
  // One gate sends at most kFromGates in all. So fewer gates than routers leave some of it to the others.
  [[nodiscard]] int from_others(int routers) const {
    return kFromOthers + kFromGates * std::max(routers - gates, 0) / routers;
  }
  [[nodiscard]] Duration gap(int nodes, int per_s) const { return Duration(1s) * nodes * ways / per_s; }
};

// The credit of a comparison that has proved a fault. That is rare and one node's own, so its debts are
// forgiven, or the next fault could not be looked into.
inline constexpr int kCreditOfProof = 78;

// Pays for the probes beyond the regular ones. Evidence of a fault is `credit`, by which it may be overdrawn.
// So loss that all nodes share, which is no evidence, leaves enough for a fault of one node's own.
class ExtraProbes {
 public:
  [[nodiscard]] Time ready_at(Duration gap, int credit) const {
    return paid_until_ - kSavedUp - credit * gap;
  }
  void charge(Time now, Duration gap) { paid_until_ = std::max(paid_until_, now) + gap; }

 private:
  static constexpr Duration kSavedUp = 2s;

  Time paid_until_{};
};

}  // namespace perch::io

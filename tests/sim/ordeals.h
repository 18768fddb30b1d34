#pragma once

// The sets of faults that a seed can draw, each with what the site must live up to under it.

#include <span>

#include "base/time.h"

namespace perch::sim {

class Saboteur;

// On top of what must hold in every run.
struct Limits {
  // From the first packet that a customer loses to the last. With kNoLoss not one may be lost.
  Duration loss_window = Duration::max();
  bool keeps_sessions = false;  // no reset, no unexplained update, no duplicate
  bool keeps_routes = false;    // no route is withdrawn from the backbone
};

inline constexpr Duration kNoLoss = Duration::min();

struct Ordeal {
  std::string_view name;
  double weight = 0;  // its share of the seeds
  void (*plan_faults)(Saboteur&) = nullptr;
  Limits limits;

  // Shares of its seeds.
  double long_faults = 0.02;  // in which a fault can last for minutes
  double old_leader = 0.02;   // in which the leader has led for over 90 s when the faults begin

  double gate_moves = 0.35;  // of the operator's moves and drains, the share that concern I/O nodes
  double bfd = 0.3;          // of the customers' routers
  uint32_t bfd_ms = 300;
  int least_io_nodes = 2;
  Duration longest_hold{};  // for which a route's withdrawal may overtake a packet, if over the lab's 250 ms
  uint64_t pps = 300;
  bool is_plain = false;  // VXLAN, which the I/O nodes' kernels forward
};

std::span<const Ordeal> ordeals();

}  // namespace perch::sim

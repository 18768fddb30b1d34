#pragma once

#include <variant>
#include <vector>

#include "base/time.h"
#include "lab/scenario/names.h"

namespace perch::lab {

using Selectors = std::vector<Selector>;

enum class Disk : uint8_t { kept, empty, old };
enum class FloodKind : uint8_t { data, bgp, heavy, storm, queries, garbage, spoof };

namespace step {

struct Drain {
  Selectors nodes;
};

struct Undrain {
  Selectors nodes;
};

struct Move {
  CustomerName customer;
  std::optional<Selector> to;
};

struct PatchAll {
  uint32_t at_once = 1;
  std::vector<Role> roles{Role::host};
  bool by_rack = false;
  Duration reboot{};  // for which each node stays down
};

struct Fence {
  Selectors nodes;
};

// In every site. Removes the members that are numbered highest.
struct Provision {
  uint32_t group = 0;
  uint32_t add = 0;
  uint32_t remove = 0;
};

struct Kill {
  Selectors nodes;
  Disk disk = Disk::kept;
};

struct Pause {
  Selectors nodes;
};

struct Partition {
  std::vector<Selectors> sides;
  bool one_way = false;  // drops only what a side sends to the sides after it
  bool reject = false;   // answers with ICMP port unreachable
};

struct Loss {
  Selectors nodes;
  double percent = 0;
};

struct Slow {
  Selectors nodes;
  double percent = 0;  // of the time, for which they are stopped
};

struct Flap {
  CustomerName customer;
  double share = 1;
  Duration away{};
};

struct Flood {
  CustomerName customer;
  uint64_t pps = 0;
  FloodKind kind = FloodKind::data;
};

}  // namespace step

using Action =
    std::variant<step::Drain, step::Undrain, step::Move, step::PatchAll, step::Fence, step::Provision,
                 step::Kill, step::Pause, step::Partition, step::Loss, step::Slow, step::Flap, step::Flood>;

// One list, or one for each side of a partition; none if it names no nodes.
std::vector<Selectors> selectors_of(const Action& action);

enum class When : uint8_t { on_time, copying, handover };

struct Step {
  Duration at{};
  When when = When::on_time;
  std::optional<Duration> lasts;  // `for_s`; without it a fault or a flood lasts to the end of the run
  bool may_be_refused = false;
  Action action;
  std::string text;  // for people: "drain host-0, host-1"
};

inline bool is_network_fault(const Step& step) {
  return std::holds_alternative<step::Partition>(step.action) ||
         std::holds_alternative<step::Loss>(step.action);
}

}  // namespace perch::lab

#pragma once

// What each node would carry once any one node or rack were lost, and its shadows and standbys had been
// called on.
//
// Placement keeps that as even as it can, which is the best that equal nodes allow. It also keeps it within
// `capacity_pps`, for the nodes that state one. See journal/planning-for-the-failure.md.

#include "controller/site/cell.h"

namespace perch::controller {

// The node's load once the rack of `lost` is gone. A node that has less than `least` of its own is taken to
// have that, since an empty one will soon be filled.
int64_t load_after_loss(const Node& node, const Node& lost, int64_t least = 0);

// By how much the worst such load is more than the node can carry. Zero if it is not, or if that is not
// known.
int64_t excess_after_worst_loss(const Node& node);

// With the customer, which is discharged: as its owner or gate, or else as the shadow or standby of
// `primary`.
bool would_exceed_capacity(const Customer& customer, const Node& node, const Node* primary);

// In packets a second. It is nothing to any machine.
inline constexpr int64_t kHarmlessLoad = 50'000;

struct Overload {
  int64_t needed = 0;
  int64_t capacity = 0;

  [[nodiscard]] std::string describe(const Node& node) const;
};

// If the customer, which is discharged, would at once be too much for the node as its owner or gate. A node
// that states no capacity goes by what has been measured. A customer that is too much by itself, where it is
// too, does not count: no waiting makes room for it, and its packets are the first to be shed.
std::optional<Overload> overload_by(const Customer& customer, const Node& node, const Fleet& fleet);

// Keeps each customer's `peak_traffic`, for the next leader too.
class PeakWatch {
 public:
  void tick(Cell& cell, int64_t unix_s);

 private:
  void restore(Cell& cell, int64_t unix_s);
  void store(Cell& cell, int64_t unix_s) const;

  bool is_restored_ = false;
  int64_t load_ = 0;
  Time at_{};
};

struct Shortage {
  std::string_view resource;  // "packets", "cpu" (in percent of a core), "memory", "tables" or "nodes"
  std::string lost;           // a rack or a node
  std::set<std::string> nodes;
  int64_t needed = 0;
  int64_t capacity = 0;
  std::string message;
};

// Judges the nodes that are in service. It is told of the customers one by one, as a dry run has copies of
// some.
class Headroom {
 public:
  enum class Load : uint8_t { present, peak };

  Headroom(const Fleet& fleet, Load load);

  // By its charges.
  void add(const Customer& customer);
  void add_all(const Cell& cell);

  // For each role and resource, the loss that leaves it shortest, if any does.
  [[nodiscard]] std::vector<Shortage> shortages() const;

 private:
  struct Loss {
    std::string name;
    std::vector<const Node*> survivors;
  };

  struct Carried {
    int64_t load = 0;
    absl::flat_hash_map<const Node*, int64_t> by_backup;
  };

  [[nodiscard]] std::vector<Loss> losses(Role role) const;
  [[nodiscard]] std::optional<Shortage> lack_of_packets(Role role, const Loss& loss) const;
  [[nodiscard]] int64_t cpu_us_per_s(Role role) const;
  [[nodiscard]] static std::optional<Shortage> lack_of_cpu(Role role, const Loss& loss, int64_t us_per_s);
  [[nodiscard]] std::optional<Shortage> lack_of_memory(Role role, const Loss& loss) const;

  const Fleet& fleet_;
  Load load_;
  bool is_any_rated_;
  absl::flat_hash_map<const Node*, Carried> carried_;
};

}  // namespace perch::controller

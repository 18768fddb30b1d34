#pragma once

// All forwarding tables of one I/O node: the memory, the grants of leases, and work that is done in slices.
// Each customer has a Vrf in it.

#include <deque>
#include <functional>
#include <set>

#include "base/time.h"
#include "fib/counts.h"
#include "fib/route_cache_writer.h"
#include "wire/switch_mtus.h"

namespace perch::fib {

class Table;
class Vrf;

// One whose word lets a gate forward: a peer node's incarnation, or the leader. Zero never grants anything.
enum class Grantor : uint16_t {};

struct Lease {
  // It holds while the grants of both last. Name a grantor twice if its word is enough.
  struct Grant {
    Grantor first{};
    Grantor second{};

    bool operator==(const Grant&) const = default;
  };

  std::array<Grant, kMaxGrants> grants{};  // any one will do; put the likeliest first
  Time deadline = kNever;                  // whatever they say

  bool operator==(const Lease&) const = default;
};

class Fib {
 public:
  // What tables may take in user space, as they need it: up to a quarter of the machine's memory.
  static size_t user_space_bytes();

  // For user space alone.
  Fib();
  // In a zeroed block that kernel programs map too. Lane zero is the caller's. `on_switch` is told of each
  // switch that a config names, since those programs must know the underlay's way to it. Tables that do not
  // fit go on in `overflow`, which is anonymous memory behind the block.
  Fib(MutableBytes block, uint32_t lanes, std::function<void(Endpoint)> on_switch = {},
      MutableBytes overflow = {});
  Fib(const Fib&) = delete;
  ~Fib();  // after all of its Vrfs

  // Zero if there are kMaxGrantors already.
  [[nodiscard]] Grantor add_grantor();
  // No lease may name it any more, as its number will be reused.
  void remove_grantor(Grantor grantor);
  // If that is earlier than before, it returns once no lane can be going by the old time.
  void renew(Grantor grantor, Time until);
  // The same, unless that is earlier. It is for any thread, as long as the grantor is not being removed.
  void extend(Grantor grantor, Time until);

  void set_switch_mtus(const wire::SwitchMtus& mtus);

  // Sweeps or frees tables for a fraction of a millisecond. Returns whether there is more to do now.
  // A table that has been discarded holds only memory. So unless that is short, it waits for time to spare.
  bool poll(bool has_time_to_spare = true);

  // Of all that Vrf::take_counts() has given.
  [[nodiscard]] const Counts& totals() const { return totals_; }
  // See fair_share.h.
  [[nodiscard]] uint64_t shed_packets() const;

  [[nodiscard]] Memory memory() const { return arena_; }
  [[nodiscard]] size_t used_bytes() const { return arena_.used(); }
  [[nodiscard]] size_t capacity_bytes() const { return arena_.size(); }
  [[nodiscard]] const Arena& overflow() const { return overflow_; }

 private:
  friend class Circuits;
  friend class Vrf;

  // Some room is always kept, since removing an entry from a trie copies a node.
  [[nodiscard]] bool has_room_to_add(size_t size) { return arena_.has_room(size + arena_.size() / 16); }

  void add_circuit_cache();

  // For all lanes, zeroed.
  Ref add_traffic();
  void remove_traffic(Ref traffic) { free_traffic_.push_back(traffic); }
  void discard(std::unique_ptr<Table> table);

  Arena arena_;
  Arena overflow_{arena_, {}};
  Account shared_{arena_};
  RouteCacheWriter route_cache_{arena_};
  std::function<void(Endpoint)> on_switch_;
  wire::SwitchMtus mtus_;
  Counts totals_;
  std::vector<Ref> free_traffic_;
  std::vector<Grantor> free_grantors_;
  uint16_t last_grantor_ = 0;
  absl::btree_map<Ref, Vrf*> vrfs_;  // by their records
  std::set<Ref> sweeping_;
  std::deque<std::unique_ptr<Table>> discarded_;
  size_t untrimmed_bytes_ = 0;
};

}  // namespace perch::fib

#pragma once

// How numbers are shared out among eras; catalog/eras.h says what those are. The sizes are decimal so that an
// operator can read the era from a number.

#include <algorithm>
#include <set>

#include "base/format.h"
#include "config/numbering.h"
#include "ownership/term.h"

namespace perch::controller {

inline constexpr uint64_t kGenerationsPerEra = 1'000'000;
inline constexpr uint64_t kRevisionsPerEra = 1'000'000'000;
inline constexpr uint32_t kEpochsPerEra = 10'000'000;
inline constexpr uint32_t kCustomerIdsPerEra = 10'000;  // past the highest that etcd or any node knows
inline constexpr uint64_t kLastEra = UINT32_MAX / kEpochsPerEra - 1;

// Ids go into numbers that also hold the site's.
inline constexpr CustomerId kMaxCustomerId{config::kMaxSerial};

inline CustomerId id_after_eras(CustomerId id, uint64_t eras) {
  return CustomerId{
      static_cast<uint32_t>(std::min<uint64_t>(raw(id) + eras * kCustomerIdsPerEra, raw(kMaxCustomerId)))};
}

struct EraRecord {
  uint64_t number = 0;
  uint64_t id = 0;               // tells it from an era of the same number that etcd has lost
  CustomerId last_earlier_id{};  // customers up to this are older than the era

  // The nodes may still hold terms that etcd lacks, so no term is made and no VNI changes hands.
  bool is_gathering = false;
  std::vector<ownership::Process> awaited_gates;  // I/O nodes that have yet to say what they hold
  std::set<Incarnation> accounted_for;            // those that have, or have been fenced meanwhile

  // The machines whose word has begun an era since the operator last began one.
  std::set<Ipv4Address> witnesses;
  uint32_t named_by_witnesses = 0;  // how many of their reports have added to this era's wait

  bool has_lost_customers = false;  // the site is blank, and a node has reported one

  [[nodiscard]] Format since(const void* field) const {
    return field == &has_lost_customers ? kTenantFormat : Format{};
  }

  [[nodiscard]] bool awaits(Incarnation gate) const {
    return std::ranges::count(awaited_gates, gate, &ownership::Process::incarnation) > 0;
  }

  // Each of these two returns whether the record has changed.
  bool await(const ownership::Process& gate) {
    if (awaits(gate.incarnation) || accounted_for.contains(gate.incarnation)) return false;
    awaited_gates.push_back(gate);
    return is_gathering = true;
  }
  bool account_for(Incarnation gate) {
    std::erase_if(awaited_gates, [&](const auto& awaited) { return awaited.incarnation == gate; });
    return is_gathering && accounted_for.insert(gate).second;
  }

  // Why nothing is done while it is gathering.
  [[nodiscard]] std::string obstacle() const {
    return (awaited_gates.empty() ? "a node" : awaited_gates.front().node) +
           " may hold a term that etcd has lost";
  }

  // The lowest that this era gives to the customer.
  [[nodiscard]] Epoch first_epoch_of(CustomerId id) const {
    return id > last_earlier_id ? ownership::kFirstEpoch
                                : Epoch{static_cast<uint32_t>(number * kEpochsPerEra)};
  }
};

}  // namespace perch::controller

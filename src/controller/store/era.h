#pragma once

// How numbers are shared out among eras; catalog/eras.h says what those are. The sizes are decimal so that an
// operator can read the era from a number.

#include "ownership/term.h"

namespace perch::controller {

inline constexpr uint64_t kGenerationsPerEra = 1'000'000;
inline constexpr uint64_t kRevisionsPerEra = 1'000'000'000;
inline constexpr uint32_t kEpochsPerEra = 10'000'000;
inline constexpr uint32_t kCustomerIdsPerEra = 10'000;  // past the highest that etcd or any node knows
inline constexpr uint64_t kLastEra = UINT32_MAX / kEpochsPerEra - 1;

inline CustomerId id_after_eras(CustomerId id, uint64_t eras) {
  return CustomerId{static_cast<uint32_t>(raw(id) + eras * kCustomerIdsPerEra)};
}

struct EraRecord {
  uint64_t number = 0;
  CustomerId last_earlier_id{};                   // customers up to this are older than the era
  std::vector<ownership::Process> awaited_gates;  // I/O nodes that may hold terms which etcd has lost

  // The lowest that this era gives to the customer.
  [[nodiscard]] Epoch first_epoch_of(CustomerId id) const {
    return id > last_earlier_id ? ownership::kFirstEpoch
                                : Epoch{static_cast<uint32_t>(number * kEpochsPerEra)};
  }
};

}  // namespace perch::controller

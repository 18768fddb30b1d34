#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/ids.h"

namespace perch::io {

enum class Drop : uint8_t {
  malformed,
  not_our_customer,  // flooded copies among them: they count only at the gate
  wrong_switch,
  wrong_destination,
  no_term,
  hold_overflow,
  control_limit,
  data_limit,
  expired,
  stale_epoch,
  wrong_circuit,
  wrong_source,
  overload,
  congestion,  // the underlay has marked a packet that is not ECN-capable
};

inline constexpr std::array<std::string_view, 14> kDropNames{
    "malformed",     "not_our_customer", "wrong_switch", "wrong_destination", "no_term",
    "hold_overflow", "control_limit",    "data_limit",   "expired",           "stale_epoch",
    "wrong_circuit", "wrong_source",     "overload",     "congestion"};

class Drops {
 public:
  void count(Drop reason, uint64_t frames = 1) { counts_[raw(reason)] += frames; }
  [[nodiscard]] const auto& counts() const { return counts_; }  // in the order of kDropNames

 private:
  std::array<uint64_t, kDropNames.size()> counts_{};
};

}  // namespace perch::io

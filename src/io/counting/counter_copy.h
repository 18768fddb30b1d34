#pragma once

// A gate's counters are copied to its standby, so that they outlive the gate with or without a leader.
//
// A counter that falls is billed again from zero. So a successor may go on from a copy only if no client has
// been shown more, which is what `binding` means:
//
// 1. A gate sends a round each kCopyInterval. It is binding if the standby has lately acknowledged one.
// 2. For kBoundFor after it has sent a binding round, a gate shows only figures that have been acknowledged.
//    After that it shows others only while its owner answers it, and so has not turned to another gate.
// 3. A copy ceases to be binding kBindsFor after its last round came, unless a successor has begun by then.
// 4. Once it has sent any binding round in a term, a gate shows other figures only to a leader that stores
// them
//    first. So a copy that has ever been binding is so again, together with what that leader has stored.

#include <absl/functional/function_ref.h>

#include "io/datapath/circuit_counters.h"
#include "ownership/timing.h"

namespace perch::io {

inline constexpr Duration kCopyInterval = 400ms;
inline constexpr Duration kBindsFor = 1s;
inline constexpr Duration kBoundFor = ownership::with_clock_margin(ownership::kExpiry + kBindsFor);

static_assert(kCopyInterval + ownership::kLeadersLeaseWait < 1s, "all that the loss of a gate may cost");
static_assert(2 * kCopyInterval + ownership::kFailOverAfterFalseAlarm < kBindsFor, "one round may be lost");

// The gate's end, for one term.
class CopySender {
 public:
  using Send = absl::FunctionRef<void(const proto::CountsCopy&)>;

  // `rest` has the terms that the counters cover. Returns the round's number.
  uint32_t send_round(Time now, const CircuitCounters& counters, proto::Counts rest, Send send);
  // Returns whether to send a round at once, as the standby's copy is not binding.
  bool on_acknowledgement(Time now, uint32_t round);

  [[nodiscard]] bool is_acknowledged(uint32_t round) const { return acknowledged_ >= round; }
  [[nodiscard]] bool may_show(Time now, uint32_t round, bool is_owner_heard) const;
  // Only a leader that stores them may be shown that round's figures.
  [[nodiscard]] bool is_unkept(uint32_t round) const { return bound_until_ && !is_acknowledged(round); }

 private:
  struct Sums {
    std::optional<uint32_t> layout;
    std::vector<uint64_t> of_rows;
  };

  uint32_t round_ = 0;
  uint32_t acknowledged_ = 0;
  Sums sent_;
  Sums kept_;  // as the standby is known to have them
  bool was_binding_ = false;
  Time binds_until_ = Time::min();  // for the rounds to come
  std::optional<Time> bound_until_;
};

// The standby's end. It parses no circuit's figures until they are needed.
class KeptCopy {
 public:
  // Returns whether that completes a round, which is then to be acknowledged.
  bool on_part(Time now, Epoch term, proto::CountsCopy& part);

  [[nodiscard]] bool empty() const { return term_ == Epoch{}; }
  [[nodiscard]] bool has_been_binding() const { return term_ == last_bound_term_; }
  [[nodiscard]] Time came_at() const { return came_at_; }
  [[nodiscard]] proto::Counts counts(Time successor_began_at) const;

 private:
  using Rows = absl::flat_hash_map<uint64_t, std::string>;

  Epoch term_{};
  Epoch last_bound_term_{};
  Rows rows_;
  proto::Counts rest_;
  Time came_at_{};
  std::tuple<Epoch, uint32_t, uint32_t> next_;  // the term, the round and the part
  Rows whole_;                                  // so far
};

}  // namespace perch::io

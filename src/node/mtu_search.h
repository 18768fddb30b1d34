#pragma once

// Finds the largest packet that a path carries, by probes that are acknowledged or lost (RFC 8899). It needs
// no ICMP, so it also finds a link that drops large frames silently.
//
// The first probe has the size that is wanted, so a sound path costs one. Otherwise the search bisects. The
// result is checked again every two seconds, from above and from below.

#include <optional>

#include "base/time.h"

namespace perch::node {

class MtuSearch {
 public:
  static constexpr int kLossesUntilTooBig = 10;
  static constexpr int kLossesOnLossyPath = 60;
  static constexpr Duration kRecheckInterval = 2s;
  static constexpr Duration kProbeGap = 10ms;  // for callers, while is_searching()

  MtuSearch(size_t smallest, size_t wanted)
      : smallest_(smallest), wanted_(wanted), passes_(smallest - 1), fails_(wanted + 1) {}

  // The size of the probe to send now, if one is due. The last one counts as lost unless it has been
  // acknowledged, so call this only when something that was sent after it has been answered.
  [[nodiscard]] std::optional<size_t> next_probe(Time now, bool is_lossy = false);
  void on_acknowledged(size_t size);
  void recheck_now() { recheck_at_ = {}; }

  [[nodiscard]] std::optional<size_t> last_probe() const { return unacknowledged_; }
  [[nodiscard]] bool is_searching() const { return passes_ + 1 < fails_ || losses_ > 0; }

  // The largest size that is known to pass, if any is.
  [[nodiscard]] std::optional<size_t> passes() const {
    return passes_ >= smallest_ ? std::optional(passes_) : std::nullopt;
  }

  // Whether the search has ended below the size that is wanted.
  [[nodiscard]] bool falls_short() const { return passes_ + 1 == fails_ && fails_ <= wanted_; }

 private:
  enum class Recheck : uint8_t { none, above, below };

  void on_lost(size_t size, int patience);
  std::optional<size_t> choose_size(Time now);

  size_t smallest_;
  size_t wanted_;
  size_t passes_;
  size_t fails_;
  int losses_ = 0;
  std::optional<size_t> unacknowledged_;
  Recheck recheck_ = Recheck::none;
  Time recheck_at_{};
};

}  // namespace perch::node

#pragma once

#include <optional>

#include <absl/container/inlined_vector.h>

#include "base/cost.h"
#include "tcp/round_trip.h"
#include "tcp/segment.h"

namespace perch::tcp {

// The segments that were sent and are not yet acknowledged, and which of them are lost.
//
// As in RACK (RFC 8985), a segment is lost once one that left after it has arrived, and some allowance for
// reordering has passed. That one rule also finds lost retransmissions, which counting duplicate ACKs cannot.
class Flight {
 public:
  static constexpr size_t kMaxSegments = 512;

  [[nodiscard]] bool empty() const { return segments_.empty(); }
  [[nodiscard]] size_t size() const { return segments_.size(); }
  [[nodiscard]] size_t allocated_bytes() const {
    return segments_.capacity() > 1 ? allocated_size_of(segments_) : 0;
  }
  [[nodiscard]] uint64_t transmissions() const { return transmissions_; }
  [[nodiscard]] bool has_lost() const { return lost_bytes_ != 0; }
  [[nodiscard]] uint32_t bytes_in_network() const { return in_network_bytes_; }
  [[nodiscard]] std::optional<Range> oldest_if_lost() const;

  void add(Time now, Range range);
  // Takes the first lost segment, which the caller sends again, or `mss` bytes of it if the MSS has fallen.
  Range resend(Time now, uint32_t mss, bool ends_with_fin);

  // Takes note of an ACK. Returns the length of the longest segment that was not known to have arrived, or 0.
  uint32_t acknowledge(Time now, Sequence ack, const SackBlocks& sacks, RoundTrip& round_trip);

  // Marks what has been overtaken for long enough. True if there was any.
  bool detect_losses(Time now, const RoundTrip& round_trip);
  [[nodiscard]] Time next_loss(const RoundTrip& round_trip) const;

  void lose_first();
  void lose_last();
  // Also forgets what was selectively acknowledged, as the peer may have dropped it since (RFC 2018, 8).
  void lose_all();

  // Whether the segments cover exactly this range, and none is too long.
  [[nodiscard]] bool covers(Range range, uint32_t longest) const;

  template <class Archive>
  void fields(Archive& a) {
    a(segments_, transmissions_, newest_arrived_);
    if constexpr (Archive::kLoading) recount();
  }

 private:
  enum class Fate : uint8_t { in_network, arrived, lost };

  struct Sent {
    Range range;
    Time time;
    uint64_t number = 0;  // orders transmissions, many of which share a time
    Fate fate = Fate::in_network;
    bool resent = false;
  };

  void set_fate(Sent& sent, Fate fate);
  void count(const Sent& sent, int sign);
  void recount();
  // Whatever follows such a segment left later still, so nothing from here on is overtaken.
  [[nodiscard]] bool ends_search(const Sent& sent) const {
    return !sent.resent && sent.number >= newest_arrived_;
  }
  [[nodiscard]] bool overtaken(const Sent& sent) const {
    return sent.fate == Fate::in_network && sent.number < newest_arrived_;
  }

  absl::InlinedVector<Sent, 1> segments_;  // in sequence order
  uint64_t transmissions_ = 0;
  uint64_t newest_arrived_ = 0;
  uint32_t in_network_bytes_ = 0;
  uint32_t lost_bytes_ = 0;
};

}  // namespace perch::tcp

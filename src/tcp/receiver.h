#pragma once

#include <memory>
#include <vector>

#include "base/boxed.h"
#include "tcp/byte_queue.h"
#include "tcp/segment.h"

namespace perch::tcp {

// The incoming half of a connection: reassembly and the window.
//
// Bytes that arrive early are stored at their final place in the queue, beyond a hole, so the window bounds
// the memory and filling a hole copies nothing.
class Receiver {
 public:
  Receiver() = default;
  explicit Receiver(uint32_t capacity) : capacity_(capacity) {}

  // The peer's SYN is in, and `first` follows it.
  void start(Sequence first, bool scaled);

  // Whether a segment touches the window (RFC 9293, 3.10.7.4).
  [[nodiscard]] bool acceptable(Sequence sequence, uint32_t length) const;

  // Keeps what lies in the window.
  void add(Sequence sequence, Bytes payload, bool fin);

  [[nodiscard]] Bytes readable() const;
  void consume(size_t n);

  [[nodiscard]] Sequence next() const { return next_; }
  [[nodiscard]] bool finished() const { return finished_; }
  [[nodiscard]] bool has_holes() const { return pending_ && !pending_->early.empty(); }
  [[nodiscard]] SackBlocks sacks() const;

  // The window field for a segment that is about to leave.
  uint16_t advertise();
  [[nodiscard]] uint16_t syn_window() const;
  [[nodiscard]] uint8_t scale_to_offer() const;

  // Whether reading has made enough room to be worth a segment of its own.
  [[nodiscard]] bool window_reopened() const;

  [[nodiscard]] size_t buffered() const { return pending_ ? pending_->bytes.size() : 0; }
  [[nodiscard]] size_t allocated_bytes() const {
    return pending_ ? sizeof(Pending) + pending_->bytes.allocated_bytes() : 0;
  }

  template <class Archive>
  void fields(Archive& a) {
    a(pending_.pointer(), next_, edge_, capacity_, scale_, finished_);
    a.require(consistent());
  }

 private:
  struct Pending {
    ByteQueue bytes;
    uint32_t in_order = 0;
    std::vector<Range> early;     // apart from each other, the one that grew last first
    std::optional<Sequence> fin;  // if it came early
  };

  void store(Range range, Bytes payload);
  [[nodiscard]] uint32_t window() const { return next_ < edge_ ? edge_ - next_ : 0; }
  [[nodiscard]] uint32_t room() const;
  [[nodiscard]] bool consistent() const;

  Boxed<Pending> pending_;
  Sequence next_;  // RCV.NXT
  Sequence edge_;  // the furthest that we have allowed the peer to send
  uint32_t capacity_ = 0;
  uint8_t scale_ = 0;
  bool finished_ = false;
};

}  // namespace perch::tcp

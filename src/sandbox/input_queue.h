#pragma once

#include "base/time.h"
#include "wire/frame_queue.h"

namespace perch::sandbox {

// Segments that have been admitted, and are next in the journal. Until then they are no part of the sandbox:
// nothing has acknowledged them, so to drop them is to lose them on the way.
class InputQueue {
 public:
  void push(Time at, const wire::Frame& frame) {
    Writer out(frames_.add_frame(frame.port, sizeof(uint64_t) + frame.bytes.size()));
    out.u64(static_cast<uint64_t>(at.time_since_epoch().count()));
    out.bytes(frame.bytes);
  }

  // Empties the queue first.
  void drain(auto visit) {
    frames_.drain([&](const wire::Frame& entry) {
      Reader in(entry.bytes);
      const Time at{Duration(static_cast<int64_t>(in.u64()))};
      visit(at, wire::Frame{entry.port, in.rest()});
    });
  }

  [[nodiscard]] bool empty() const { return frames_.empty(); }
  [[nodiscard]] bool is_full() const { return frames_.bytes() >= kMostBytes; }

 private:
  // Less than a first window of TCP, so that a sender which pushes each segment is not held up either.
  static constexpr size_t kMostBytes = 12 << 10;

  wire::FrameQueue frames_;
};

}  // namespace perch::sandbox

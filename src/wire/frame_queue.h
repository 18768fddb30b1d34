#pragma once

#include "base/reader.h"
#include "base/writer.h"
#include "wire/frame.h"

namespace perch::wire {

// Frames that are held back, in order. Its user bounds it.
class FrameQueue final : public FrameSink {
 public:
  MutableBytes add_frame(Port port, size_t size) override {
    Appender out(buffer_);
    out.u64(raw(port.vni));
    out.u32(port.via.value);
    out.u16(static_cast<uint16_t>(size));
    return out.extend(size);
  }

  void push(const Frame& frame) {
    std::ranges::copy(frame.bytes, add_frame(frame.port, frame.bytes.size()).begin());
  }

  // Empties the queue first, so `visit` may push to it.
  void drain(auto visit) {
    const Buffer buffer = std::exchange(buffer_, {});
    for (Reader in(buffer); !in.empty();) visit(next(in));
  }

  void for_each(auto visit) const {
    for (Reader in(buffer_); !in.empty();) visit(next(in));
  }

  [[nodiscard]] bool all_of(auto holds) const {
    for (Reader in(buffer_); !in.empty();) {
      if (!holds(next(in))) return false;
    }
    return true;
  }

  [[nodiscard]] bool empty() const { return buffer_.empty(); }
  [[nodiscard]] size_t bytes() const { return buffer_.size(); }

 private:
  static Frame next(Reader& in) {
    const Port port{CircuitKey{in.u64()}, {in.u32()}};
    return {port, in.take(in.u16())};
  }

  Buffer buffer_;
};

}  // namespace perch::wire

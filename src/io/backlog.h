#pragma once

#include <list>

#include "base/time.h"
#include "wire/frame_queue.h"

namespace perch::io {

// One customer's frames that cannot go to its host yet, in blocks that leave together.
class Backlog {
 public:
  struct Block {
    Time useful_until;
    wire::FrameQueue frames;
  };

  void push(const wire::Frame& frame, Time useful_until) {
    if (blocks_.empty() || blocks_.back().frames.bytes() >= kBlockBytes) blocks_.push_back({useful_until});
    wire::FrameQueue& frames = blocks_.back().frames;
    bytes_ -= frames.bytes();
    frames.push(frame);
    bytes_ += frames.bytes();
  }

  Block pop() {
    Block block = std::move(blocks_.front());
    blocks_.pop_front();
    bytes_ -= block.frames.bytes();
    return block;
  }

  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] Time useful_until() const { return blocks_.front().useful_until; }

 private:
  static constexpr size_t kBlockBytes = 14 << 10;

  size_t bytes_ = 0;
  std::list<Block> blocks_;
};

}  // namespace perch::io

#pragma once

#include <list>

#include "base/time.h"
#include "wire/frame_queue.h"

namespace perch::io {

// One customer's frames that cannot go to its host yet, in blocks that leave together.
class Backlog {
 public:
  struct Block {
    Time since;
    wire::FrameQueue frames;
  };

  void push(Time now, const wire::Frame& frame) {
    if (blocks_.empty() || blocks_.back().frames.bytes() >= kBlockBytes) blocks_.push_back({now});
    wire::FrameQueue& frames = blocks_.back().frames;
    bytes_ -= frames.bytes();
    frames.push(frame);
    bytes_ += frames.bytes();
  }

  void put_before(Backlog earlier) {
    bytes_ += earlier.bytes_;
    blocks_.splice(blocks_.begin(), earlier.blocks_);
  }

  Block pop() {
    Block block = std::move(blocks_.front());
    blocks_.pop_front();
    bytes_ -= block.frames.bytes();
    return block;
  }

  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] Time since() const { return blocks_.front().since; }

 private:
  static constexpr size_t kBlockBytes = 14 << 10;

  size_t bytes_ = 0;
  std::list<Block> blocks_;
};

}  // namespace perch::io

#pragma once

#include <cstring>
#include <list>
#include <memory>

#include "base/prefetch.h"
#include "base/time.h"
#include "wire/frame.h"

namespace perch::io {

// One customer's frames that cannot go on yet, in blocks that leave together.
//
// A gate queues frames when it is short of time, and whatever that adds to a frame's cost keeps it behind.
// So a frame is copied once, and the memory, which a long queue finds in no cache, is asked for ahead.
class Backlog {
 public:
  class Block {
   public:
    Block(Time since, size_t room)
        : since_(since), room_(room), bytes_(std::make_unique_for_overwrite<uint8_t[]>(room)) {
      prefetch_between(&bytes_[0], &bytes_[std::min(kAheadBytes, room) - 1]);
    }

    void for_each(auto visit) const {
      for (size_t at = 0, fetched = 0; at < size_;) {
        for (; fetched < std::min(at + kAheadBytes, size_); fetched += kLineBytes)
          prefetch_line(&bytes_[fetched]);
        Header header;
        std::memcpy(&header, &bytes_[at], sizeof header);
        visit(wire::Frame{{header.circuit, {header.via}}, Bytes(&bytes_[at + sizeof header], header.size)});
        at += sizeof header + header.size;
      }
    }

    [[nodiscard]] Time since() const { return since_; }
    [[nodiscard]] size_t bytes() const { return size_; }

   private:
    friend class Backlog;

    void push(const wire::Frame& frame) {
      const Header header{frame.port.vni, frame.port.via.value, static_cast<uint16_t>(frame.bytes.size())};
      const size_t end = size_ + bytes_for(frame);
      for (size_t at = size_ + kAheadBytes; at < std::min(end + kAheadBytes, room_); at += kLineBytes)
        prefetch_line(&bytes_[at]);
      std::memcpy(&bytes_[size_], &header, sizeof header);
      std::ranges::copy(frame.bytes, bytes_.get() + size_ + sizeof header);
      size_ = end;
    }

    Time since_;
    size_t room_;
    size_t size_ = 0;
    std::unique_ptr<uint8_t[]> bytes_;
  };

  Backlog() = default;
  Backlog(Backlog&& other) noexcept { append(std::move(other)); }

  void push(Time now, const wire::Frame& frame) {
    const size_t needed = bytes_for(frame);
    if (blocks_.empty() || blocks_.back().size_ + needed > blocks_.back().room_)
      blocks_.emplace_back(now, std::max(kBlockBytes, needed));
    blocks_.back().push(frame);
    bytes_ += needed;
  }

  void put_before(Backlog&& earlier) { splice(blocks_.begin(), earlier); }
  void append(Backlog&& later) { splice(blocks_.end(), later); }

  Block pop() {
    Block block = std::move(blocks_.front());
    blocks_.pop_front();
    bytes_ -= block.bytes();
    return block;
  }

  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] Time since() const { return blocks_.front().since(); }

 private:
  static constexpr size_t kBlockBytes = 16 << 10;
  static constexpr size_t kAheadBytes = 2 << 10;
  static constexpr size_t kLineBytes = 64;

  struct [[gnu::packed]] Header {
    CircuitKey circuit;
    uint32_t via;
    uint16_t size;
  };

  static size_t bytes_for(const wire::Frame& frame) { return sizeof(Header) + frame.bytes.size(); }

  void splice(std::list<Block>::iterator at, Backlog& other) {
    bytes_ += std::exchange(other.bytes_, 0);
    blocks_.splice(at, other.blocks_);
  }

  size_t bytes_ = 0;
  std::list<Block> blocks_;
};

}  // namespace perch::io

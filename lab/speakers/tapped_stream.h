#pragma once

// One direction of a BGP connection between two of Perch's own speakers, as a gateway on the way sees it.

#include <map>

#include "lab/speakers/messages.h"
#include "tcp/segment.h"

namespace perch::lab {

class TappedStream {
 public:
  // Whether the segment begins another connection than the one that has been followed.
  [[nodiscard]] bool is_begun_anew_by(const tcp::Segment& segment) const {
    return segment.header.has(tcp::kSyn) && first_ != segment.header.sequence + 1;
  }

  // In any order, and any number of times.
  void add(const tcp::Segment& segment);

  // Nothing until the next is whole. It is valid until the next add(). After an error the stream is over.
  Result<std::optional<Message>> take();

 private:
  std::optional<tcp::Sequence> first_;
  uint64_t in_order_ = 0;             // bytes
  std::map<uint64_t, Buffer> ahead_;  // of those, by offset
  Buffer bytes_;
  size_t taken_ = 0;  // of `bytes_`
};

}  // namespace perch::lab

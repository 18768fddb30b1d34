#include "io/diagnostics/capture.h"

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "config/circuit_key_text.h"
#include "wire/tagged_frame.h"

namespace perch::io {
namespace {

constexpr size_t kMaxBytes = 4 << 20;

// A page is made between two packets.
constexpr size_t kPageFrames = 128;
constexpr size_t kPageBytes = 64 << 10;

}  // namespace

void Capture::add(Time now, Direction direction, const wire::Frame& frame) {
  entries_.push_back({now, direction, frame.port.vni, wire::with_tags(frame.bytes, frame.port.vni)});
  for (bytes_ += sizeof(Entry) + entries_.back().bytes.size(); bytes_ > kMaxBytes;
       entries_.pop_front(), ++first_) {
    bytes_ -= sizeof(Entry) + entries_.front().bytes.size();
  }
}

nlohmann::json Capture::read(Time now, std::optional<uint64_t> from) const {
  const uint64_t end = first_ + entries_.size();
  const uint64_t wanted = from > end ? began_with_ : std::max(from.value_or(end), began_with_);
  uint64_t next = std::max(wanted, first_);
  const uint64_t missed = next - wanted;
  auto frames = nlohmann::json::array();
  for (size_t bytes = 0; next < end && frames.size() < kPageFrames && bytes < kPageBytes; ++next) {
    const Entry& entry = entries_[next - first_];
    const std::string_view data = text_of(entry.bytes);
    frames.push_back({{"at_us", entry.at.time_since_epoch() / 1us},
                      {"direction", entry.direction == Direction::in ? "in" : "out"},
                      {"data", absl::Base64Escape({data.data(), data.size()})}});
    config::add_circuit_key(frames.back(), entry.vni);
    bytes += data.size();
  }
  return {{"frames", std::move(frames)},
          {"next", next},
          {"more", next < end},
          {"missed", missed},
          {"gap", from > 0 && (from < began_with_ || from > end)},
          {"now_us", now.time_since_epoch() / 1us}};
}

}  // namespace perch::io

#include "io/handover/duplicate_filter.h"

#include <algorithm>
#include <string_view>

#include "base/random.h"

namespace perch::io {
namespace {

constexpr Duration kGeneration = 2s;  // longer than a gate leaves a frame in its socket, and then holds it
constexpr size_t kMostInGeneration = 200'000;

// The underlay may have marked congestion on only one copy. So the ECN field of either IP version is left
// out, and IPv4's header checksum with it.
uint64_t digest_of(uint64_t salt, const wire::Frame& frame) {
  constexpr size_t kEcnAt = 15;
  constexpr size_t kChecksumAt = 24;
  std::array<uint8_t, kChecksumAt + 2> start{};
  const size_t copied = std::min(start.size(), frame.bytes.size());
  std::ranges::copy(frame.bytes.first(copied), start.begin());
  start[kEcnAt] = start[kChecksumAt] = start[kChecksumAt + 1] = 0;
  const std::hash<std::string_view> hash;
  const uint64_t port = wire::digest(frame.port);
  return mix(hash(text_of(start))) ^ hash(text_of(frame.bytes.subspan(copied))) ^ mix(mix(salt) ^ port);
}

}  // namespace

bool DuplicateFilter::is_duplicate(Time now, uint64_t salt, const wire::Frame& frame, Ipv4Address way) {
  Counts& counts = counts_of(now, digest_of(salt, frame));
  auto* own = std::ranges::find(counts, way, &Count::way);
  if (own == counts.end()) own = &counts.emplace_back(Count{way});
  const uint32_t passed = std::ranges::max(counts, {}, &Count::copies).copies;
  return ++own->copies <= passed;
}

DuplicateFilter::Counts& DuplicateFilter::counts_of(Time now, uint64_t digest) {
  if (now >= age_at_ || newer_.size() >= kMostInGeneration) {
    older_ = std::exchange(newer_, {});
    if (now >= age_at_ + kGeneration) older_ = {};
    age_at_ = now + kGeneration;
  }
  const auto [entry, is_new] = newer_.try_emplace(digest);
  if (auto earlier = is_new ? older_.extract(digest) : decltype(older_)::node_type())
    entry->second = std::move(earlier.mapped());
  return entry->second;
}

}  // namespace perch::io

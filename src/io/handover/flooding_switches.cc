#include "io/handover/flooding_switches.h"

#include "base/random.h"
#include "base/reader.h"

namespace perch::io {
namespace {

constexpr Duration kSweepInterval = 10s;

// Frames for random addresses can fill the table, but displace nothing.
constexpr size_t kMostEntries = 100'000;

uint64_t key_of(wire::Port port, const MacAddress& mac) {
  const uint64_t address =
      uint64_t{load_be<uint16_t>(&mac.octets[4])} << 32 | load_be<uint32_t>(&mac.octets[0]);
  return mix(wire::digest(port)) ^ address;
}

}  // namespace

void FloodingSwitches::note(Time now, wire::Port port, const MacAddress& destination) {
  if (evpn_ && evpn_->has_leaf(port.via)) return;
  const uint64_t key = key_of(port, destination);
  if (expires_at_.size() < kMostEntries || expires_at_.contains(key))
    expires_at_[key] = now + kLongestUnicastGap;
}

bool FloodingSwitches::floods(Time now, wire::Port port, const MacAddress& destination) const {
  const auto found = expires_at_.find(key_of(port, destination));
  return found != expires_at_.end() && now < found->second;
}

void FloodingSwitches::sweep(Time now) {
  if (now < sweep_at_) return;
  sweep_at_ = now + kSweepInterval;
  absl::erase_if(expires_at_, [now](const auto& entry) { return now >= entry.second; });
}

}  // namespace perch::io

#include "io/twins.h"

#include <string_view>

#include "base/random.h"

namespace perch::io {
namespace {

constexpr size_t kSightings = 1 << 15;
constexpr Duration kRememberFor = 1s;  // as long as a gate holds a frame
constexpr uint64_t kAnyRound = UINT64_MAX;
constexpr uint64_t kNoRound = 0;

uint64_t hash_of(uint64_t salt, const wire::Frame& frame) {
  const std::string_view bytes(reinterpret_cast<const char*>(frame.bytes.data()), frame.bytes.size());
  const uint64_t port = uint64_t{raw(frame.port.vni)} << 32 | frame.port.via.value;
  return std::hash<std::string_view>{}(bytes) ^ mix(mix(salt) ^ port);
}

}  // namespace

bool Twins::is_second(Time now, uint64_t salt, const wire::Frame& frame, std::optional<Ipv4Address> relay) {
  sightings_.resize(kSightings);
  const uint64_t hash = hash_of(salt, frame);
  const uint64_t way = relay ? uint64_t{2} << (relay->value % 63) : 1;
  Sighting& seen = sightings_[hash % kSightings];
  if (seen.hash != hash || now >= seen.expires_at) {
    seen = {hash, way, relay ? round_ + 1 : kAnyRound, now + kRememberFor};
    if (relay) awaited_until_ = seen.last_round;
    return false;
  }
  if ((seen.ways & way) != 0 || round_ > seen.last_round) {
    seen = {hash, way, kNoRound, now + kRememberFor};
    return false;
  }
  seen.ways |= way;
  seen.last_round = kAnyRound;
  return true;
}

}  // namespace perch::io

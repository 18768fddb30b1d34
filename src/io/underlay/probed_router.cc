#include "io/underlay/probed_router.h"

namespace perch::io {
namespace {

constexpr Duration kOvertakenFor = 60ms;
constexpr int kDistrustPerGuess = 50;  // the first is forgiven
constexpr Duration kLongestRoundTrip = 1s;

}  // namespace

ProbedRouter::Source ProbedRouter::note_probe(Time now, Duration slack, Random& random, SourcePorts& ports) {
  std::optional<uint8_t> trial;
  if (is_overdue(now)) misses_ = std::min(misses_ + 1, kMissesUntilSilent);
  if (overdue_at_ == kNever) {
    previous_address_ = address_;
    address_ = static_cast<uint8_t>((address_ + 1 + random.below(kProbeAddresses - 1)) % kProbeAddresses);
    previous_ = std::exchange(present_, {});
    if (has_answered()) trial = ports.next_for_trial();
    previous_port_on_trial_ = std::exchange(port_on_trial_, trial);
    asked_at_ = now;
    overdue_at_ = now + timeout(slack);
  }
  ++present_.sent;
  ++present_.lost;
  distrust_ = std::max(distrust_ - 1, 0);
  used_at_[address_] = now;
  return {address_, trial ? *trial : ports.next_for_retry()};
}

ProbedRouter::Reply ProbedRouter::take_reply(Time now, uint8_t address, std::optional<MacAddress> from) {
  if (address != address_ && address != previous_address_) {
    // The replies to a probe and its retries are late together. To repeat a wrong guess gains nothing.
    if (now > used_at_[address] + kOvertakenFor && std::exchange(wrong_guess_, address) != address)
      distrust_ = std::min(distrust_ + kDistrustPerGuess, 2 * kDistrustPerGuess);
    return {};
  }
  node::ProbeCount& count = address == address_ ? present_ : previous_;
  if (distrust_ > kDistrustPerGuess || count.lost == 0) return {};
  --count.lost;
  if (address != address_ || overdue_at_ == kNever) return {.was_awaited = true};

  // What it missed before it was first heard is no loss.
  if (!has_answered()) present_ = {};
  const bool has_missed = has_answered() && (misses_ > 0 || previous_.lost > 0);
  answers_since_miss_ = has_missed ? 0 : answers_since_miss_ + 1;
  *std::shift_left(round_trips_ms_.begin(), round_trips_ms_.end(), 1) =
      static_cast<uint16_t>(std::min(now - asked_at_, kLongestRoundTrip) / 1ms);
  misses_ = 0;
  if (from) mac_ = from;
  overdue_at_ = kNever;
  proven_at_ = asked_at_;
  return {
      .was_awaited = true, .settled = std::exchange(previous_, {}), .settled_port = previous_port_on_trial_};
}

}  // namespace perch::io

#include "io/underlay/probed_router.h"

namespace perch::io {
namespace {

constexpr Duration kOvertakenFor = 60ms;  // too short for every address to have been used
constexpr int kDistrustPerGuess = 50;     // the first is forgiven
constexpr int kMostCounted = 1000;
constexpr Duration kLongestRoundTrip = 1s;

}  // namespace

uint8_t ProbedRouter::note_probe(Time now, Random& random) {
  if (unanswered_ == 0) {
    previous_address_ = address_;
    previously_asked_at_ = std::exchange(asked_at_, now);
    address_ = static_cast<uint8_t>((address_ + 1 + random.below(kProbeAddresses - 1)) % kProbeAddresses);
    previous_ = std::exchange(present_, {});
    // Probes that it missed before it was first heard, or while it was not asked, are no loss.
    if (!std::exchange(is_counted_, true)) previous_ = {};
  }
  unanswered_ = std::min(unanswered_ + 1, kMostCounted);
  present_.lost = std::min(present_.lost + 1, kMostCounted);
  distrust_ = std::max(distrust_ - 1, 0);
  used_at_[address_] = now;
  if (!answered_at_) is_counted_ = false;
  return address_;
}

std::optional<ProbedRouter::Tally> ProbedRouter::take_reply(Time now, uint8_t address) {
  if (address != address_ && address != previous_address_) {
    // The replies to a probe and its retries are late together. To repeat a wrong guess gains nothing.
    if (now > used_at_[address] + kOvertakenFor && std::exchange(wrong_guess_, address) != address)
      distrust_ = std::min(distrust_ + kDistrustPerGuess, 2 * kDistrustPerGuess);
    return std::nullopt;
  }
  if (distrust_ > kDistrustPerGuess) return std::nullopt;
  if (Tally& tally = address == address_ ? present_ : previous_; tally.lost > 0) {
    --tally.lost;
    ++tally.answered;
  }
  if (address != address_ || unanswered_ == 0) return std::nullopt;
  unanswered_ = 0;
  const bool has_gap = !answered_at_ || now - *answered_at_ > kLongestGap;
  if (has_gap || previous_.lost > 0) unbroken_since_ = now;
  if (unbroken_since_ == now || loss.grade() != node::Grade::clean) sound_since_ = now;
  if (previous_.lost > 0) lost_at_ = previously_asked_at_;
  for (int lost = 0; lost < std::min<double>(previous_.lost, node::LossMeter::kMostPerSample); ++lost)
    note_loss();
  round_trips_ms_[answers_++ % round_trips_ms_.size()] =
      static_cast<uint16_t>(std::min(now - asked_at_, kLongestRoundTrip) / 1ms);
  if (previous_.lost == 0 && loss.grade() != node::Grade::lossy) heavy_since_ = {};
  if (loss.grade() != node::Grade::lossy) lost_while_lossy_at_ = {};
  answered_at_ = now;
  proven_at_ = asked_at_;
  return std::exchange(previous_, {});
}

std::optional<Duration> ProbedRouter::round_trip() const {
  if (answers_ < 2) return std::nullopt;
  return std::ranges::min(std::span(round_trips_ms_).first(std::min(answers_, round_trips_ms_.size()))) * 1ms;
}

void ProbedRouter::note_loss() {
  *std::shift_left(lost_while_lossy_at_.begin(), lost_while_lossy_at_.end(), 1) = previously_asked_at_;
  *std::shift_left(latest_losses_.begin(), latest_losses_.end(), 1) = {previously_asked_at_, answers_};
  const Loss& first = latest_losses_.front();
  if (answers_ - first.answers_before <= latest_losses_.size()) heavy_since_ = first.at;
}

}  // namespace perch::io

#include "io/switch_path.h"

#include "base/check.h"

namespace perch::io {
namespace {

// Paths share their deadlines, so that a node with many switches wakes no more often than a node with one.
Time next_multiple(Time now, Duration interval) { return now + interval - now.time_since_epoch() % interval; }

}  // namespace

void SwitchPath::set_targets(std::vector<ProbeTarget> targets) {
  PERCH_CHECK(!targets.empty());
  if (targets == targets_) return;
  targets_ = std::move(targets);
  has_answered_.assign(targets_.size(), false);
}

bool SwitchPath::take_reply(Time now, const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || ethernet->destination != mac_) return false;
  const std::optional<IpAddress> router = sender_of_reply(*ethernet);
  for (size_t i = 0; i < targets_.size(); ++i) {
    if (targets_[i].vni != frame.port.vni || targets_[i].router != router) continue;
    has_answered_[i] = true;
    on_answered(now);
  }
  return true;
}

void SwitchPath::on_answered(Time now) {
  has_ever_answered_ = true;
  awaits_reply_ = false;
  retries_ = 0;
  probe_at_ = next_multiple(now, kInterval);
  if (state_ == PathState::down) {
    state_ = PathState::recovering;
    hold_down_until_ = now + kHoldDown;
  } else if (state_ == PathState::unknown || now >= hold_down_until_) {
    state_ = PathState::up;
  }
}

void SwitchPath::poll(Time now, wire::Batcher& out) {
  if (now < probe_at_) return;
  if (awaits_reply_) {
    count_retry();
    probe_all(out);
  } else {
    probe_one(out);
  }
  awaits_reply_ = true;
  probe_at_ = now + (state_ == PathState::down ? kIntervalWhenDown : kRetryInterval);
}

void SwitchPath::count_retry() {
  if (state_ == PathState::down) return;
  ++retries_;
  if (retries_ == kRetriesUntilUnknown && state_ == PathState::up) state_ = PathState::unknown;
  if (retries_ == kRetriesUntilDown) state_ = PathState::down;
}

// Probes the next router that answered its latest probe.
void SwitchPath::probe_one(wire::Batcher& out) {
  for (size_t tried = 0; tried < targets_.size(); ++tried) {
    turn_ = (turn_ + 1) % targets_.size();
    if (has_answered_[turn_]) return probe(turn_, out);
  }
  probe_all(out);
}

void SwitchPath::probe_all(wire::Batcher& out) {
  for (size_t i = 0; i < targets_.size(); ++i) probe(i, out);
}

void SwitchPath::probe(size_t target, wire::Batcher& out) {
  has_answered_[target] = false;
  add_probe(out, targets_[target], mac_);
}

}  // namespace perch::io

#include "lab/check/gate_watch.h"

#include <utility>

namespace perch::lab {
namespace {

constexpr Duration kGrace = 1s;

}  // namespace

void GateWatch::on_announcement(Time now, Endpoint from) {
  if (from == gate_.node) return;
  replaced_ = std::exchange(gate_, {from, now});
  visitor_.reset();
  grace_ends_ = now + kGrace;
}

uint32_t GateWatch::on_contested_frame(Time now, Endpoint from) {
  if (gate_.node == Endpoint{}) {
    gate_ = {from, now};
    return 0;
  }
  if (from == gate_.node) {
    const bool was_away = now - std::exchange(gate_.heard, now) > kGrace;
    if (!was_away && now - visitor_->since <= kGrace) return 0;
    const uint32_t frames = std::exchange(visitor_, std::nullopt)->frames;
    return was_away ? 0 : frames;
  }
  if (from == replaced_.node && now - replaced_.heard < kGrace) {
    replaced_.heard = now;
    return now > grace_ends_ ? 1 : 0;
  }
  if (now <= grace_ends_) return 0;
  if (!visitor_ || visitor_->node != from) visitor_ = Visitor{from, now};
  ++visitor_->frames;
  if (now - visitor_->since > kGrace) {
    replaced_ = std::exchange(gate_, {from, now});
    visitor_.reset();
  }
  return 0;
}

}  // namespace perch::lab

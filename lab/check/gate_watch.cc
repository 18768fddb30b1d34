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

GateWatch::Late GateWatch::on_contested_frame(Time now, Endpoint from) {
  if (gate_.node == Endpoint{}) {
    gate_ = {from, now};
    return {};
  }
  if (from == gate_.node) {
    const bool was_away = now - std::exchange(gate_.heard, now) > kGrace;
    if (!was_away && now - visitor_->spoke.first <= kGrace) return {};
    const Late spoke = std::exchange(visitor_, std::nullopt)->spoke;
    return was_away ? Late{} : spoke;
  }
  if (from == replaced_.node && now - replaced_.heard < kGrace) {
    replaced_.heard = now;
    return now > grace_ends_ ? Late{1, now, now} : Late{};
  }
  if (now <= grace_ends_) return {};
  if (!visitor_ || visitor_->node != from) visitor_ = Visitor{from, {.first = now}};
  ++visitor_->spoke.frames;
  visitor_->spoke.last = now;
  if (now - visitor_->spoke.first > kGrace) {
    replaced_ = std::exchange(gate_, {from, now});
    visitor_.reset();
  }
  return {};
}

}  // namespace perch::lab

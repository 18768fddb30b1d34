#include "io/underlay/source_ports.h"

#include <numeric>
#include <vector>

namespace perch::io {

uint8_t SourcePorts::next_for_trial() {
  for (size_t port = 0; port < kSourcePorts; ++port) {
    if (trials_owed_[port] == 0) continue;
    --trials_owed_[port];
    return static_cast<uint8_t>(port);
  }
  return last_trial_ = port_after(last_trial_);
}

// Never the socket's own port. A path that only this one passes is down.
uint8_t SourcePorts::next_for_retry() { return Datagram::flow_port_for(last_retry_ += kPortStride); }

void SourcePorts::note_trial(uint8_t port, Time sent_at, bool was_lost) {
  if (was_lost) lost_at_[port] = std::max(lost_at_[port], sent_at);
  if (!was_lost) {
    if (sent_at < lost_at_[port]) return;
    losses_[port] = trials_owed_[port] = 0;
    dead_ &= ~(1U << port);
  } else if (losses_[port] < kLossesUntilDead) {
    if (++losses_[port] == 1) trials_owed_[port] = kLossesUntilDead - 1;
    if (losses_[port] == kLossesUntilDead) dead_ |= 1U << port;
  }
}

Detours SourcePorts::detours() const {
  Detours detours{};
  std::iota(detours.begin(), detours.end(), 0);
  const auto is_dead = [this](uint8_t port) { return (dead_ >> port & 1) != 0; };
  std::vector<uint8_t> live(detours.begin() + 1, detours.end());
  std::erase_if(live, is_dead);
  for (uint8_t& port : detours) {
    if (is_dead(port) && !live.empty()) port = live[port % live.size()];
  }
  return detours;
}

}  // namespace perch::io

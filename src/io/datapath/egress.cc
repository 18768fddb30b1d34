#include "io/datapath/egress.h"

#include "ownership/timing.h"

namespace perch::io {

Egress::Egress(runtime::Network& network, size_t bundle_bytes, const wire::SwitchMtus& mtus, Drops& drops)
    : network_(network),
      mtus_(mtus),
      drops_(drops),
      batch_(bundle_bytes, [this](std::span<const Datagram> datagrams) { send(datagrams); }) {}

void Egress::send(std::span<const Datagram> datagrams) {
  // A full batch leaves early, and the rest of the bundle at hand begins the next.
  const Time checked_at = std::exchange(first_check_, last_check_);
  if (network_.now() - ownership::kExpiry > checked_at) return drops_.count(Drop::expired, datagrams.size());
  network_.send(runtime::Socket::outside, datagrams);
}

}  // namespace perch::io

#include "io/datapath/egress.h"

#include "base/random.h"
#include "ownership/timing.h"
#include "wire/bfd.h"

namespace perch::io {
namespace {

constexpr Duration kSegmentsKeepPortFor = 200ms;  // no longer than TCP waits to send one again

// Behind one reading of the clock, and so all that a node which was paused just then sends too late.
constexpr size_t kMostLateDatagrams = 64;

// In any other state a packet must not be overtaken by the next.
bool is_bfd_that_is_up(const wire::IpPacket& packet) {
  return std::ranges::any_of(std::array{wire::kBfdPort, wire::kMultihopBfdPort}, [&](uint16_t port) {
    const auto bfd = wire::parse_bfd(packet, port);
    return bfd && bfd->state == wire::BfdState::up;
  });
}

}  // namespace

Egress::Egress(runtime::Network& network, size_t bundle_bytes, const wire::SwitchMtus& mtus, Drops& drops)
    : network_(network),
      mtus_(mtus),
      drops_(drops),
      batch_(bundle_bytes, [this](std::span<const Datagram> datagrams) { send(datagrams); }) {}

// A session cannot wait for the probes to find a dead port or a lossy path. So its packets keep changing
// their port, and BFD's are sent twice from the first sign of loss.
void Egress::finish_control_frame(Endpoint to, CircuitKey circuit, uint8_t traffic_class, MutableBytes room) {
  const auto ethernet = wire::parse_ethernet(room.subspan(tag_bytes_of(circuit)));
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  const bool is_bfd = packet && is_bfd_that_is_up(*packet);
  const Duration clock = last_check_.time_since_epoch();
  if (is_bfd) set_flow(flow_ + mix(clock.count()));
  if (packet && packet->protocol == wire::Protocol::tcp) set_flow(flow_ + mix(clock / kSegmentsKeepPortFor));
  wire::insert_tags(room, circuit, traffic_class);
  if (!is_bfd || advice_ == nullptr || !advice_->in_doubt.contains(to.address)) return;
  const Buffer frame = copy_of(room);  // a full batch leaves as the next is added
  std::ranges::copy(frame, wire::add_plain_frame(batch_, to, circuit, frame.size(), traffic_class).begin());
  set_flow(flow_ + Datagram::kFlowPorts / 2 - 1);
}

void Egress::send(std::span<const Datagram> datagrams) {
  // A full batch leaves early, and the rest of the bundle at hand begins the next.
  const Time checked_at = std::exchange(first_check_, last_check_);
  if (advice_ != nullptr && !advice_->detours.empty()) [[unlikely]] {
    diverted_.assign(datagrams.begin(), datagrams.end());
    for (Datagram& datagram : diverted_) {
      if (const auto found = advice_->detours.find(datagram.peer.address); found != advice_->detours.end())
        datagram.flow_port = found->second[datagram.flow_port];
    }
    datagrams = diverted_;
  }
  while (!datagrams.empty()) {
    if (network_.now() - ownership::kExpiry > checked_at)
      return drops_.count(Drop::expired, datagrams.size());
    const size_t count = std::min(datagrams.size(), kMostLateDatagrams);
    network_.send(runtime::Socket::outside, datagrams.first(count));
    datagrams = datagrams.subspan(count);
  }
}

}  // namespace perch::io

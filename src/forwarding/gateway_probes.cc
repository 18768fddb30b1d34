#include "forwarding/gateway_probes.h"

#include "forwarding/pe_watch.h"
#include "tcp/segment.h"

namespace perch::forwarding {
namespace {

constexpr uint8_t kProbesUntilBlocked = 4;  // the last has had no time to return

// As a rule the gate is the first to notice, so a sandbox need not ask often.
constexpr int kIntervalsWhileAlike = 3;

// With one, there is nothing to choose.
std::span<const Ipv4Address> gateways_to_probe(const Interfaces& interfaces) {
  const std::vector<Ipv4Address>& gateways = interfaces.config().outline().site.core.gateways;
  return std::span(gateways).first(gateways.size() > 1 ? gateways.size() : 0);
}

// It has the form of a PE's reply, which the backbone must pass and which draws no answer.
void probe(Time now, Ipv4Address gateway, const Interfaces& interfaces, Neighbours& neighbours,
           wire::FrameSink& out) {
  const auto hop = neighbours.hop_to(interfaces.core(), IpAddress::from(gateway));
  if (!hop) return neighbours.resolve(now, interfaces.core(), IpAddress::from(gateway));
  std::array<uint8_t, sizeof(gateway.value)> body{};
  store_be(body.data(), gateway.value);
  const Ipv4Address own = interfaces.core_address();
  wire::add_probe_frame(out, *hop, own, own, {wire::kExtendedEchoReply.ipv4, 0, body});
}

// Its sequence number names the gateway.
void send_syn(Ipv4Address gateway, const Interfaces& interfaces, const Neighbours& neighbours,
              wire::FrameSink& out) {
  constexpr uint16_t kBgpPort = 179;
  constexpr uint8_t kHeaderWords = 5;
  const auto hop = neighbours.hop_to(interfaces.core(), IpAddress::from(gateway));
  if (!hop) return;
  const IpAddress own = IpAddress::from(interfaces.core_address());
  const MutableBytes segment = wire::add_ip_frame(
      out, *hop, {own, own, wire::Protocol::tcp, 64, wire::kNetworkControl}, 4 * kHeaderWords);
  std::ranges::fill(segment, 0);
  Writer header(segment);
  header.u16(kBgpPort);
  header.u16(kBgpPort);
  header.u32(gateway.value);
  header.u32(0);
  header.u8(kHeaderWords << 4);
  header.u8(tcp::kSyn);
  tcp::seal({own, own, kBgpPort, kBgpPort}, segment, {});
}

}  // namespace

void GatewayProbes::poll(Time now, const Interfaces& interfaces, Neighbours& neighbours, wire::FrameSink& out,
                         absl::FunctionRef<bool()> has_detour) {
  if (now < next_deadline(interfaces)) return;
  const bool sends_syns = std::ranges::count(gateways_, 0, &Gateway::unanswered) != 0 &&
                          (!blocked(&Gateway::unanswered_syns).empty() || has_detour());
  const std::vector<Gateway> before = std::exchange(gateways_, {});
  for (const Ipv4Address address : gateways_to_probe(interfaces)) {
    const auto known = std::ranges::find(before, address, &Gateway::address);
    Gateway& gateway = gateways_.emplace_back(known != before.end() ? *known : Gateway{address});
    if (gateway.unanswered < kProbesUntilBlocked) ++gateway.unanswered;
    probe(now, address, interfaces, neighbours, out);
    gateway.unanswered_syns =
        sends_syns ? std::min<uint8_t>(gateway.unanswered_syns + 1, kProbesUntilBlocked) : 0;
    if (sends_syns) send_syn(address, interfaces, neighbours, out);
  }
  probed_at_ = now;
  neighbours.set_blocked_gateways(blocked());
}

void GatewayProbes::on_returned(const wire::IcmpMessage& probe, Neighbours& neighbours) {
  const auto gateway = std::ranges::find(gateways_, Ipv4Address{Reader(probe.body).u32()}, &Gateway::address);
  if (gateway == gateways_.end()) return;
  gateway->unanswered = 0;
  neighbours.set_blocked_gateways(blocked());
}

void GatewayProbes::on_returned(const wire::IpPacket& syn) {
  Reader header(syn.payload);
  header.u32();
  const auto gateway = std::ranges::find(gateways_, Ipv4Address{header.u32()}, &Gateway::address);
  if (gateway != gateways_.end()) gateway->unanswered_syns = 0;
}

void GatewayProbes::doubt(Ipv4Address gateway, Neighbours& neighbours) {
  const auto known = std::ranges::find(gateways_, gateway, &Gateway::address);
  if (known == gateways_.end()) return;
  known->unanswered = kProbesUntilBlocked;
  probed_at_ = {};
  neighbours.set_blocked_gateways(blocked());
}

// In step with the probes of PEs, so that all share one entry in the journal.
Time GatewayProbes::next_deadline(const Interfaces& interfaces) const {
  if (!std::ranges::equal(gateways_, gateways_to_probe(interfaces), {}, &Gateway::address)) return {};
  if (gateways_.empty()) return kNever;
  if (probed_at_ == Time{}) return {};
  const auto is_retried = [](const Gateway& each) {
    return each.unanswered % kProbesUntilBlocked != 0 || each.unanswered_syns % kProbesUntilBlocked != 0;
  };
  if (std::ranges::any_of(gateways_, is_retried)) return probed_at_ + PeWatch::kRetryInterval;
  const bool are_alike = std::ranges::count(gateways_, gateways_.front().unanswered, &Gateway::unanswered) ==
                         std::ssize(gateways_);
  return probed_at_ + PeWatch::kInterval * (are_alike ? kIntervalsWhileAlike : 1) -
         probed_at_.time_since_epoch() % PeWatch::kInterval;
}

std::vector<Ipv4Address> GatewayProbes::failing() const {
  const std::vector<Ipv4Address> for_all = blocked();
  return for_all.empty() ? blocked(&Gateway::unanswered_syns) : for_all;
}

std::vector<Ipv4Address> GatewayProbes::blocked(uint8_t Gateway::*unanswered) const {
  std::vector<Ipv4Address> blocked;
  for (const Gateway& gateway : gateways_) {
    if (gateway.*unanswered >= kProbesUntilBlocked) blocked.push_back(gateway.address);
  }
  if (blocked.size() == gateways_.size()) blocked.clear();
  return blocked;
}

}  // namespace perch::forwarding

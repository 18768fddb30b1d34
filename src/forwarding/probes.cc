// Traces and pings. Both belong to the data plane, so neither is journalled.

#include "forwarding/flow.h"
#include "forwarding/passage.h"

namespace perch::forwarding {
namespace {

class Recorder final : public wire::FrameSink {
 public:
  Recorder(Trace& trace, const wire::SwitchMtus& mtus) : trace_(trace), mtus_(mtus) {}

  MutableBytes add_frame(wire::Port port, size_t size) override {
    return trace_.sent.emplace_back(port, Buffer(size)).second;
  }

  [[nodiscard]] size_t path_mtu(Ipv4Address its_switch) const override { return mtus_.toward(its_switch); }

 private:
  Trace& trace_;
  const wire::SwitchMtus& mtus_;
};

// The token of the echo request that a message answers or quotes, if it does.
std::optional<uint32_t> token_in(Family family, const wire::IcmpMessage& message) {
  if (message.kind == wire::kEchoReply.in(family)) return message.parameter;
  if (!wire::is_icmp_error(family, message.kind.type)) return std::nullopt;
  Reader quoted(message.body);
  quoted.skip(wire::ip_header_bytes(family));
  const wire::IcmpKind kind{quoted.u8(), quoted.u8()};
  quoted.skip(2);
  const uint32_t token = quoted.u32();
  return quoted.ok() && kind == wire::kEchoRequest.in(family) ? std::optional(token) : std::nullopt;
}

}  // namespace

// The packet is given to a twin, whose meters are thrown away.
Trace Forwarder::trace(Time now, const wire::Frame& frame, const wire::SwitchMtus& mtus) const {
  Forwarder twin(links_, table_);
  twin.meters_ = meters_;
  twin.share_gate_routes_of(*this);
  Trace trace;
  Recorder recorder(trace, mtus);
  trace.for_control =
      Passage(twin, now, frame, Passage::Mode::owner, recorder, &trace).run().kind == Referral::Kind::control;
  return trace;
}

void Passage::trace_exit(const Exit& exit) const {
  if (exit.next_hop != nullptr) trace_->next_hop = *exit.next_hop;
  if (exit.interface == nullptr) return;
  trace_->exit = exit.interface->vni;
  trace_->neighbour = exit.neighbour;
  trace_->mtu = exit.mtu();
}

Result<Referral> Forwarder::send_echo(Time now, const Echo& echo, wire::FrameSink& out) {
  const wire::Frame none;
  return Passage(*this, now, none, Passage::Mode::owner, out).originate(echo);
}

std::optional<EchoAnswer> Forwarder::answer_to(uint32_t token) const {
  const auto found = std::ranges::find(echoes_, token, &Awaited::token);
  return found == echoes_.end() ? std::nullopt : found->answer;
}

void Forwarder::forget_echo(uint32_t token) {
  std::erase_if(echoes_, [token](const Awaited& each) { return each.token == token; });
  echoes_.shrink_to_fit();
}

Result<Referral> Passage::originate(const Echo& echo) {
  if (interfaces_.is_local(echo.to)) return fail("{} is the sandbox's own address", echo.to);
  if (is_martian(echo.to)) return fail("{} is not an address that is routed", echo.to);
  if (echo.source && (echo.source->family != echo.to.family || !interfaces_.is_local(*echo.source))) {
    return fail("source: {} is not an address of the sandbox in the family of {}", *echo.source, echo.to);
  }
  const Family family = echo.to.family;
  auto any_source = echo.source ? echo.source : interfaces_.any_routable_address_like(echo.to);
  if (!any_source) any_source = interfaces_.any_address_like(echo.to);
  if (!any_source) return fail("the sandbox has no address in the family of {}", echo.to);
  wire::IpHeader header{*any_source, echo.to, wire::icmp_protocol(family), echo.ttl};
  Exit exit;
  if (const Outcome drop = route({header}, exit))
    return fail("cannot send to {}: {}", echo.to, to_string(*drop));
  if (!echo.source && !exit.interface->core) {
    // No router forwards a packet from a link-local address.
    const auto near = exit.interface->address_toward(exit.neighbour);
    if (near && (!near->is_link_local() || exit.neighbour == echo.to)) header.source = *near;
  }

  const Buffer data(echo.data_bytes);
  const wire::IcmpMessage message{wire::kEchoRequest.in(family), echo.token, data};
  const size_t size = wire::ip_header_bytes(family) + message.size();
  if (size > exit.mtu()) return fail("a packet of {} bytes is too big for the MTU of {}", size, exit.mtu());
  const auto hop = forwarder_.links_.neighbours().hop_to(*exit.interface, exit.neighbour);
  if (!hop) return Referral{Referral::Kind::resolve, exit.interface->vni, exit.neighbour};
  Writer room(add_packet(exit, *hop, header, size));
  wire::write_ip(room, header, message.size());
  wire::write_icmp(room.extend(message.size()), header, message);
  forwarder_.echoes_.push_back({echo.token, echo.to});
  return Referral{};
}

Passage::Outcome Passage::take_answer(const wire::IpPacket& packet, const wire::IcmpMessage& message) {
  const auto token = token_in(packet.family(), message);
  const bool is_reply = message.kind == wire::kEchoReply.in(packet.family());
  for (Forwarder::Awaited& awaited : forwarder_.echoes_) {
    if (awaited.token != token || awaited.answer || (is_reply && packet.source != awaited.to)) continue;
    awaited.answer = {now_, packet.source, packet.ttl, message.kind, message.parameter};
    return std::nullopt;
  }
  return Drop::unsupported;
}

}  // namespace perch::forwarding

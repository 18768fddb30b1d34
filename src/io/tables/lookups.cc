#include "io/tables/lookups.h"

#include "io/tables/table_message.h"
#include "wire/ip_frame.h"
#include "wire/mpls.h"

namespace perch::io {
namespace {

void send_all(Time now, node::Fabric& fabric, const Customer& customer, const fib::LookupRequest& packet,
              Ipv4Address sender) {
  const ReceivedTable::Stream& stream = *customer.table.stream;
  const auto send = [&](const IpAddress& address, Ipv4Address from) {
    send_table_message(fabric, stream.owner, customer.id, stream.epoch,
                       {stream.number, customer.vrf->look_up(now, address, from)});
  };
  send(packet.source, {});
  if (sender != Ipv4Address{}) send(packet.destination, sender);
  send(packet.destination, {});
}

}  // namespace

void send_lookups(Time now, node::Fabric& fabric, const Customer& customer, const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  auto packet = ethernet ? wire::parse_ip_or_labelled(*ethernet) : std::nullopt;
  Ipv4Address sender;
  if (packet && ethernet->type == wire::EtherType::mpls) {
    sender = customer.vrf->asbr_with(ethernet->source);
  } else if (packet && frame.port.vni == customer.attachment.core().vni) {
    sender = packet->source.v4();
    const auto udp = wire::parse_udp(packet->payload);
    const auto mpls = udp ? wire::parse_mpls(udp->payload) : std::nullopt;
    packet = mpls ? wire::parse_ip(mpls->payload) : std::nullopt;
  }
  if (packet) send_all(now, fabric, customer, {packet->source, packet->destination}, sender);
}

void send_lookups(Time now, node::Fabric& fabric, const Customer& customer,
                  const fib::LookupRequest& request) {
  const std::vector<fib::NextHop> back = customer.vrf->look_up(now, request.source).next_hops;
  const bool is_from_backbone = !back.empty() && back.front().kind == fib::NextHop::Kind::backbone;
  send_all(now, fabric, customer, request, is_from_backbone ? back.front().address.v4() : Ipv4Address{});
}

}  // namespace perch::io

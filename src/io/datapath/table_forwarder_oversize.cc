// While a gate hears no host of a customer's, it deals with the packets that exceed an MTU itself.

#include "fib/oversize.h"
#include "io/datapath/neighbour_proxy.h"
#include "io/datapath/table_forwarder.h"
#include "io/tables/orphaned_table.h"
#include "wire/frame_queue.h"
#include "wire/ip_frame.h"
#include "wire/oversize.h"

namespace perch::io {
namespace {

// Path MTU discovery does not care who has answered.
IpAddress error_source(const Circuit& circuit, const wire::IpPacket& packet) {
  for (const IpAddress& own : circuit.addresses) {
    if (!circuit.is_core && own.family == packet.family() && !own.is_link_local()) return own;
  }
  return packet.destination;
}

}  // namespace

// The packet has passed the filters, and paid the policers or the rate of errors. False if it must be punted.
bool TableForwarder::take_oversize(Time now, Customer& customer, const wire::Frame& frame,
                                   const fib::Packet& punted) {
  if (!customer.gate.all_hosts_are(ownership::Liveness::silent)) return false;
  fib::Packet way = punted;
  const std::optional<uint32_t> mtu = fib::find_way(memory_, way);
  auto packet = wire::parse_ip(frame.bytes.subspan(punted.packet_at, punted.packet_bytes));
  if (!mtu || !packet) return false;
  if (punted.may_fragment == 0) refuse(now, customer, frame, punted, *packet, *mtu);
  if (!wire::may_fragment(*packet, *mtu)) {
    fib::count_too_big(memory_, punted);
    ++customer.decided_in_user_space;
    return true;
  }
  const auto exit = customer.attachment.index_of(Vni{way.out_vni});
  if (way.neighbour_mac == 0 || !exit) {
    if (may_amend_table(customer)) resolve(now, customer, punted);
    return false;
  }
  packet->traffic_class = punted.traffic_class;
  std::vector<Buffer> fragments;
  wire::write_fragments(*packet, *mtu,
                        [&](size_t size) -> MutableBytes { return fragments.emplace_back(size); });
  customer.count_received(frame);
  for (const Buffer& fragment : fragments) {
    customer.counters.count_sent(*exit, fib::link_header_bytes(way) + fragment.size());
    send_made(now, customer, fragment, way);
  }
  return true;
}

// Back to whoever handed us the frame. A tunnel has no way back but the table.
void TableForwarder::refuse(Time now, Customer& customer, const wire::Frame& frame, const fib::Packet& punted,
                            const wire::IpPacket& packet, size_t mtu) {
  const Circuit* circuit = customer.attachment.find_circuit(frame.port.vni);
  if (circuit == nullptr || !wire::deserves_error(packet)) return;
  const wire::IcmpMessage message = wire::error_for(packet, wire::kTooBig, mtu);
  const wire::IpHeader header{error_source(*circuit, packet), packet.source,
                              wire::icmp_protocol(packet.family()), 64, wire::kNetworkControl};
  const wire::Hop back{frame.port, customer.attachment.mac(),
                       wire::parse_ethernet(frame.bytes).value().source};
  wire::FrameQueue error;
  wire::write_icmp(wire::add_ip_frame(error, back, header, message.size()), header, message);
  error.for_each([&](const wire::Frame& made) {
    if (!circuit->is_core) return send_for_sandbox(now, egress_, customer, made);
    if (auto way = fib::find_way_back(memory_, {frame.bytes}, punted)) {
      way->ttl = header.ttl;
      send_made(now, customer, made.bytes.subspan(wire::kEthernetHeaderBytes), *way);
    }
  });
}

void TableForwarder::send_made(Time now, Customer& customer, Bytes ip, fib::Packet way) {
  way.packet_at = 0;
  way.packet_bytes = ip.size();
  way.is_fragment = 1;  // so that it leaves by the node's own port, whatever ports the first packet had
  send(now, customer, {ip}, way);
}

}  // namespace perch::io

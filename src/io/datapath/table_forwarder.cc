#include "io/datapath/table_forwarder.h"

#include <spdlog/spdlog.h>

#include "fib/rewrite.h"
#include "fib/table.h"
#include "io/datapath/neighbour_proxy.h"
#include "io/tables/orphaned_table.h"
#include "node/metrics.h"
#include "wire/ip.h"

namespace perch::io {
namespace {

// A packet that was beyond a priority class's share here must not reach the sandbox with its DSCP, or the
// sandbox's own policer would grant the share again. Such a frame is copied into `room`.
Bytes as_policed(Bytes frame, const fib::Packet& packet, Buffer& room) {
  const auto dscp_of = [](uint8_t traffic_class) { return traffic_class >> 2; };
  if (packet.packet_bytes == 0 || dscp_of(packet.traffic_class) != 0) return frame;
  const auto as_received = wire::parse_ip(frame.subspan(packet.packet_at));
  if (!as_received || dscp_of(as_received->traffic_class) == 0) return frame;
  room = copy_of(frame);
  wire::set_traffic_class(MutableBytes(room).subspan(packet.packet_at),
                          wire::with_ecn(0, wire::ecn_of(as_received->traffic_class)));
  constexpr size_t kFromUdpChecksum = 6;  // of the tunnel, which has been verified and is optional
  if (packet.is_from_backbone != 0 && packet.is_from_asbr == 0)
    store_be<uint16_t>(&room[packet.packet_at - kFromUdpChecksum], 0);
  return room;
}

void link_to_vrf(Customer& customer) {
  customer.vrf->set_dark(customer.table.dark_circuits());
  customer.attachment.link_to(*customer.vrf);
  customer.in_fib = customer.vrf->record();
}

}  // namespace

[[gnu::noinline]] void TableForwarder::run(Time now) {
  if (jobs_.empty()) return;
  egress_.note_check(now_ = now);
  fib::decide_batch(memory_, jobs_.size(), *this);
  jobs_.clear();
  for (const auto& [job, packet] : punted_) punt(now, job, packet);
  punted_.clear();
}

fib::UserFrame TableForwarder::begin(size_t index, fib::Packet& packet) {
  const Job& job = jobs_[index];
  packet.now = now_.time_since_epoch().count();
  packet.vni = raw(job.frame.port.vni);
  packet.via = job.frame.port.via.value;
  packet.frame_bytes = static_cast<uint32_t>(job.frame.bytes.size());
  packet.in = job.in;
  packet.vrf = job.customer->in_fib;
  return {job.frame.bytes};
}

void TableForwarder::end(size_t index, fib::UserFrame frame, const fib::Packet& packet, bool in_transit) {
  const Job& job = jobs_[index];
  Customer& customer = *job.customer;
  if (job.is_taken != nullptr && !(*job.is_taken = in_transit)) return;
  if (packet.verdict == fib::Verdict::punt) [[unlikely]] {
    if (job.is_taken != nullptr) ++customer.packets;
    return void(punted_.emplace_back(job, packet));
  }
  if (job.is_taken == nullptr) ++customer.decided_in_user_space;
  if (packet.verdict == fib::Verdict::send) send(now_, customer, frame, packet);
  if (packet.has_sender_moved != 0) [[unlikely]]
    listener_.on_sender_moved(now_, customer, job.frame);
}

void TableForwarder::punt(Time now, const Job& job, const fib::Packet& packet) {
  Customer& customer = *job.customer;
  if (packet.drop == fib::Drop::unresolved && may_amend_table(customer)) resolve(now, customer, packet);
  if (packet.drop == fib::Drop::too_big && take_oversize(now, customer, job.frame, packet)) return;
  Buffer remarked;
  listener_.on_punted(now, customer, {job.frame.port, as_policed(job.frame.bytes, packet, remarked)});
}

[[gnu::flatten]] void TableForwarder::send(Time now, Customer& customer, fib::UserFrame frame,
                                           const fib::Packet& packet) {
  const Endpoint to{{packet.switch_address}, packet.switch_port};
  const Vni vni{packet.out_vni};
  const auto framing = packet.is_bundled != 0 ? config::Framing::bundled : config::Framing::plain;
  const auto write = [&](MutableBytes room) {
    fib::write_sent_frame(frame, packet, room);
    if (customer.capture) [[unlikely]]
      customer.capture->add(now, Capture::Direction::out, {{vni, to.address}, room});
  };
  egress_.add_frame(framing, to, vni, fib::sent_frame_bytes(packet), fib::outer_traffic_class(packet), write);
  if (framing == config::Framing::plain && packet.is_fragment == 0)
    egress_.set_flow(fib::outer_flow_hash(packet));
}

// On the core, every customer without a host would ask the same routers.
[[gnu::noinline]] void TableForwarder::resolve(Time now, Customer& customer, const fib::Packet& packet) {
  const fib::NextHop hop = fib::to_next_hop(memory_, packet.hop);
  const Circuit* circuit = customer.attachment.find_circuit(hop.circuit);
  if (hop.kind == fib::NextHop::Kind::backbone || circuit == nullptr) return;
  const Family family = packet.is_ipv6 != 0 ? Family::ipv6 : Family::ipv4;
  const bool is_connected = hop.kind == fib::NextHop::Kind::connected;
  ask_for_neighbour(now, egress_, customer, *circuit,
                    is_connected ? fib::to_address(family, packet.destination) : hop.address);
}

void configure_vrf(fib::Fib& fib, Customer& customer, const config::Router& config) {
  customer.table.configure(config);
  if (customer.vrf) customer.vrf->set_dark(customer.table.dark_circuits());
  if (!customer.vrf) {
    customer.vrf = fib::Vrf::create(fib, config);
  } else if (!customer.vrf->configure(config)) {
    customer.vrf->clear();
    collect_counts(customer);
    customer.remove_vrf();
  }
  customer.table.refused.reset();
  if (customer.vrf) {
    link_to_vrf(customer);
  } else {
    spdlog::warn("event=fib_full customer={} used_bytes={}", raw(customer.id), fib.used_bytes());
    customer.table.refused = std::make_unique<ReceivedTable::Refused>(
        ReceivedTable::Refused{config, fib.capacity_bytes() - fib.used_bytes()});
  }
}

bool retry_vrf(fib::Fib& fib, Customer& customer) {
  std::unique_ptr<ReceivedTable::Refused>& refused = customer.table.refused;
  const size_t free_bytes = fib.capacity_bytes() - fib.used_bytes();
  if (!refused || free_bytes <= refused->free_bytes) return false;
  refused->free_bytes = free_bytes;
  customer.vrf = fib::Vrf::create(fib, refused->config);
  if (!customer.vrf) return false;
  refused.reset();
  link_to_vrf(customer);
  customer.lease->follow_vrf(customer.gate);
  return true;
}

void collect_counts(Customer& customer) {
  if (!customer.vrf) return;
  customer.vrf->take_counts([&customer](const fib::Counts& counts) {
    customer.counters.add(customer.attachment.index_of(counts.circuit), counts);
    customer.packets += counts.traffic.received_packets;
  });
  customer.packets -= std::exchange(customer.decided_in_user_space, 0);
}

std::map<std::string_view, uint64_t> drops_by_reason(const fib::Fib& fib, const Drops& drops) {
  std::map<std::string_view, uint64_t> by_reason;
  for (size_t i = 0; i < kDropNames.size(); ++i) by_reason[kDropNames[i]] += drops.counts()[i];
  for (size_t i = 0; i < fib::kDropSlots; ++i) by_reason[fib::kDropNames[i]] += fib.totals().drops[i];
  by_reason[kDropNames[raw(Drop::overload)]] += fib.shed_packets();
  by_reason.erase("");
  return by_reason;
}

void measure_tables(const fib::Fib& fib, const Drops& drops, Metrics& metrics) {
  metrics.add({"fib_bytes", "Of the forwarding tables at this I/O node."},
              fib.used_bytes() + fib.overflow().used());
  metrics.add({"fib_overflow_bytes", "Of the tables that did not fit in the kernel."}, fib.overflow().used());
  metrics.add(node::kPacketsForwarded, fib.totals().traffic.sent_packets);
  for (const auto& [reason, count] : drops_by_reason(fib, drops))
    metrics.add(node::kPacketsDropped, count, "reason", reason);
}

}  // namespace perch::io

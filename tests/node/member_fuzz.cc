// Plays a script of bundles, frames and stream messages at a host and an I/O node that share a customer. The
// script can name both nodes' incarnations, so it reaches the signals, the journal and the copy protocol.

#include <spdlog/spdlog.h>

#include "base/archive.h"
#include "config/site.h"
#include "host/host.h"
#include "io/io_node.h"
#include "proto/control.pb.h"
#include "wire/fabric.h"
#include "wiretap.h"

namespace perch::node {
namespace {

const ownership::Process kGate{"io", Incarnation{1}, {{1}, 7400}};
const ownership::Process kHost{"host", Incarnation{2}, {{2}, 7400}};
const ownership::Process kOther{"other", Incarnation{3}, {{3}, 7400}};
constexpr runtime::StreamId kLeader{1};

void assign(runtime::Node& node, bool host_owns) {
  config::Router router{CustomerId{1}, Revision{1}, {.asn = 64500}};
  router.site.core = {Vni{1}, {{{9}, 4789}}, {}, *Prefix::parse("10.0.0.0/16")};
  router.customer.identity = {Ipv4Address{0x0a000101}, MacAddress{{2}}, config::RouteDistinguisher{1},
                              config::Label{16}};
  router.customer.circuits.push_back({"one", Vni{2}, {{{9}, 4789}}, {}, {*Prefix::parse("192.0.2.1/30")}});

  node.poll();
  proto::FromController order;
  order.mutable_lead();
  node.on_message(kLeader, bytes_of(order.SerializeAsString()));
  order.mutable_assign()->set_customer(1);
  order.mutable_assign()->set_config_format(raw(kFormats.newest));
  order.mutable_assign()->set_config(std::string(text_of(save(router))));
  ownership::to_proto({{Epoch{2}, kGate, host_owns ? kHost : kOther, host_owns ? kOther : kHost}},
                      *order.mutable_assign()->mutable_term());
  node.on_message(kLeader, bytes_of(order.SerializeAsString()));
}

Buffer bundle(const ownership::Process& to, Incarnation from, Time now, Bytes records) {
  Buffer bytes(wire::FabricHeader::kBytes);
  Writer out(bytes);
  wire::write(out, {wire::BundleKind::watching, from, to.incarnation, now, now});
  append(bytes, records);
  return bytes;
}

void play(Reader script) {
  Wiretap gate_network;
  Wiretap host_network;
  const auto gate = io::make_io_node({.self = kGate, .controllers = {{}}}, gate_network);
  const auto host = host::make_host({.self = kHost, .controllers = {{}}}, host_network);
  const bool host_owns = script.u8() % 2 == 0;
  assign(*gate, host_owns);
  assign(*host, host_owns);

  const auto deliver = [](runtime::Node& node, Endpoint from, Bytes bytes, runtime::Socket socket = {}) {
    const Datagram datagram{from, bytes};
    node.on_datagrams(socket, {&datagram, 1});
  };
  const auto exchange = [&](runtime::Node& from, Wiretap& network, runtime::Node& to, Endpoint address) {
    network.time += 4ms;
    from.poll();
    for (const auto& sent : std::exchange(network.sent, {})) {
      if (sent.to == address) deliver(to, {}, sent.bytes);
    }
  };
  for (int step = 0; step < 64 && script.ok(); ++step) {
    const uint8_t kind = script.u8();
    const Bytes bytes = script.take(script.u8());
    const Incarnation from{1u + kind / 8 % 3};
    if (kind % 8 == 0) deliver(*gate, {}, bytes);
    if (kind % 8 == 1) deliver(*gate, {{9}, 1}, bytes, runtime::Socket::outside);
    if (kind % 8 == 2) deliver(*gate, {}, bundle(kGate, from, gate_network.time, bytes));
    if (kind % 8 == 3) deliver(*host, {}, bundle(kHost, from, host_network.time, bytes));
    if (kind % 8 == 4) host->on_message(runtime::StreamId{2u + kind / 8}, bytes);
    exchange(*gate, gate_network, *host, kHost.endpoint);
    exchange(*host, host_network, *gate, kGate.endpoint);
  }
}

}  // namespace
}  // namespace perch::node

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  perch::node::play(perch::Reader({data, size}));
  return 0;
}

#pragma once

// A real I/O node and a real host that share one customer, with the test for their leader and their network.

#include "base/tagged_archive.h"
#include "config/site.h"
#include "host/host.h"
#include "io/io_node.h"
#include "proto/control.pb.h"
#include "wire/fabric.h"
#include "wiretap.h"

namespace perch::node {

class GateAndHost {
 public:
  static constexpr CustomerId kCustomer{1};
  static inline const ownership::Process kGate{"io", Incarnation{1}, {{1}, 7400}};
  static inline const ownership::Process kHost{"host", Incarnation{2}, {{2}, 7400}};
  static inline const ownership::Process kOther{"other", Incarnation{3}, {{3}, 7400}};

  struct End {
    void deliver(Bytes bytes, Endpoint from = {}, runtime::Socket socket = {}) const {
      const Datagram datagram{from, bytes};
      node->on_datagrams(socket, {&datagram, 1});
    }

    [[nodiscard]] Buffer bundle_from(Incarnation sender, Bytes records) const {
      Buffer bytes(wire::FabricHeader::kBytes);
      Writer out(bytes);
      wire::write(out, {wire::BundleKind::watching, sender, self.incarnation, network.time, network.time});
      append(bytes, records);
      return bytes;
    }

    ownership::Process self;
    Wiretap network;
    std::unique_ptr<runtime::Node> node;
  };

  // The other seat is kOther's, which never speaks.
  explicit GateAndHost(bool host_owns, std::function<void(config::Router&)> adjust = {})
      : adjust_(std::move(adjust)) {
    gate.node = io::make_io_node({.self = kGate, .controllers = {{}}}, gate.network);
    host.node = host::make_host({.self = kHost, .controllers = {{}}}, host.network);
    assign(host_owns);
  }

  void assign(bool host_owns) const {
    assign(*gate.node, host_owns);
    assign(*host.node, host_owns);
  }

  void run_round() {
    exchange(gate, host);
    exchange(host, gate);
  }

  End gate{kGate};
  End host{kHost};

 private:
  void assign(runtime::Node& node, bool host_owns) const {
    constexpr runtime::StreamId kLeader{1};
    config::Router router{kCustomer, Revision{1}, {.asn = 64500}};
    router.site.core = {Vni{1}, {{{9}, 4789}}, {}, *Prefix::parse("10.0.0.0/16")};
    router.customer.identity = {Ipv4Address{0x0a000101}, MacAddress{{2}}, config::RouteDistinguisher{1},
                                config::Label{16}};
    router.customer.circuits.push_back({"one", Vni{2}, {{{9}, 4789}}, {}, {*Prefix::parse("192.0.2.1/30")}});
    router.customer.neighbours.push_back({*IpAddress::parse("192.0.2.2"), 65001});
    if (adjust_) adjust_(router);

    node.poll();
    proto::FromController order;
    order.mutable_lead();
    node.on_message(kLeader, bytes_of(order.SerializeAsString()));
    order.mutable_assign()->set_customer(raw(kCustomer));
    order.mutable_assign()->set_config_format(raw(kFormats.newest));
    order.mutable_assign()->set_config(std::string(text_of(save_tagged(router))));
    ownership::to_proto({{Epoch{2}, kGate, host_owns ? kHost : kOther, host_owns ? kOther : kHost}},
                        *order.mutable_assign()->mutable_term());
    node.on_message(kLeader, bytes_of(order.SerializeAsString()));
  }

  static void exchange(End& from, const End& to) {
    from.network.time += 4ms;
    from.node->poll();
    for (const auto& sent : std::exchange(from.network.sent, {})) {
      if (sent.to == to.self.endpoint) to.deliver(sent.bytes);
    }
  }

  std::function<void(config::Router&)> adjust_;
};

}  // namespace perch::node

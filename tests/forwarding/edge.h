#pragma once

// Forwarding without BGP, in virtual time, with stations on its circuits that answer ARP and ND.
//
//   west (VNI 10)  192.0.2.1/24, 2001:db8:a::1/64      routers .2 and ::2, with 10.1/16 and 2001:db8:100::/48
//   east (VNI 20)  198.51.100.1/24, 2001:db8:b::1/64   routers .2 and ::2, with 10.2/16 and 2001:db8:200::/48
//   core (VNI 1)   100.64.0.10/16, label 100           gateways .1 and .2, reflector .3
//   a far PE       203.0.113.9, label 200              with 10.9/16 and 2001:db8:900::/48

#include <map>

#include "forwarding/forwarder.h"
#include "frames.h"

namespace perch::test {

inline constexpr Vni kCore{1};
inline constexpr Vni kWest{10};
inline constexpr Vni kEast{20};
inline constexpr MacAddress kOurMac = mac(0xee);
inline constexpr Ipv4Address kSwitch{0x7f000001};
inline constexpr Ipv4Address kOtherSwitch{0x7f000002};

config::Router edge_config();

class Edge : forwarding::LinkListener {
 public:
  explicit Edge(const config::Router& config = edge_config());

  void configure(const config::Router& config);
  void run_for(Duration duration);

  // Returns what it made the router send, but for ARP and ND that a station answered.
  std::vector<Sent> send(const Sent& frame);
  std::vector<Sent> send(Vni circuit, const Buffer& packet) {
    return send(frame_of(hop_on(circuit), packet));
  }
  static wire::Hop hop_on(Vni circuit) { return {{circuit, kSwitch}, mac(0x99), kOurMac}; }

  // One line for a frame, such as "east to 198.51.100.2: udp 10.1.0.1 > 10.2.0.1 ttl 63".
  [[nodiscard]] std::string describe(const Sent& frame) const;
  [[nodiscard]] std::string drops() const;  // such as "urpf 1"

  struct Station {
    MacAddress mac;
    Ipv4Address via = kSwitch;
    bool forwards = true;  // as a gateway
  };

  Time now{1h};
  std::map<IpAddress, Station> stations;
  std::vector<Sent> unanswered;  // sent during run_for()
  std::vector<bool> bfd_changes;
  routing::Table table;
  forwarding::Links links;
  forwarding::Forwarder forwarder;

 private:
  void on_segment(Vni circuit, const wire::IpPacket& packet) override;
  void on_resolved(Vni /*circuit*/, const IpAddress& /*neighbour*/) override {}
  void on_bfd(const routing::Adjacency& /*neighbour*/, bool up, bool /*by_packet*/) override {
    bfd_changes.push_back(up);
  }

  void receive(const Sent& frame);
  std::vector<Sent> settle();
  bool return_by_gateway(const Sent& frame);
  [[nodiscard]] std::optional<Sent> answer_of_station(const Sent& frame) const;

  Capture out_;
};

}  // namespace perch::test

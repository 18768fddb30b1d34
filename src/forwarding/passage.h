#pragma once

// One frame's way through the Forwarder: parsed once, and copied once, into the sink.
//
//   passage.cc   what kind of frame it is, and the packets that are for us
//   transit.cc   filters, lookup and transmission
//   answers.cc   ICMP
//   probes.cc    traces and pings
//   hints.cc     what EVPN routes say of neighbours
//   dhcp_relay.cc
//
// Customers are kept from the core, and from each other, by what is absent. A packet from a customer's
// circuit is looked up in that customer's table, which has no route to the core subnet, and reaches the core
// circuit only under a label from that table. A packet from the core circuit is forwarded only from a known
// PE or an admitted ASBR, under our label, and never by a route of another VPN than its sender's; see
// between_pes.h.

#include "forwarding/forwarder.h"
#include "tcp/segment.h"
#include "wire/icmp.h"
#include "wire/mld.h"

namespace perch::forwarding {

class Passage {
 public:
  enum class Mode : uint8_t {
    owner,
    second_try,  // it has waited for a neighbour, and was counted and policed when it came
  };

  Passage(Forwarder& forwarder, Time now, const wire::Frame& frame, Mode mode, wire::FrameSink& out,
          Trace* trace = nullptr)
      : forwarder_(forwarder),
        interfaces_(*forwarder.interfaces_),
        meters_(forwarder.meters_),
        now_(now),
        frame_(frame),
        mode_(mode),
        out_(out),
        trace_(trace) {}

  Referral run();

  // In place of run(), for Mode::second_try.
  void run_again(const WaitingPacket& waited) {
    waited_ = &waited;
    run();
  }

  // In place of run(): there is no frame.
  Result<Referral> originate(const Echo& echo);

 private:
  using Outcome = std::optional<Drop>;

  void enter(Stage stage) const {
    if (trace_ != nullptr) [[unlikely]]
      trace_->stages.push_back(stage);
  }
  void trace_exit(const Exit& exit) const;

  Outcome receive();
  Outcome receive_hint(const wire::EthernetFrame& ethernet);
  Outcome receive_arp(Bytes payload);
  Outcome receive_packet(const wire::EthernetFrame& ethernet, const wire::IpPacket& packet);
  Outcome receive_nd(const wire::IpPacket& packet);
  Outcome answer_mld_query(const wire::MldQuery& query);
  Outcome receive_from_core(const wire::IpPacket& packet);
  Outcome receive_from_asbr(const wire::EthernetFrame& ethernet);
  Outcome receive_labelled(Bytes labelled, uint8_t outer_class);
  Outcome deliver(const wire::IpPacket& packet);
  Outcome deliver_udp(const wire::IpPacket& packet);
  Outcome refer_to_control(const IpAddress& sender, const tcp::Segment* segment = nullptr);

  Outcome transit(const wire::IpPacket& packet);
  Outcome admit(const wire::IpPacket& packet);
  Policer::Verdict police(const Interface& circuit, Direction direction, size_t frame_bytes);
  Outcome send(const Exit& exit, const wire::Hop& hop, wire::IpPacket packet);
  [[nodiscard]] Outcome route(const wire::IpPacket& packet, Exit& exit) const;
  [[nodiscard]] std::span<const routing::NextHop> next_hops_back(const IpAddress& source) const;
  [[nodiscard]] Outcome route_back(const wire::IpHeader& header, const wire::IcmpMessage& message,
                                   Exit& exit) const;
  [[nodiscard]] Outcome route_onward(const wire::IpPacket& packet, Exit& exit) const;
  Outcome wait_for(const Exit& exit);
  bool may_answer(TokenBucket Forwarder::Guarantees::*bucket, Rate rate, TokenBucket& common);
  bool may_send_copies(TokenBucket Forwarder::Guarantees::*bucket, size_t copies);
  MutableBytes add_packet(const Exit& exit, const wire::Hop& hop, const wire::IpHeader& header, size_t size);
  void send_in_fragments(const Exit& exit, const wire::Hop& hop, const wire::IpPacket& packet);

  [[nodiscard]] bool is_for_dhcp_relay(const wire::IpPacket& packet) const;
  Outcome relay_dhcp(const wire::IpPacket& packet);
  Outcome relay_to_servers(const IpAddress& client, Bytes request);
  Outcome relay_to_client(const wire::IpHeader& header, Bytes reply);
  [[nodiscard]] bool may_come_from(const IpAddress& server) const;
  Outcome send_dhcp(const Exit& exit, const wire::Hop& hop, const wire::IpHeader& header, uint16_t port,
                    Bytes message);

  Outcome answer_echo(const wire::IpPacket& packet);
  Outcome take_answer(const wire::IpPacket& packet, const wire::IcmpMessage& message);
  Drop refuse(const wire::IpPacket& packet, Drop reason, const wire::IcmpMeaning& error, size_t mtu = 0);
  [[nodiscard]] std::optional<IpAddress> error_source(const wire::IpPacket& packet, Drop reason) const;
  Outcome answer(const wire::IpHeader& header, const wire::IcmpMessage& message);

  Forwarder& forwarder_;
  const Interfaces& interfaces_;
  Meters& meters_;
  Time now_;
  const wire::Frame& frame_;
  Mode mode_;
  wire::FrameSink& out_;
  Trace* trace_;

  const WaitingPacket* waited_ = nullptr;
  const Interface* in_ = nullptr;
  CircuitKey exit_circuit_{};  // on which Drop::policer_out is counted
  uint8_t traffic_class_ = 0;  // of the packet in transit, as the policers have left it
  Policer::Verdict admitted_as_ = Policer::Verdict::ordinary;
  std::optional<uint8_t> tunnel_class_;  // of that packet; one of our own asks for its own class
  MacAddress sender_;
  bool tunnelled_ = false;           // the packet in hand came from under our label
  bool is_tunnelled_probe_ = false;  // of another PE, and no part of the VPN
  bool is_from_internet_ = false;    // that was the label of our public prefixes
  Ipv4Address tunnel_source_;        // or the ASBR
  Referral referral_;
};

}  // namespace perch::forwarding

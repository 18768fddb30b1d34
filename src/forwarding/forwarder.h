#pragma once

// The data plane. It reads the routing table and the links, and changes neither: what needs them changed is
// referred to the caller, who journals it.

#include <bitset>

#include "base/result.h"
#include "base/shared_rate.h"
#include "forwarding/exit.h"
#include "forwarding/gate_routes.h"
#include "forwarding/links.h"
#include "forwarding/meters.h"
#include "forwarding/trace.h"
#include "forwarding/tunnel_refusals.h"
#include "forwarding/waiting_packet.h"
#include "routing/table.h"

namespace perch::forwarding {

struct Referral {
  enum class Kind : uint8_t {
    none,
    control,  // give the frame to Links::on_frame()
    moved,    // give only its Ethernet header to Links::on_frame()
    resolve,  // give `circuit` and `address` to Links::resolve()
  };

  Kind kind = Kind::none;
  Vni circuit{};
  IpAddress address;
};

class Forwarder {
 public:
  Forwarder(const Links& links, const routing::Table& table);

  // After the links have been configured.
  void configure();

  [[nodiscard]] Referral on_frame(Time now, const wire::Frame& frame, wire::FrameSink& out);

  // The gate has kept frames waiting for up to `held`, and the policers are to judge them as of their
  // arrival.
  void expect_late_frames(Time now, Duration held);

  // Gives the policers what they would have gained in that time.
  void refill_policers(Duration time);

  // After the links have changed: sends the packets that waited for a neighbour, or gives up on them.
  void release_waiting(Time now, wire::FrameSink& out);

  // Another host is the owner now.
  void forget_waiting();

  // For a handover. The packets replace any that wait here.
  [[nodiscard]] const std::vector<WaitingPacket>& waiting() const { return waiting_; }
  void set_waiting(Time now, std::vector<WaitingPacket> packets);

  // The control plane has sent a frame. One that carries much earns the peer the right to acknowledge it.
  void count_control_sent(Vni circuit, size_t size);

  // See gate_routes.h.
  void on_lookup(Time now, const fib::Lookup& lookup) {
    if (!gate_routes_) gate_routes_ = std::make_shared<GateRoutes>();
    gate_routes_->add(now, lookup);
  }
  void share_gate_routes_of(const Forwarder& other) { gate_routes_ = other.gate_routes_; }
  void forget_gate_routes() { gate_routes_.reset(); }
  [[nodiscard]] const GateRoutes::Route* gate_route(Time now, const IpAddress& address,
                                                    Ipv4Address sender = {}) const {
    return gate_routes_ ? gate_routes_->find(now, address, sender) : nullptr;
  }
  [[nodiscard]] std::span<const routing::NextHop> next_hops_to(Time now, const IpAddress& address) const {
    const GateRoutes::Route* at_gate = gate_route(now, address);
    return at_gate != nullptr ? at_gate->next_hops : table_.lookup(address);
  }

  // Nothing unless it is resolved.
  [[nodiscard]] std::optional<MacAddress> mac_on_core(Ipv4Address router) const {
    const auto hop = links_.neighbours().hop_to(interfaces_->core(), IpAddress::from(router));
    return hop ? std::optional(hop->to) : std::nullopt;
  }

  // What on_frame() would do. Changes nothing.
  [[nodiscard]] Trace trace(Time now, const wire::Frame& frame, const wire::SwitchMtus& mtus) const;

  // Sends it and listens for the answer until forget_echo(), unless it refers a next hop to be resolved
  // first.
  Result<Referral> send_echo(Time now, const Echo& echo, wire::FrameSink& out);
  [[nodiscard]] std::optional<EchoAnswer> answer_to(uint32_t token) const;
  void forget_echo(uint32_t token);

  [[nodiscard]] std::vector<Ipv4Address> refusing_pes(Time now) const {
    return refusals_.pes(now, table_.remote_pes());
  }

  [[nodiscard]] const Meters& meters() const { return meters_; }
  [[nodiscard]] bool set_meters(Meters meters);  // false unless they are for as many circuits

 private:
  friend class Passage;

  // What the last count of the waiting packets showed, so that a flood does not count them over and over.
  struct NoRoom {
    std::vector<Vni> from_circuits;
    std::vector<Vni> on_circuits;
    std::vector<IpAddress> for_neighbours;
  };

  // What a circuit is guaranteed, whatever the others send. No part of the meters: each copy starts afresh.
  struct Guarantees {
    TokenBucket resolutions;  // for the packets that it brings
    TokenBucket errors;
    TokenBucket too_big_errors;
    TokenBucket echoes;
    TokenBucket dhcp_requests;
    TokenBucket dhcp_replies;
    TokenBucket mld_reports;
    TokenBucket broadcasts;     // for the control plane
    TokenBucket announcements;  // multicast frames, each of which may show that its sender has moved
  };

  struct Awaited {
    uint32_t token;
    IpAddress to;
    std::optional<EchoAnswer> answer;
  };

  // Any frame shows which switch its sender is behind (RFC 7348, 4.1). To look takes time, so one frame of
  // each station is picked in each interval. A station that has moved counts as another, so its first frame
  // is picked.
  [[nodiscard]] size_t station_bit(wire::Port port, const MacAddress& sender) const {
    const uint64_t station =
        (uint64_t{load_be<uint32_t>(&sender.octets[2])} << 32 | port.via.value) ^ raw(port.vni) << 8;
    return mix(station + static_cast<uint64_t>(check_switches_at_.time_since_epoch().count())) %
           stations_checked_.size();
  }
  [[nodiscard]] bool is_switch_check_due(Time now, wire::Port port, const MacAddress& sender) const {
    return now >= check_switches_at_ || !stations_checked_[station_bit(port, sender)];
  }
  void end_switch_check(Time now, wire::Port port, const MacAddress& sender);
  bool shows_a_move(Time now, const wire::Frame& frame);

  bool has_room_to_wait_for(Vni from, Vni circuit, const IpAddress& neighbour);

  [[nodiscard]] Rate control_rate() const;
  [[nodiscard]] Duration longest_wait(Time now) const {
    return now < late_frames_until_ ? held_ : Duration{};
  }
  [[nodiscard]] Rate as_of_arrival(Time now, Rate rate) const {
    rate.waited = longest_wait(now);
    return rate;
  }
  SharedRate share_of(const Interface& interface, TokenBucket ControlBuckets::*bucket, Rate rate);
  SharedRate guarantee_of(const Interface& in, TokenBucket Guarantees::*bucket, Rate rate,
                          TokenBucket* common);
  // What one PE is guaranteed of the answers, though all come by the core circuit. See fib::source_bucket().
  bool take_from_share_of(Time now, Ipv4Address pe, TokenBucket Guarantees::*bucket, Rate rate);

  const Links& links_;
  const routing::Table& table_;
  std::shared_ptr<const Interfaces> interfaces_;
  std::shared_ptr<GateRoutes> gate_routes_;  // shared with the twin of a trace
  uint32_t data_pps_ = 0;
  Time late_frames_until_{};
  Duration held_{};
  Time check_switches_at_{};
  std::bitset<64> stations_checked_;  // until then; those that share a bit differ in each interval
  Meters meters_;
  std::vector<Guarantees> guarantees_;     // beside Interfaces::all(), once one is needed
  std::vector<Guarantees> pe_guarantees_;  // likewise, by fib::source_bucket()
  Guarantees shared_;  // what the circuits borrow from, where the meters have no bucket for it
  std::vector<WaitingPacket> waiting_;  // oldest first
  uint64_t neighbours_version_ = 0;     // when they were last gone through
  NoRoom no_room_;
  std::vector<Awaited> echoes_;
  TunnelRefusals refusals_;
};

}  // namespace perch::forwarding

#pragma once

// The part of forwarding that is journalled: who is on each circuit, and whether they are alive. A
// deterministic state machine, which the packet path only reads.

#include "fib/update.h"
#include "forwarding/bfd_session.h"
#include "forwarding/bfd_word.h"
#include "forwarding/detour.h"
#include "forwarding/doubted_pes.h"
#include "forwarding/gateway_probes.h"
#include "forwarding/neighbours.h"
#include "forwarding/router_advertiser.h"

namespace perch::forwarding {

// How a BFD session has come into or out of the state Up.
enum class BfdEvent : uint8_t {
  up,
  timed_out,
  timed_out_at_peer,
  down_at_peer,
  disabled_at_peer,
  disabled,
  ended_with_bgp
};

// The BGP session with a neighbour, as far as BFD cares.
struct BgpStanding {
  bool is_closing = false;  // we have ended it for good, and its connection has yet to close
  std::optional<Time> up_since;
  std::optional<Time> reset_at;
  bool was_reset_on_purpose = false;  // by a NOTIFICATION that is not about silence
  uint8_t detours = 0;                // as in tcp::Connection, while it is up
};

// What lies above, for those who only read.
class LinkView {
 public:
  virtual ~LinkView() = default;
  // Whether a BGP route has it as a third-party next hop.
  [[nodiscard]] virtual bool is_bgp_next_hop(const routing::Adjacency& /*adjacency*/) const { return false; }
  [[nodiscard]] virtual BgpStanding bgp_with(const routing::Adjacency& /*neighbour*/) const { return {}; }
  [[nodiscard]] virtual std::optional<routing::Adjacency> first_hop_to(
      const IpAddress& /*multihop_peer*/) const {
    return std::nullopt;
  }
};

class LinkListener : public LinkView {
 public:
  virtual void on_segment(Vni circuit, const wire::IpPacket& packet) = 0;
  virtual void on_answer_to_ping(Ipv4Address /*pe*/) {}
  virtual void on_resolved(Vni circuit, const IpAddress& neighbour) = 0;
  // `by_packet`: the neighbour said so, as opposed to falling silent.
  virtual void on_bfd(const routing::Adjacency& neighbour, bool up, bool by_packet) = 0;
  // For the record. It comes before on_bfd(), and also for what is no failure.
  virtual void on_bfd_event(const IpAddress& /*neighbour*/, BfdEvent /*event*/) {}
};

class Links {
 public:
  // Says nothing until restart().
  Links(std::shared_ptr<const config::Packed> config, uint64_t seed);

  void configure(Time now, std::shared_ptr<const config::Packed> config);

  void set_fib_log(routing::FibLog* log) { neighbours_.set_fib_log(log); }

  // A frame that the Forwarder has referred to the control plane, or the Ethernet header of a data frame
  // whose sender has moved.
  void on_frame(Time now, const wire::Frame& frame, wire::FrameSink& out, LinkListener& listener);

  void resolve(Time now, Vni circuit, const IpAddress& address);
  void inherit(Time now, std::span<const fib::Neighbour> neighbours);
  void poll(Time now, wire::FrameSink& out, LinkListener& listener);
  [[nodiscard]] Time next_deadline() const;
  [[nodiscard]] Time next_urgent_deadline() const;
  // Whether the frame only answers a routine request, from a neighbour that is where it was.
  [[nodiscard]] bool is_routine_reply(const wire::Frame& frame) const;

  // After poll(). As in Neighbours.
  std::optional<std::vector<routing::DeadNextHop>> take_dead_next_hops() {
    return neighbours_.take_dead_next_hops();
  }

  // Likewise, the static next hops whose BFD is down, or has not been up since an outage.
  std::optional<std::vector<routing::Adjacency>> take_bfd_down();

  // Call it after a restart() that follows an outage. A session that is new may have been down before that.
  void relearn_static_bfd(Time now);
  [[nodiscard]] bool is_relearning_static_bfd() const;
  // Whether BFD, ARP or neighbour discovery has yet to say if some static next hop works.
  [[nodiscard]] bool is_relearning_next_hops() const;

  // links_at_gate.cc
  void on_gates_word(Time now, const BfdWord& word, LinkListener& listener);
  [[nodiscard]] bool is_bfd_at_gate() const { return is_bfd_at_gate_; }
  [[nodiscard]] bool awaits_gates_sessions() const { return awaits_gates_sessions_; }
  // The sessions that are Up.
  [[nodiscard]] std::vector<fib::BfdEntry> bfd_entries(const LinkView& above) const;
  // Rises whenever those may have changed. Nothing if some follow routes, so that any input may change them.
  [[nodiscard]] std::optional<uint64_t> bfd_version() const;

  // When pes() has a deadline.
  void probe_pes(Time now, const routing::RemotePes& in_table, wire::FrameSink& out,
                 const std::optional<routing::VouchedPes>& vouched = {}) {
    pes_.poll(now, in_table, *interfaces_, neighbours_, out, vouched);
  }
  void probe_pes_soon() { pes_.poll_soon(); }
  void ping(Time now, Ipv4Address pe, wire::FrameSink& out) {
    ping_pe(now, pe, *interfaces_, neighbours_, out);
  }
  void note_own_fault(Time fault) { pes_.note_own_fault(fault); }
  [[nodiscard]] const PeWatch& pes() const { return pes_; }
  void probe_doubted_pes(Time now, std::span<const Ipv4Address> doubted, const routing::RemotePes& in_table,
                         wire::FrameSink& out) {
    doubted_pes_.poll(now, doubted, in_table, *interfaces_, neighbours_, out);
  }
  [[nodiscard]] const DoubtedPes& doubted_pes() const { return doubted_pes_; }
  void set_lost_asbrs(std::vector<Ipv4Address> asbrs) { neighbours_.set_lost_asbrs(std::move(asbrs)); }

  // As in sandbox::Sandbox. Each leaves something to send, so poll() next.
  void resume(Time now);
  void end_hold(Time now, Duration held);
  void doubt_gateway(Time now, Ipv4Address gateway);
  void restart(Time now);
  void announce(Time now);
  void shut_down(Time now);

  [[nodiscard]] const std::shared_ptr<const Interfaces>& interfaces() const { return interfaces_; }
  [[nodiscard]] const Neighbours& neighbours() const { return neighbours_; }
  [[nodiscard]] const Neighbour* find_neighbour(Vni circuit, const IpAddress& address) const;
  // An address can have a session on each of BFD's two ports. That of a BGP neighbour is on bfd_port().
  [[nodiscard]] const BfdSession* bfd(const routing::Adjacency& neighbour) const {
    return bfd(neighbour, bfd_port(neighbour));
  }
  [[nodiscard]] const BfdSession* bfd(const routing::Adjacency& neighbour, uint16_t port) const;
  // The neighbour whose BFD session the packet belongs to, if any. It may have come from another address.
  [[nodiscard]] std::optional<IpAddress> bfd_sender(const Interface& in, const wire::IpPacket& packet) const;
  [[nodiscard]] uint16_t bfd_port(const routing::Adjacency& neighbour) const;
  // For the packets of a session with that address. Nothing until the next hop is resolved.
  [[nodiscard]] std::optional<wire::Hop> hop_to_peer(const Interface& on, const IpAddress& peer,
                                                     const LinkView& listener, Detour detour = {}) const;
  [[nodiscard]] size_t ways_to_peer(const Interface& on, const IpAddress& peer) const;
  [[nodiscard]] bool relies_on_gateway(Ipv4Address gateway) const;
  [[nodiscard]] bool lacks_gateway() const;  // the core has some, and all are silent
  [[nodiscard]] std::vector<Ipv4Address> failing_gateways() const { return gateways_.failing(); }
  [[nodiscard]] bool has_bfd() const { return !bfd_.empty(); }
  [[nodiscard]] size_t memory_bytes() const;  // roughly, and in constant time

  // To load, construct it with the config that the saved one had.
  template <class Archive>
  void fields(Archive& a) {
    a(started_, neighbours_, bfd_, bfd_at_, pes_, random_, bfd_changed_, advertiser_);
    a.advisory(doubted_pes_, gateways_, is_bfd_at_gate_, awaits_gates_sessions_, least_serial_);
  }

 private:
  struct BfdPeer {
    // A new session is taken for up while it is `starting`, or a config that only adds `bfd` would withdraw
    // routes that work. After an outage it is taken for down while it is `relearning`. It is taken for up, by
    // BGP too, while the router is `restarting` it along with the BGP session.
    enum class Verdict : uint8_t { starting, up, down, relearning, restarting };
    using Key = std::pair<routing::Adjacency, bool>;

    [[nodiscard]] Key key() const { return {neighbour, is_beside_multihop}; }
    [[nodiscard]] bool is_awaited() const {
      return verdict == Verdict::restarting ||
             (is_for_routes && verdict != Verdict::up && verdict != Verdict::down);
    }

    routing::Adjacency neighbour;
    BfdSession session;
    Time starts_until{};
    Verdict verdict = Verdict::starting;
    bool is_wanted = true;
    bool is_for_bgp = false;
    bool is_for_routes = false;
    bool is_beside_multihop = false;         // over one hop, to an address that is a multihop neighbour too
    uint64_t serial = 0;                     // as in fib::BfdEntry
    std::optional<wire::Hop> adopted_hop{};  // serves until ARP and the routes have caught up

    template <class Archive>
    void fields(Archive& a) {
      a(neighbour, session, starts_until, verdict, is_wanted, is_for_bgp, is_for_routes, is_beside_multihop);
      a.advisory(serial, adopted_hop);
    }
  };

  void on_packet(Time now, const Interface& in, const wire::Hop& back, const wire::IpPacket& packet,
                 wire::FrameSink& out, LinkListener& listener);
  [[nodiscard]] bool has_detour(const LinkView& above) const;
  void on_probe_reply(Time now, const wire::IpPacket& packet, LinkListener& listener);
  void on_bfd_packet(Time now, const Interface& in, const wire::IpPacket& packet, LinkListener& listener);
  void on_bfd_packet(Time now, BfdPeer& peer, const wire::BfdPacket& packet, LinkListener& listener);
  void adopt_bfd(Time now, BfdPeer& peer, const fib::BfdEntry& entry, LinkListener& listener);
  void end_bfd(Time now, BfdPeer& peer, const fib::BfdEntry& entry, LinkListener& listener);
  void confirm_bfd_peers(Time now);
  void expire_bfd(Time now, BfdPeer& peer, Duration grace, LinkListener& listener);
  void on_resolved(Time now, const Interface& on, const std::optional<IpAddress>& neighbour,
                   LinkListener& listener);
  void report_bfd(Time now, BfdSession::Change change, BfdPeer& peer, LinkListener& listener, bool by_packet);
  void set_verdict(Time now, BfdPeer& peer, BfdPeer::Verdict verdict);
  void rekey_bfd(const Interfaces& before);
  void configure_bfd(Time now);
  void run_bfd_timers(Time now, BfdPeer& peer, LinkListener& listener);
  void poll_bfd(Time now, wire::FrameSink& out, LinkListener& listener);
  [[nodiscard]] fib::BfdEntry way_to(const BfdPeer& peer, const LinkView& above) const;
  [[nodiscard]] bool is_at_gate(const BfdPeer& peer) const {
    return is_bfd_at_gate_ && peer.session.state() == wire::BfdState::up;
  }
  [[nodiscard]] static Duration grace_of(const BfdPeer& peer);
  [[nodiscard]] uint16_t port_of(const BfdPeer& peer) const;
  [[nodiscard]] const BfdPeer* find_bfd(const BfdPeer::Key& key) const;
  [[nodiscard]] const BfdPeer* find_bfd(const routing::Adjacency& neighbour, uint16_t port) const;
  [[nodiscard]] const BfdPeer* find_bfd(const Interface& in, const wire::IpPacket& packet) const;

  std::shared_ptr<const Interfaces> interfaces_;
  bool started_ = false;
  Neighbours neighbours_;
  std::vector<BfdPeer> bfd_;  // by key()
  Time bfd_at_ = kNever;      // no later than any session's deadline
  PeWatch pes_;
  DoubtedPes doubted_pes_;
  Random random_;
  bool bfd_changed_ = false;  // since take_bfd_down()
  RouterAdvertiser advertiser_;
  GatewayProbes gateways_;
  bool is_bfd_at_gate_ = false;
  bool awaits_gates_sessions_ = false;
  uint64_t least_serial_ = 0;
  uint64_t bfd_changes_ = 0;  // not part of the state
};

}  // namespace perch::forwarding

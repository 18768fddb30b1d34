#pragma once

#include <optional>

#include "base/address.h"
#include "base/ids.h"
#include "base/random.h"

namespace perch::wire {

// The longest Ethernet frame that Perch carries: a 9,000-byte MTU with MPLS in UDP around it, and some slack.
inline constexpr size_t kMaxFrameBytes = 9216;

// No path is taken to carry less: IPv6 needs 1,280 bytes (RFC 8200, 5), also under a label.
inline constexpr size_t kLeastPathMtu = 1280 + 32;

// Where a frame came from or goes to.
struct Port {
  Vni vni{};
  Ipv4Address via;  // the switch; zero sends to every switch of the circuit

  auto operator<=>(const Port&) const = default;
};

inline uint64_t digest(Port port) { return mix(raw(port.vni)) ^ port.via.value; }

// An Ethernet frame without its checksum, and without its VLAN tags (see tagged_frame.h).
struct Frame {
  Port port;
  Bytes bytes;
};

// Counts one customer's parked frames at one gate; see io/datapath/parking.h.
enum class Ticket : uint32_t {};

// A parked frame, as its host knows it.
struct Original {
  Incarnation gate{};  // its tickets outlive epochs
  Ticket ticket{};

  bool operator==(const Original&) const = default;
};

// What a sandbox has done with a frame: it has forwarded it, or else this is its forwarding::Drop.
enum class Verdict : uint8_t { forwarded = 0xff };

// Takes frames, which are built in place: the room is filled before the next call.
class FrameSink {
 public:
  virtual ~FrameSink() = default;
  virtual MutableBytes add_frame(Port port, size_t size) = 0;

  // The largest IP packet that the underlay carries to the switch, if that is known to be a limit.
  [[nodiscard]] virtual size_t path_mtu(Ipv4Address /*its_switch*/) const { return kMaxFrameBytes; }

  // The packet of which this sink's frames come is kept for later. Returns its parked frame, if any.
  [[nodiscard]] virtual std::optional<Original> keep_original() { return std::nullopt; }

  // That packet is left with the gate, for the owner to resolve that neighbour. False if the gate does not
  // have it.
  [[nodiscard]] virtual bool defer_original(Vni /*circuit*/, const IpAddress& /*neighbour*/) { return false; }

  // Only the gate that parked a frame knows whether it has reclaimed it.
  [[nodiscard]] virtual bool takes_sequels_of(Original /*original*/) const { return true; }

  // For a frame that must not leave if the gate has since given its original to another host.
  virtual MutableBytes add_sequel(Original /*original*/, Port port, size_t size) {
    return add_frame(port, size);
  }

  // For the gate to count, after all frames that come of one that arrived on `circuit`. `original` is as for
  // add_sequel(), if the packet was kept.
  virtual void add_verdict(Vni /*circuit*/, Verdict /*verdict*/, std::optional<Original> /*original*/) {}
};

// Takes the frames that come of a packet which a host has kept.
class SequelSink final : public FrameSink {
 public:
  SequelSink(FrameSink& out, std::optional<Original> original) : out_(out), original_(original) {}

  MutableBytes add_frame(Port port, size_t size) override {
    return original_ ? out_.add_sequel(*original_, port, size) : out_.add_frame(port, size);
  }

  void add_verdict(Vni circuit, Verdict verdict, std::optional<Original> /*original*/) override {
    out_.add_verdict(circuit, verdict, original_);
  }

  [[nodiscard]] size_t path_mtu(Ipv4Address its_switch) const override { return out_.path_mtu(its_switch); }

 private:
  FrameSink& out_;
  std::optional<Original> original_;
};

}  // namespace perch::wire

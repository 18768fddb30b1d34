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

// Names a frame that a gate of release 0.2.1 keeps while it sends the head; see head.h.
enum class Ticket : uint32_t {};

// What a sandbox has done with a frame: it has forwarded it, or else this is its forwarding::Drop.
enum class Verdict : uint8_t { forwarded = 0xff };

// Takes frames, which are built in place: the room is filled before the next call.
class FrameSink {
 public:
  virtual ~FrameSink() = default;
  virtual MutableBytes add_frame(Port port, size_t size) = 0;

  // The largest IP packet that the underlay carries to the switch, if that is known to be a limit.
  [[nodiscard]] virtual size_t path_mtu(Ipv4Address /*its_switch*/) const { return kMaxFrameBytes; }

  // For the gate to count, after all frames that come of one that arrived on `circuit`.
  virtual void add_verdict(Vni /*circuit*/, Verdict /*verdict*/) {}
};

}  // namespace perch::wire

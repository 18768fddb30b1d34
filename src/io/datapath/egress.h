#pragma once

// The frames that have passed the gate's checks and wait to leave together. A node can be paused while it
// gathers them, so the clock is read once more just before they go (rule 4 of docs/ownership.md).

#include "config/circuit.h"
#include "io/datapath/drops.h"
#include "io/underlay/source_ports.h"
#include "runtime/node.h"
#include "wire/ecn.h"
#include "wire/ethernet.h"
#include "wire/switch_mtus.h"
#include "wire/tagged_frame.h"
#include "wire/vxlan.h"

namespace perch::io {

class Egress {
 public:
  Egress(runtime::Network& network, size_t bundle_bytes, const wire::SwitchMtus& mtus, Drops& drops);
  Egress(const Egress&) = delete;
  Egress& operator=(const Egress&) = delete;

  void follow(const PathAdvice& advice) { advice_ = &advice; }

  // The frames that are added from here on were found fresh at this time.
  void note_check(Time at) {
    last_check_ = at;
    first_check_ = std::min(first_check_, at);
  }

  // `write` is given the room for the frame without its tags, which is `size` bytes.
  void add_frame(config::Framing framing, Endpoint to, CircuitKey circuit, size_t size, uint8_t traffic_class,
                 auto write) {
    const size_t tag_bytes = tag_bytes_of(circuit);
    const MutableBytes room = add_room(framing, to, circuit, tag_bytes + size, traffic_class);
    write(room.subspan(tag_bytes));
    if (traffic_class >= wire::kNetworkControl && framing == config::Framing::plain) [[unlikely]]
      return finish_control_frame(to, circuit, traffic_class, room);
    wire::insert_tags(room, circuit, traffic_class);
  }

  // For the plain frame that has just been added.
  void set_flow(uint64_t hash) { batch_.set_flow(flow_ = hash); }

  void flush() {
    batch_.flush();
    first_check_ = kNever;
  }

 private:
  // A bundle holds many flows, of which some would not understand a
  // congestion mark. So it is not ECN-capable (RFC 6040's compatibility mode), and leaves by the socket's own
  // port.
  MutableBytes add_room(config::Framing framing, Endpoint to, Vni vni, size_t size, uint8_t traffic_class) {
    if (framing == config::Framing::plain) return wire::add_plain_frame(batch_, to, vni, size, traffic_class);
    const size_t mtu = mtus_.toward(to.address);
    const size_t limit =
        mtu == wire::kMaxFrameBytes ? SIZE_MAX : wire::kVxlanHeaderBytes + wire::kEthernetHeaderBytes + mtu;
    const uint8_t dscp = wire::with_ecn(traffic_class, wire::Ecn::not_ect);
    return wire::add_bundled_frame_within(limit, batch_, to, vni, size, dscp);
  }

  void finish_control_frame(Endpoint to, CircuitKey circuit, uint8_t traffic_class, MutableBytes room);
  void send(std::span<const Datagram> datagrams);

  runtime::Network& network_;
  const wire::SwitchMtus& mtus_;
  Drops& drops_;
  const PathAdvice* advice_ = nullptr;
  wire::Batcher batch_;
  std::vector<Datagram> diverted_;
  uint64_t flow_ = 0;          // of the latest frame that had one
  Time first_check_ = kNever;  // of the frames in the batch
  Time last_check_ = kNever;
};

}  // namespace perch::io

#pragma once

// The short way for ordinary transit packets, a group at a time and of any customers.
//
// A packet reads its circuit, three or four nodes of the table, a next hop, another circuit and a neighbour.
// With many customers few of those are in the cache, and each names the next, so a frame on its own waits
// eight times over. Here each step is taken for the whole group before the next is, and the waits overlap.
// That changes nothing, and yields a Shortcut for each frame. The frames are then sent in their order.
//
// A shortcut only ever forwards. Whatever would be dropped, answered, fragmented or kept waiting takes its
// Passage from the start, and the outcome is the same by either way.
//
// It reads no further than the ports, so it also serves frames of which only the head is here.

#include "forwarding/exit.h"
#include "routing/table.h"

namespace perch::forwarding {

class Forwarder;

struct Shortcut {
  static constexpr size_t kRewrittenBytes = 12;  // of a packet; its class, TTL and checksum lie within

  const Forwarder* forwarder = nullptr;  // null if it has come to nothing
  uint64_t generation = 0;               // the forwarder's; the shortcut is closed once that has moved on
  const Interface* in = nullptr;
  Bytes packet;       // as much as is here
  uint64_t hash = 0;  // of its flow
  Vni vni{};
  Ipv4Address via;
  uint16_t frame_bytes = 0;
  uint16_t packet_bytes = 0;
  uint8_t packet_at = 0;  // in the frame
  bool is_head = false;   // so only kRewrittenBytes of the packet are written when it is taken
  Family family{};
  uint8_t ttl = 0;
  uint8_t traffic_class = 0;  // with its tunnel's congestion mark
  Exit exit;
};

class Express {
 public:
  static constexpr size_t kMostFrames = routing::kMostLookups;

  // Null unless it is a transit packet. The shortcut is ready after run(), and lasts until the next add().
  // `missing` is given for a head: the number of bytes that the frame has beyond it.
  const Shortcut* add(const Forwarder& forwarder, const wire::Frame& frame,
                      std::optional<size_t> missing = {});
  void run();

 private:
  Shortcut* add_transit(const Forwarder& forwarder, const wire::IpPacket& packet, uint8_t outer_class);

  // The steps of run(). Each starts to fetch what the next will read.
  void find_entrances(std::span<Shortcut> shortcuts) const;
  void choose_exits(std::span<Shortcut> shortcuts) const;
  static void prefetch_neighbours(std::span<const Shortcut> shortcuts);

  std::array<Shortcut, kMostFrames> shortcuts_;
  std::array<routing::Lookup, kMostFrames> lookups_;
  size_t size_ = 0;
};

}  // namespace perch::forwarding

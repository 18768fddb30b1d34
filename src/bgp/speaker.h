#pragma once

// All of one customer's BGP: its sessions, with their TCP connections, joined to its routing table.
//
// A deterministic state machine. Every non-const call is an input that a follower must replay with the same
// arguments. Segments leave only from poll() and work().

#include <memory>

#include <nlohmann/json_fwd.hpp>

#include "base/archive.h"
#include "base/result.h"
#include "base/time.h"
#include "bgp/advertisement.h"
#include "config/packed.h"

namespace perch::routing {
class Table;
}

namespace perch::bgp {

inline constexpr uint16_t kPort = 179;

// What IP says about a TCP segment.
struct Envelope {
  Vni circuit{};  // the site's core circuit for a reflector
  IpAddress local;
  IpAddress remote;
  uint8_t ttl = 255;
};

// Takes TCP segments, which are built in place, checksum included: the room is filled before the next call.
class SegmentSink {
 public:
  virtual ~SegmentSink() = default;
  virtual MutableBytes add_segment(const Envelope& envelope, size_t size) = 0;
};

struct Summary {
  Revision revision{};  // every route has been through this revision's policies
  uint32_t sessions = 0;
  uint32_t established = 0;
  uint32_t sessions_lost = 0;  // by this copy; not part of its state
  uint64_t memory_bytes = 0;   // without the routing table's
  bool recovering = false;     // from a restart after an outage until every peer has been sent End-of-RIB
};

class Speaker {
 public:
  // Says nothing, and leaves `table` alone, until restart(). The table is given each config before the
  // speaker is; the speaker does its long work.
  Speaker(routing::Table& table, std::shared_ptr<const config::Packed> config, uint64_t seed);
  ~Speaker();

  // Any TCP segment for one of the sandbox's addresses. Takes time in proportion to the segment alone.
  void on_segment(Time now, const Envelope& envelope, Bytes segment);

  void configure(Time now, std::shared_ptr<const config::Packed> config);

  // A neighbour's BFD session came up or failed. AdminDown is not a failure (RFC 5882, 3.2).
  void on_bfd(Time now, const IpAddress& neighbour, bool up, bool by_packet = false);

  // ARP or neighbour discovery has just found `remote`, so what was dropped for want of it is sent again.
  void on_resolved(Time now, Vni circuit, const IpAddress& remote);

  // Runs the timers that are due and sends what other calls left to send. Both getters take constant time.
  void poll(Time now, SegmentSink& out);
  [[nodiscard]] Time next_deadline() const;

  // One slice of parsing, table walks and encoding. Returns the prefixes that counted against the allowance.
  uint32_t work(Time now, uint32_t backbone_allowance, SegmentSink& out);
  [[nodiscard]] bool has_work(bool with_backbone_allowance) const;

  // Gives up on the last words of each session that has a successor. A session that comes up leaves work to
  // do, so call it before work().
  void drop_old_connections();

  // As in sandbox::Sandbox. Each leaves something to send, so poll() next.
  void resume(Time now);
  void restart(Time now, std::optional<Duration> outage);
  void shut_down(Time now);

  // It has been shut down, and every peer has acknowledged its NOTIFICATION.
  [[nodiscard]] bool has_taken_leave() const;

  // While it is, a session that is still sending its table is closed as if over the customer's own limit.
  void set_host_full(bool full);
  [[nodiscard]] bool is_host_full() const;

  [[nodiscard]] Summary summary() const;  // takes constant time
  [[nodiscard]] uint32_t resets() const;  // of all its sessions

  // For `perch show peers`; see docs/bgp.md.
  [[nodiscard]] Result<nlohmann::json> query(Time now, std::string_view what,
                                             const nlohmann::json& arguments) const;

  // For `perch explain`: one for each peer.
  [[nodiscard]] std::vector<Advertisement> explain(const Prefix& prefix) const;

  // Everything but the config and the routing table. To load, construct a speaker with the config that the
  // saved one had and a complete copy of its table.
  void fields(Saver& archive);
  void fields(Loader& archive);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace perch::bgp

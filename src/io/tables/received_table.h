#pragma once

#include <map>

#include "fib/stream.h"
#include "io/tables/route_sources.h"
#include "node/link.h"
#include "ownership/term.h"

namespace perch::io {

// What an I/O node knows of the table in a customer's fib::Vrf, and of the stream that writes it.
struct ReceivedTable {
  // Of the gate's last routes; see last_routes_copier.h.
  struct Copy {
    node::Watch gate;
    fib::PageRequest request;  // for the next page
  };

  // The gate's own ARP and neighbour discovery; see datapath/neighbour_proxy.h.
  struct Resolutions {
    std::map<std::pair<Vni, IpAddress>, Time> asked_at;
    TokenBucket copies;
    size_t learned = 0;
  };

  struct Stream {
    enum class State : uint8_t {
      open,
      lost,  // the table has been dropped, which the owner may not know
      refused,
    };

    ownership::Process owner;
    Epoch epoch{};
    fib::StreamNumber number{};
    State state = State::open;
    uint64_t offered_routes = 0;
    uint64_t applied = 0;
    std::map<uint64_t, fib::Chunk> waiting;  // by sequence
    std::optional<fib::Neighbour> wants_neighbours_after;
    Resolutions resolutions;
    std::optional<Copy> copy;  // that the first chunk waits for
    bool takes_lookups = false;
    bool wants_whole = false;  // as in fib::Ack
    bool is_amended = false;   // the table is no longer what it wrote; see orphaned_table.h

    [[nodiscard]] bool has_next_chunk() const { return !copy && waiting.contains(applied + 1); }
  };

  // When the table last did not fit.
  struct Overflow {
    Incarnation owner{};
    size_t routes = 0;      // that the owner had offered, or that it had grown to
    size_t room_bytes = 0;  // that the other customers left
  };

  // A config for which no fib::Vrf could be made.
  struct Refused {
    config::Router config;
    size_t free_bytes = 0;  // at the last try
  };

  std::optional<Stream> stream;
  fib::Version version;
  uint32_t groups = 0;         // the highest id that is defined
  bool is_overlaid = false;    // some entries are from before a restart, and yet to be swept
  Revision revision{};         // every entry has been through this config, those from before a restart too
  RouteSources route_sources;  // of this node's config
  Revision last_routes_checked{};  // this overlay's last routes have been checked against that config
  bool is_owner_behind = false;    // a copy has set `revision`, which the owner's entries have yet to reach
  bool may_be_resumed = true;      // it is just what `version` says
  bool is_queued = false;
  bool owes_ack = false;
  std::optional<Overflow> overflow;
  std::unique_ptr<Refused> refused;
  std::optional<Time> progress_at;  // of loading it
  Time expired_at{};                // the last deadline of stale routes at which it was dropped
  Epoch term{};                     // the latest that this node was seen to run

  [[nodiscard]] bool is_complete() const { return version.complete != Position{}; }
  [[nodiscard]] std::vector<Vni> dark_circuits() const { return route_sources.dark_circuits(revision); }
  [[nodiscard]] bool is_copying() const { return stream && stream->copy; }

  void configure(const config::Router& config) {
    route_sources.configure(config);
    route_sources.forget_details_through(is_complete() || is_overlaid || is_copying() ? revision
                                                                                      : config.revision);
  }
};

}  // namespace perch::io

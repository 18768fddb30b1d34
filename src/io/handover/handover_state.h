#pragma once

#include <set>

#include <absl/container/flat_hash_map.h>

#include "io/handover/bfd_grace.h"
#include "io/handover/mac_sequence.h"
#include "io/handover/merge.h"
#include "wire/head.h"

namespace perch::io {

// The part of a customer that matters only around a change of its gate or owner.
struct HandoverState {
  // A port whose frames an old gate still relays; see inbound_learning.cc.
  struct Straggling {
    Time reminded_at{};
    // Digests of the frame that was relayed then, and of the first that has come directly since. Either copy
    // of a flooded frame may be read first.
    uint64_t relayed = 0;
    std::optional<uint64_t> direct;
    bool came_both_ways = false;  // one of those two
    int times_both_ways = 0;      // in a row
  };

  std::unique_ptr<Merge> merge;
  std::optional<Merge::Question> question;
  BfdGrace bfd_grace;
  Epoch opened_in{};       // the term in which this node last became its gate
  uint32_t turns = 0;      // how often it has begun to collect the customer's frames
  Epoch inherited_term{};  // the latest that another gate has handed over to this node
  Time inherited_at{};
  Time opened_at{};
  Time left_at{};
  absl::flat_hash_map<uint64_t, Straggling> straggling;  // by its port's digest
  Ipv4Address unheeding_switch;                          // still sends here, long after this gate has left
  Time unheeded_until{};
  std::set<wire::Port> untested_ports;  // no station there has spoken to this node since it took over as gate

  // See evpn_routes.h.
  Time announces_from{};
  MacSequence mac_sequence;
  Ipv4Address rival_vtep;      // whose route for the sandbox's MAC address beats this node's
  bool awaits_fabric = false;  // this gate has left, and has not seen the next one's routes for all circuits
};

}  // namespace perch::io

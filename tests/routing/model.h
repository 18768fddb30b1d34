#pragma once

// A table written to be obviously right: it stores routes as they came, and works everything else out anew
// each time that it is asked.

#include <map>

#include "routing/table.h"

namespace perch::routing::testing {

// The edits of the terms that matched, in order, or nothing if the route is rejected.
std::optional<std::vector<config::Set>> run_policy(const Policy::Definition& policy, const Prefix& prefix,
                                                   const Attributes& attributes);

struct Model {
  struct Peer {
    IpAddress address;
    Protocol protocol = Protocol::ebgp;
    ImportRules rules;
    std::optional<ExportView> view;
  };

  struct Stored {
    Via via;
    Attributes attributes;
    bool stale = false;
  };

  struct Route {
    PeerId peer = kNoPeer;
    Protocol protocol = Protocol::connected;
    IpAddress peer_address;
    Via via;
    Attributes received;
    Attributes attributes;
    NextHop hop;
  };

  struct Decision {
    std::optional<Route> best;
    std::vector<NextHop> hops;
  };

  using Key = std::tuple<Prefix, PeerId, config::RouteDistinguisher>;

  config::Customer customer;
  std::map<PeerId, Peer> peers;
  std::map<Key, Stored> stored;

  // Keeps those of the peer's routes for which `keep(stored)` is true, and lets it change them.
  void sift(PeerId peer, Family family, absl::FunctionRef<bool(Stored&)> keep);
  // Those with no import target. Returns what it has removed.
  std::vector<Key> discard_foreign_routes(PeerId peer);

  [[nodiscard]] std::optional<Route> import(const Key& key, const Stored& route) const;
  [[nodiscard]] std::map<Prefix, Decision> decide() const;
  [[nodiscard]] std::map<Prefix, Buffer> adj_rib_out(PeerId peer,
                                                     const std::map<Prefix, Decision>& best) const;
  [[nodiscard]] PeerCounts inbound_counts(PeerId peer, Family family) const;
};

}  // namespace perch::routing::testing

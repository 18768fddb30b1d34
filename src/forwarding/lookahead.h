#pragma once

#include <vector>

#include "routing/table.h"

namespace perch::forwarding {

// The lookups that a batch of frames will probably make, in whichever tables. One in a large table waits for
// memory; started in a tight loop, they wait together.
class Lookahead {
 public:
  void add(const routing::Table& table, Ipv4Address destination) {
    lookups_.push_back({&table, destination});
  }

  // The tables must still be there.
  void fetch() {
    for (const auto& [table, destination] : lookups_) table->prefetch(IpAddress::from(destination));
    lookups_.clear();
  }

 private:
  struct Lookup {
    const routing::Table* table;
    Ipv4Address destination;
  };

  std::vector<Lookup> lookups_;
};

}  // namespace perch::forwarding

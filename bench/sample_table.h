#pragma once

// Tables to measure with: the Internet's prefixes and origins from Debian's libloc-database, under made-up
// paths.

#include "routing/table.h"

namespace perch::bench {

struct Update {
  routing::Attributes attributes;
  std::vector<Prefix> prefixes;
};

// About one attribute set for every six routes, in no order.
using Sample = std::vector<Update>;

inline constexpr size_t kFullTable = 900'000;

// There are about 968,000 IPv4 prefixes to draw from, and 177,000 IPv6.
const Sample& sample(size_t routes, Family family = Family::ipv4);

// Each lies in a prefix of the sample, and every prefix is as likely as another.
std::vector<IpAddress> destinations(const Sample& sample, size_t count);

routing::PeerId add_feeder(routing::Table& table, routing::Policy policy = routing::Policy::accept_all());
void announce(routing::Table& table, routing::PeerId peer, const Update& update);
routing::Table table_of(const Sample& sample);

// After handing free memory back to the system.
size_t resident_bytes();
size_t allocated_bytes();

}  // namespace perch::bench

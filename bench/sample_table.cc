#include "sample_table.h"

#include <fstream>
#include <map>

#include <malloc.h>
#include <unistd.h>

#include "base/check.h"
#include "base/random.h"

namespace perch::bench {
namespace {

using routing::Asn;

// The dump takes some seconds, so it is kept beside the program.
constexpr const char* kDump = R"sh(
  kept=$(dirname "$(readlink /proc/$PPID/exe)")/../libloc-prefixes.txt
  test -s "$kept" || { location --database /usr/share/libloc-location/location.db dump |
    awk '/^net:/{n=$2} /^$/{n=""} /^aut-num:/&&n{print n,$2}' > "$kept.$$" && mv "$kept.$$" "$kept"; }
  cat "$kept")sh";

std::vector<std::pair<Prefix, Asn>> internet(Family family) {
  std::vector<std::pair<Prefix, Asn>> routes;
  FILE* dump = popen(kDump, "r");
  PERCH_CHECK(dump != nullptr);
  std::array<char, 64> text;
  for (Asn origin = 0; fscanf(dump, "%63s %u", text.data(), &origin) == 2;) {
    const Prefix prefix = Prefix::parse(text.data()).value();
    if (prefix.family() == family) routes.emplace_back(prefix, origin);
  }
  pclose(dump);
  return routes;
}

void shuffle(auto& items, Random& random) {
  for (size_t i = items.size(); i > 1; --i) std::swap(items[i - 1], items[random.below(i)]);
}

routing::Attributes attributes_from(Asn origin, Random& random) {
  routing::Attributes attributes;
  attributes.as_path.prepend(origin);
  for (size_t hops = 1 + random.below(4); hops > 0; --hops)
    attributes.as_path.prepend(1 + random.below(60'000));
  attributes.as_path.prepend(64500);
  for (size_t count = random.chance(0.5) ? 1 + random.below(4) : 0; count > 0; --count) {
    attributes.add(routing::Community(random.below(60'000u << 16)));
  }
  return attributes;
}

Sample draw(size_t size, Family family) {
  Random random{size};
  auto routes = internet(family);
  PERCH_CHECK(routes.size() >= size && "install the packages location and libloc-database");
  shuffle(routes, random);
  std::map<Asn, std::vector<Prefix>> by_origin;
  for (size_t i = 0; i < size; ++i) by_origin[routes[i].second].push_back(routes[i].first);

  // An origin's prefixes are dealt out at random among its sets, which is unkinder than the Internet.
  Sample updates;
  for (const auto& [origin, prefixes] : by_origin) {
    const size_t first = updates.size();
    const size_t sets = 1 + prefixes.size() / 9;
    for (size_t i = 0; i < sets; ++i) updates.push_back({attributes_from(origin, random)});
    for (size_t i = 0; i < prefixes.size(); ++i) updates[first + i % sets].prefixes.push_back(prefixes[i]);
  }
  shuffle(updates, random);
  for (Update& update : updates) std::ranges::sort(update.prefixes);
  return updates;
}

}  // namespace

const Sample& sample(size_t routes, Family family) {
  static std::map<std::pair<size_t, Family>, Sample> drawn;
  Sample& sample = drawn[{routes, family}];
  if (sample.empty()) sample = Sample(static_cast<const Sample&>(draw(routes, family)));  // compact, in order
  return sample;
}

std::vector<IpAddress> destinations(const Sample& sample, size_t count) {
  std::vector<Prefix> prefixes;
  for (const Update& update : sample) std::ranges::copy(update.prefixes, std::back_inserter(prefixes));
  Random random{count};
  std::vector<IpAddress> addresses(count);
  for (IpAddress& address : addresses) {
    const Prefix& prefix = prefixes[random.below(prefixes.size())];
    address = prefix.address;
    for (size_t octet = prefix.length / 8; octet < address_bytes(prefix.family()); ++octet) {
      address.octets[octet] |= random.below(octet == prefix.length / 8 ? 256 >> prefix.length % 8 : 256);
    }
  }
  return addresses;
}

routing::PeerId add_feeder(routing::Table& table, routing::Policy policy) {
  return table.add_peer({}, routing::Protocol::ebgp,
                        {.policy = std::move(policy), .own_asns = {4'200'000'000}});
}

void announce(routing::Table& table, routing::PeerId peer, const Update& update) {
  const routing::NextHop hop{routing::NextHop::Kind::neighbour, IpAddress::from(Ipv4Address{raw(peer)})};
  table.announce(peer, {.next_hop = hop}, update.attributes, update.prefixes);
}

routing::Table table_of(const Sample& sample) {
  routing::Table table;
  const routing::PeerId peer = add_feeder(table);
  for (const Update& update : sample) announce(table, peer, update);
  return table;
}

size_t resident_bytes() {
  malloc_trim(0);
  size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * getpagesize();
}

size_t allocated_bytes() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

}  // namespace perch::bench

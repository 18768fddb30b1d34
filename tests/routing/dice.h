#pragma once

// Random routes and policies, drawn from so few values that they often meet.

#include "base/random.h"
#include "routing/table.h"

namespace perch::routing::testing {

class Dice : public Random {
 public:
  explicit Dice(uint64_t seed) : Random{seed} {}

  template <class T>
  T one_of(std::initializer_list<T> values) {
    return values.begin()[below(values.size())];
  }

  Family family() { return chance(0.7) ? Family::ipv4 : Family::ipv6; }
  Asn asn() { return 64500 + below(5); }

  IpAddress address(Family family) {
    IpAddress address{family};
    for (size_t i = 0; i < address_bytes(family); ++i) {
      const bool varies = family == Family::ipv4 || i < 2 || i == 5 || i == 15;
      if (varies) address.octets[i] = chance(i == 2 ? 0.5 : 0.05) ? next() : one_of<uint8_t>({0, 10, 255});
    }
    return address;
  }

  Prefix prefix(Family family) {
    const uint8_t usual = family == Family::ipv4 ? 24 : 48;
    const uint8_t length = chance(0.5) ? usual : below(address_bits(family) + 1);
    return Prefix{address(family), length}.network();
  }

  config::PrefixRange range() {
    Prefix within = prefix(family());
    within.length = below(within.length + 1);
    const size_t room = address_bits(within.family()) - within.length;
    const uint8_t shortest = within.length + (chance(0.5) ? 0 : below(room + 1));
    const uint8_t longest = shortest + below(address_bits(within.family()) - shortest + 1);
    return {within.network(), shortest, longest};
  }

  ExtendedCommunity site() { return ExtendedCommunity{0x0003fbf400000000 + below(3)}; }
  ExtendedCommunity target() { return ExtendedCommunity{0x0002fbf400000000 + below(2)}; }

  config::Communities communities(double each) {
    config::Communities drawn;
    while (chance(each)) drawn.standard.push_back(Community(below(4)));
    if (chance(each / 4)) drawn.standard.push_back(one_of({kBlackhole, kGracefulShutdown, kNoExport}));
    if (chance(each)) drawn.extended.push_back(chance(0.5) ? site() : target());
    if (chance(each / 2)) drawn.large.push_back({64500, 1, static_cast<uint32_t>(below(2))});
    return drawn;
  }

  Attributes attributes() {
    Attributes drawn;
    for (size_t length = chance(0.7) ? 2 : below(4); length > 0; --length) drawn.as_path.prepend(asn());
    if (chance(0.1)) drawn.as_path.segments.push_back({AsSegment::Type::set, {asn(), asn()}});
    if (chance(0.1)) drawn.origin = one_of({Origin::egp, Origin::incomplete});
    if (chance(0.5)) drawn.med = below(3);
    if (chance(0.2)) drawn.local_pref = one_of({50, 100, 200});
    if (chance(0.05)) drawn.atomic_aggregate = true;
    if (chance(0.05)) drawn.aggregator = Aggregator{asn(), {static_cast<uint32_t>(next())}};
    if (chance(0.05)) drawn.unknown = Buffer(3 + below(100), 0xc0);
    drawn.apply({.add_communities = communities(0.5)});
    if (chance(0.1)) drawn.add(one_of({kNoLlgr, kLlgrStale}));
    return drawn;
  }

  config::Term term() {
    config::Term term{.action =
                          one_of({config::Action::accept, config::Action::reject, config::Action::next})};
    if (chance(0.2)) term.match.family = family();
    if (chance(0.3)) term.match.prefix_list = one_of({"a", "b"});
    while (chance(0.3)) term.match.prefixes.push_back(range());
    if (chance(0.2)) term.match.as_path = one_of({"^64500_", "_64501$", "_6450[23]_", "^$", "\\{"});
    term.match.communities = communities(0.2);
    if (chance(0.2)) term.set.local_pref = one_of({50, 100, 200});
    if (chance(0.2)) term.set.med = below(3);
    while (chance(0.15)) term.set.prepend.push_back(asn());
    term.set.remove_communities = communities(0.2);
    term.set.add_communities = communities(0.2);
    return term;
  }

  Policy::Definition policy() {
    Policy::Definition policy;
    for (config::PrefixList list : {config::PrefixList{"a"}, config::PrefixList{"b"}}) {
      while (chance(0.9)) list.prefixes.push_back(range());
      policy.prefix_lists.emplace_back(list);
    }
    while (chance(0.75)) policy.terms.push_back(term());
    if (chance(0.8)) policy.terms.push_back({});
    return policy;
  }
};

}  // namespace perch::routing::testing

#include "rpki/vrp_table.h"

#include <set>

#include <gtest/gtest.h>

#include "base/random.h"

namespace perch::rpki {
namespace {

using config::Validity;
using Model = std::set<std::tuple<Prefix, uint8_t, config::Asn>>;

// Few bits vary, so that prefixes nest and repeat.
Prefix random_prefix(Random& random) {
  IpAddress address{kFamilies[random.below(2)]};
  for (const size_t octet : {size_t{0}, address_bytes(address.family) / 2, address_bytes(address.family) - 1})
    address.octets[octet] = random.next() & 0x81;
  const uint64_t length = std::min<uint64_t>(
      random.below(9) * address_bits(address.family) / 8 + random.below(2), address_bits(address.family));
  return Prefix{address, static_cast<uint8_t>(length)}.network();
}

// RFC 6811, 2.1.
Validity validate(const Model& model, const Prefix& route, config::Asn origin) {
  Validity validity = Validity::not_found;
  for (const auto& [prefix, max_length, asn] : model) {
    if (!prefix.contains(route)) continue;
    if (origin != 0 && asn == origin && route.length <= max_length) return Validity::valid;
    validity = Validity::invalid;
  }
  return validity;
}

VrpTable::Changes change_at_random(Model& model, Random& random) {
  VrpTable::Changes changes;
  for (int count = 0; count < 8; ++count) {
    const Prefix prefix = random_prefix(random);
    const Vrp vrp{prefix, random.chance(0.5) ? prefix.length : address_bits(prefix.family()),
                  static_cast<config::Asn>(random.below(6))};
    if (model.emplace(vrp.prefix, vrp.max_length, vrp.asn).second) {
      changes.announce(vrp);
    } else {
      model.erase({vrp.prefix, vrp.max_length, vrp.asn});
      changes.withdraw(vrp);
    }
  }
  return changes;
}

TEST(VrpTable, AgreesWithAScanThroughRandomChanges) {
  std::set<Validity> seen;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Random random{seed};
    Model model;
    VrpTable table;
    for (int round = 0; round < 50; ++round) {
      for (int query = 0; query < 50; ++query) {
        const Prefix route = random_prefix(random);
        const auto origin = static_cast<config::Asn>(random.below(7));
        const Validity expected = *seen.insert(validate(model, route, origin)).first;
        ASSERT_EQ(table.validate(route, origin), expected)
            << to_string(route) << " from " << origin << ", seed " << seed;
      }
      table = *table.with(change_at_random(model, random));
    }
    VrpTable::Changes all;
    for (const auto& [prefix, max_length, asn] : model) all.announce({prefix, max_length, asn});
    EXPECT_EQ(VrpTable().with(all)->digest(), table.digest());
    EXPECT_NE(VrpTable().digest(), table.digest());
  }
  EXPECT_EQ(seen.size(), 3);
}

}  // namespace
}  // namespace perch::rpki

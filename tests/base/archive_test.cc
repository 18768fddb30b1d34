#include "base/archive.h"

#include <deque>
#include <map>

#include <gtest/gtest.h>

#include "base/time.h"
#include "config/site.h"

namespace perch {
namespace {

struct Mixed {
  int32_t negative = 0;
  Time deadline;
  std::map<Prefix, std::string> names;
  std::deque<std::optional<MacAddress>> macs;
  std::variant<uint8_t, Buffer> either;

  bool operator==(const Mixed&) const = default;
};

Mixed sample() {
  return {-5,
          kNever,
          {{*Prefix::parse("2001:db8::/32"), "documentation"}},
          {std::nullopt, MacAddress::broadcast()},
          Buffer{1, 2, 3}};
}

TEST(Archive, LoadsWhatItSaved) { EXPECT_EQ(load<Mixed>(save(sample())), sample()); }

TEST(Archive, RefusesEveryTruncationAndTrailingBytes) {
  Buffer bytes = save(sample());
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(load<Mixed>(Bytes(bytes).first(size)));
  bytes.push_back(0);
  EXPECT_FALSE(load<Mixed>(bytes));
}

TEST(Archive, RefusesAForgedLength) { EXPECT_FALSE(load<std::vector<uint64_t>>(save(uint64_t{1} << 40))); }

TEST(Archive, RefusesANumberThatDoesNotFit) { EXPECT_FALSE(load<uint8_t>(save(uint32_t{256}))); }

TEST(Archive, CarriesAWholeConfig) {
  config::Router router{.id = CustomerId{7}, .customer = {.name = "acme"}};
  router.customer.neighbours.push_back({.address = *IpAddress::parse("192.0.2.2"), .bfd = config::Bfd{}});
  router.customer.policies.push_back({"in", {{.set = {.med = 5}}}});
  EXPECT_EQ(load<config::Router>(save(router)), router);
}

}  // namespace
}  // namespace perch

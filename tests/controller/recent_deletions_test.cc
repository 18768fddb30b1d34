// What deleted customers have left behind must not slow down the creation of others.

#include "controller/store/records.h"
#include "edited_state.h"
#include "runtime/system.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

// The least of three tries, which is the one that the rest of the machine disturbed least.
Duration cpu_time_to_check(TestSite& site, const Json& document) {
  Duration least = Duration::max();
  for (int n = 0; n < 3; ++n) {
    const Duration start = runtime::thread_cpu_time();
    EXPECT_EQ(site.call("POST", "/v1/apply?dry_run=true", document).status, 200);
    least = std::min(least, runtime::thread_cpu_time() - start);
  }
  return least;
}

TEST(RecentDeletions, DoNotMultiplyTheCostOfAnApply) {
  TestSite site;
  Json document;
  for (uint32_t n = 0; n < 2000; ++n)
    document["customers"].push_back(customer_config(fmt::format("new-{}", n), 1000 + n));
  const Duration without = cpu_time_to_check(site, document);

  for (uint32_t n = 0; n < 30'000; ++n) {
    const VacatedRecord record{.customer = fmt::format("old-{}", n),
                               .address = Ipv4Address{0x64408001 + n},
                               .label = config::Label{500'000 + n}};
    site.etcd.apply({.puts = {{keys::vacated(CustomerId{500'000 + n}), encode(record)}}});
  }
  drop_state_digest(site.etcd);
  site.replace_leader();
  EXPECT_LT(to_millis(cpu_time_to_check(site, document)), 4 * to_millis(without));
}

}  // namespace
}  // namespace perch::controller::test

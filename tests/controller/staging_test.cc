#include "controller/store/staging.h"

#include "controller/store/records.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using Contents = std::map<std::string, std::string>;

Contents contents_of(const Listing& listing) {
  Contents contents;
  for (const Entry& entry : listing.entries) EXPECT_TRUE(contents.emplace(entry.key, entry.value).second);
  return contents;
}

void write(support::MemoryEtcd& etcd, const Writes& writes) {
  Transaction transaction;
  for (const auto& [key, value] : writes)
    value ? transaction.puts.push_back({key, *value}) : transaction.deletes.push_back(key);
  ASSERT_EQ(etcd.apply(transaction).outcome, Outcome::committed);
}

TEST(Staging, IsAllOrNothingWhereverOneLeaderAfterAnotherStops) {
  const std::string prefix = keys::kState;
  const Contents before{{prefix + "a", "goes"}, {prefix + "b0", "changes"}, {prefix + "z", "goes"}};
  Contents after;
  for (int i = 0; i < 7; ++i) after[fmt::format("{}b{}", prefix, i)] = std::string(3 << 19, 'b');
  Writes writes(after.begin(), after.end());
  writes[prefix + "a"] = writes[prefix + "z"] = std::nullopt;
  Staged staged = stage(writes);
  ASSERT_GT(staged.before.size(), 2);
  std::vector<Writes> transactions = staged.before;
  transactions.push_back(staged.deciding);
  transactions.insert(transactions.end(), staged.after.begin(), staged.after.end());

  for (size_t done = 0; done <= transactions.size(); ++done) {
    support::MemoryEtcd etcd(nullptr, 1);
    write(etcd, {before.begin(), before.end()});
    for (const Writes& transaction : std::span(transactions).first(done)) write(etcd, transaction);
    const Contents& expected = done > staged.before.size() ? after : before;
    for (;;) {
      Listing listing = etcd.list(prefix);
      const auto remaining = finish_staging(listing);
      ASSERT_TRUE(contents_of(listing) == expected) << done;
      if (remaining->empty()) break;
      write(etcd, remaining->front());
    }
  }
}

TEST(Staging, ALargeChangeIsWholeOrAbsentAfterItsLeaderLosesPower) {
  constexpr size_t kCustomers = 9000;
  Json document;
  for (uint32_t i = 0; i < kCustomers; ++i)
    document["customers"].push_back({{"name", fmt::format("c-{}", i)}});
  for (const char* last_key : {"perch/state/staged/0", "perch/state/staged/whole"}) {
    TestSite site({.io_nodes = 0, .hosts = 0});
    const std::string leader = site.leader();
    std::function<void()> watch = [&] {
      site.etcd.find(last_key) ? site.power_off(leader) : site.timeline.after(10us, watch);
    };
    watch();
    EXPECT_NE(site.call_at(leader, "POST", "/v1/apply", document).status, 200);
    const size_t expected = site.etcd.find("perch/state/staged/whole") ? kCustomers : 0;
    site.run_for(2s);
    EXPECT_EQ(site.get("/v1/status")["customers"]["desired"], expected) << last_key;
    EXPECT_EQ(site.etcd.list("perch/state/customer/").entries.size(), expected);
    EXPECT_TRUE(site.etcd.list("perch/state/staged/").entries.empty());
  }
}

}  // namespace
}  // namespace perch::controller::test

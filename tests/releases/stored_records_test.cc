// The records that the first build with tagged ones left in etcd.

#include "config/validate.h"
#include "controller/store/records.h"
#include "golden_file.h"
#include "operations_fixture.h"

namespace perch::sim {
namespace {

using Records = std::map<std::string, std::string>;

class GoldenRecords : public OperationsTest {
 protected:
  using OperationsTest::OperationsTest;

  Buffer store_a_site(const std::function<void()>& configure = [] {}) {
    start_customers();
    configure();
    drain({"host-1"});
    EXPECT_TRUE(becomes("nodes/host-1", "/drain/state", "done"));
    Records records;
    for (const controller::Entry& entry : site.etcd().list(controller::keys::kState).entries)
      records[entry.key] = entry.value;
    return save(records);
  }
};

TEST_F(GoldenRecords, AreReadWhole) {
  const auto records = load<Records>(test::golden_file("5.etcd", [this] { return store_a_site(); }));
  ASSERT_TRUE(records);
  controller::Listing listing;
  for (const auto& [key, value] : records.value()) listing.entries.push_back({key, value});

  const auto stored = controller::decode_state(listing);
  ASSERT_TRUE(stored) << stored.error().message << ": " << test::kAdvice;
  ASSERT_EQ(stored->customers.size(), 3U);
  for (const auto& [id, record] : stored->customers) {
    EXPECT_FALSE(config::validate(record.config)) << record.config.name;
    const ownership::Members& members = stored->terms.at(id).term.value().members;
    EXPECT_EQ(stored->nodes.at(members.owner.node).process, members.owner);
    EXPECT_EQ(stored->nodes.at(members.gate.node).role, controller::Role::io);
  }
  EXPECT_FALSE(config::validate(stored->catalog.site.value()));
  EXPECT_EQ(stored->nodes.at("host-1").drain, controller::DrainMark::keep_protection);
  EXPECT_TRUE(stored->revisions.contains(stored->catalog.revision));
}

TEST_F(GoldenRecords, OfARenamedTenantAndASitesOwnRdsAreReadWhole) {
  const auto configure = [this] {
    Json config = call("GET", "site")["config"];
    config["own_rds"] = {"64500:100-199"};
    config["core"]["other_sandboxes"] = {"100.65.128.0/17"};
    call("POST", "apply", {{"site", config}, {"customers", {{{"name", "office"}, {"tenant", "bank"}}}}});
    call("POST", "tenants/bank/rename", {{"to", "trust"}});
  };
  const auto records = load<Records>(test::golden_file("7.etcd", [&] { return store_a_site(configure); }));
  ASSERT_TRUE(records);
  controller::Listing listing;
  for (const auto& [key, value] : records.value()) listing.entries.push_back({key, value});

  const auto stored = controller::decode_state(listing);
  ASSERT_TRUE(stored) << stored.error().message << ": " << test::kAdvice;
  EXPECT_EQ(controller::unpack(records.value().at(controller::keys::kCatalog))->format, kIdentityFormat);
  EXPECT_EQ(stored->catalog.tenant_names, (Records{{"bank", "trust"}}));
  EXPECT_EQ(stored->catalog.site.value().own_rds.size(), 1U);
  EXPECT_EQ(stored->catalog.site.value().core.other_sandboxes.size(), 1U);
  EXPECT_EQ(stored->revisions.at(stored->catalog.revision).new_names.size(), 1U);
}

class GoldenRecordsOfPairs : public GoldenRecords {
 protected:
  GoldenRecordsOfPairs() : GoldenRecords(with_two_pairs(equal_customers(2, 100)), {.hosts = 6}) {}

  static lab::Scenario with_two_pairs(lab::Scenario scenario) {
    scenario.fleet.backbone = lab::Backbone::borders;
    scenario.fleet.border_pairs = 2;
    return scenario;
  }
};

TEST_F(GoldenRecordsOfPairs, AreReadWhole) {
  const auto records = load<Records>(test::golden_file("6.etcd", [this] { return store_a_site(); }));
  ASSERT_TRUE(records);
  controller::Listing listing;
  for (const auto& [key, value] : records.value()) listing.entries.push_back({key, value});

  const auto stored = controller::decode_state(listing);
  ASSERT_TRUE(stored) << stored.error().message << ": " << test::kAdvice;
  EXPECT_EQ(controller::unpack(records.value().at(controller::keys::kCatalog))->format, kPairsFormat);
  EXPECT_FALSE(config::validate(stored->catalog.site.value()));
  EXPECT_EQ(stored->catalog.site.value().borders.value().pair_count(), 2);
  std::multiset<int> pairs;
  for (const auto& [id, record] : stored->customers) pairs.insert(record.config.pair());
  EXPECT_EQ(pairs, std::multiset({1, 1, 1, 2, 2, 2})) << "a customer and two borders in each";
}

}  // namespace
}  // namespace perch::sim

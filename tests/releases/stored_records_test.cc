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
  Buffer store_a_site() {
    start_customers();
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

}  // namespace
}  // namespace perch::sim

#include "host/rpki_data.h"

#include <gtest/gtest.h>

namespace perch::host {
namespace {

class SilentCaches final : public rpki::Source {
 public:
  void set_caches(const std::vector<Endpoint>& caches) override { caches_ = caches.size(); }
  [[nodiscard]] uint64_t version() const override { return caches_; }
  [[nodiscard]] rpki::Snapshot snapshot() const override { return {.is_loading = caches_ != 0}; }

 private:
  size_t caches_ = 0;
};

bool waits_for_data(bool had_none_before, bool has_sandboxes) {
  rpki::Snapshot snapshot;
  RpkiData data(std::make_shared<SilentCaches>(), snapshot);
  proto::Lead lead;
  if (had_none_before) data.follow_lead(lead, has_sandboxes);
  lead.add_rpki_caches("192.0.2.1:323");
  data.follow_lead(lead, has_sandboxes);
  data.refresh();
  return snapshot.is_loading;
}

TEST(RpkiData, SandboxesThatRanWithoutCachesDoNotWaitForTheFirstOnes) {
  EXPECT_FALSE(waits_for_data(/*had_none_before=*/true, /*has_sandboxes=*/true));
  EXPECT_TRUE(waits_for_data(/*had_none_before=*/true, /*has_sandboxes=*/false));
  EXPECT_TRUE(waits_for_data(/*had_none_before=*/false, /*has_sandboxes=*/true));
}

}  // namespace
}  // namespace perch::host

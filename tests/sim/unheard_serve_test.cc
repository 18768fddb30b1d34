// The gate notes a change of config, and the owner is cut off before it hears of that. So the shadow has not
// replayed the change.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class UnheardServe : public SeatsTest {};

TEST_F(UnheardServe, DelaysPacketsAndLosesNone) {
  start_customers();
  const Ipv4Address owner = holder_of("owner").address();
  const Ipv4Address gate = holder_of("gate").address();
  const uint64_t revision = get(customer)["revision"];
  bool was_cut = false;
  underlay.set_filter([&](Ipv4Address /*from*/, const Datagram& datagram) {
    const auto is_news = [&](const ownership::Serve& serve) { return raw(serve.noted) > revision; };
    if (was_cut || !has_signal<ownership::Serve>(datagram, is_news)) return false;
    cut(owner, gate);
    timeline.after(200ms, [&] { mend(owner, gate); });
    return was_cut = true;
  });
  Json config = lab_config();
  config["limits"]["data_pps"] = 1'000'000;
  const uint64_t changed = apply(config);
  timeline.run_for(2s);
  ASSERT_TRUE(was_cut);
  EXPECT_EQ(get(customer)["revision_in_effect"], changed);
  EXPECT_EQ(finish().packets_lost, 0u);
}

}  // namespace
}  // namespace perch::sim

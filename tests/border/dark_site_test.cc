// BFD between two sites' borders fails, as all the west's sandboxes stop. Its gates may forward on.

#include "sites.h"
#include "wire/pe_probe.h"

namespace perch::test {
namespace {

class DarkSite : public Sites {
 protected:
  void SetUp() override {
    Sites::SetUp();
    for (Router* border : borders) {
      border->configure_site(now, [](config::Site& site) {
        for (config::BorderPeer& peer : site.borders->peers) peer.bfd = config::Bfd{};
      });
    }
    run_for(5s);
    whole = routes_at(east);
    give_shadow(east);
    cuts = [this](const Sent& frame) {
      const auto packet = wire::parse_ip(frame.ethernet());
      if (!packet || !site_config(0).core.sandbox_addresses.contains(packet->source)) return false;
      const auto icmp = wire::parse_icmp(*packet);
      return !gates_forward || !icmp || wire::purpose_of(*icmp) != wire::ProbeFor::forwarding;
    };
  }

  uint64_t whole = 0;
  bool gates_forward = false;
};

TEST_F(DarkSite, ItsRoutesGoInSecondsAndReturnWithItsGates) {
  run_for(4500ms);
  EXPECT_EQ(routes_at(east), 0);
  east->hand_over(now);
  run_for(5s);
  EXPECT_EQ(routes_at(east), 0);
  gates_forward = true;
  run_for(1500ms);
  EXPECT_EQ(routes_at(east), whole);
}

TEST_F(DarkSite, ItsRoutesStayWhileItsGatesForwardAndThroughTheirFailover) {
  for (const Duration time : {10s, 2s, 20s}) {
    gates_forward = !gates_forward;
    EXPECT_EQ(watch(east, time), whole);
  }
  gates_forward = false;
  run_for(4s);
  EXPECT_EQ(routes_at(east), 0);
}

}  // namespace
}  // namespace perch::test

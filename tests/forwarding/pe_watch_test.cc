// Which PEs are taken for silent although they have never answered.

#include <gtest/gtest.h>

#include "edge.h"

namespace perch::test {
namespace {

std::vector<Ipv4Address> silent_after_nine_seconds(bool one_answers) {
  const Ipv4Address living = ip("100.64.128.1").v4();
  const routing::RemotePes pes{{living, 1}, {ip("100.64.128.2").v4(), 1}, {ip("203.0.113.9").v4(), 1}};
  config::Router config = edge_config();
  config.site.core.sandbox_addresses = prefix("100.64.128.0/17");
  const forwarding::Interfaces interfaces(std::make_shared<const config::Packed>(config));
  forwarding::Neighbours neighbours(interfaces, 1);
  forwarding::PeWatch watch;
  Capture sent;
  for (Time now{1h}; now < Time{1h} + 9s; now += 10ms) {
    if (watch.next_deadline(pes) > now) continue;
    watch.poll(now, pes, interfaces, neighbours, sent);
    if (one_answers) watch.on_reply(now, living);
  }
  std::vector<Ipv4Address> silent;
  for (const routing::SilentPe& pe : watch.silent()) silent.push_back(pe.address);
  return silent;
}

TEST(UnheardPe, IsSilentOnlyIfItIsASandboxOfThisSite) {
  EXPECT_EQ(silent_after_nine_seconds(/*one_answers=*/true), std::vector{ip("100.64.128.2").v4()});
}

TEST(UnheardPe, IsNotSilentIfTheCoreDropsAllProbes) {
  EXPECT_TRUE(silent_after_nine_seconds(/*one_answers=*/false).empty());
}

}  // namespace
}  // namespace perch::test

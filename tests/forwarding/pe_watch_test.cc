// Which PEs are taken for silent although they have never answered.

#include <set>

#include <gtest/gtest.h>

#include "../known_bug.h"
#include "edge.h"

namespace perch::test {
namespace {

constexpr routing::RemotePe kSandbox{.paths = 1, .sandbox_paths = 1};

// Those of `dead` never answer, and the others at once.
std::vector<Ipv4Address> silent_after(Duration time, const routing::RemotePes& pes,
                                      const std::set<Ipv4Address>& dead) {
  const forwarding::Interfaces interfaces(std::make_shared<const config::Packed>(edge_config()));
  forwarding::Neighbours neighbours(interfaces, 1);
  forwarding::PeWatch watch;
  Capture sent;
  for (Time now{1h}; now < Time{1h} + time; now += 10ms) {
    if (watch.next_deadline(pes) > now) continue;
    watch.poll(now, pes, interfaces, neighbours, sent);
    for (const auto& [address, counts] : pes) {
      if (!dead.contains(address)) watch.on_reply(now, address);
    }
  }
  std::vector<Ipv4Address> silent;
  for (const routing::SilentPe& pe : watch.silent()) silent.push_back(pe.address);
  return silent;
}

TEST(UnheardPe, IsSilentOnlyIfItsRoutesSayThatItIsASandbox) {
  const Ipv4Address sandbox = ip("203.0.113.8").v4();
  const Ipv4Address other = ip("203.0.113.9").v4();
  const routing::RemotePes pes{
      {ip("100.64.128.1").v4(), kSandbox}, {sandbox, kSandbox}, {other, {.paths = 1}}};
  EXPECT_EQ(silent_after(9s, pes, {sandbox, other}), std::vector{sandbox});
}

// A hub has more than the probes of one interval reach.
TEST(UnheardPe, IsFoundAmongThousands) {
  routing::RemotePes pes;
  for (uint32_t n = 0; n < 4000; ++n) pes[Ipv4Address{ip("100.65.0.0").v4().value + n}] = kSandbox;
  const Ipv4Address last = pes.rbegin()->first;
  EXPECT_EQ(silent_after(12s, pes, {last}), std::vector{last});
}

TEST(LargeVpn, CostsNoMoreProbesThanASiteHasKeepalives) {
  const KnownBug bug("MV1", "probes a second");
  constexpr uint32_t kMembers = 2500;
  routing::RemotePes pes;
  for (uint32_t n = 1; n < kMembers; ++n) pes[Ipv4Address{ip("100.65.0.0").v4().value + n}] = kSandbox;
  const forwarding::Interfaces interfaces(std::make_shared<const config::Packed>(edge_config()));
  forwarding::Neighbours neighbours(interfaces, 1);
  forwarding::PeWatch watch;
  Capture sent;
  const Time start{1h};
  for (const char* gateway : {"100.64.0.1", "100.64.0.2"}) {
    neighbours.on_arp(
        start, interfaces.core(), kSwitch,
        {wire::ArpOperation::reply, mac(1), ip(gateway).v4(), kOurMac, interfaces.core_address()}, sent);
  }
  for (Time now = start; now < start + 10s; now += 100ms) {
    if (watch.next_deadline(pes) > now) continue;
    watch.poll(now, pes, interfaces, neighbours, sent);
    for (const auto& [address, counts] : pes) watch.on_reply(now, address);
  }
  EXPECT_LE(sent.take().size() * kMembers / 10, 25'000) << "probes a second";
}

class VouchedVpn : public testing::Test {
 protected:
  VouchedVpn() {
    for (uint32_t n = 1; n < 2500; ++n) pes[Ipv4Address{ip("100.65.0.0").v4().value + n}] = kSandbox;
    for (const char* gateway : {"100.64.0.1", "100.64.0.2"}) {
      neighbours.on_arp(
          now, interfaces.core(), kSwitch,
          {wire::ArpOperation::reply, mac(1), ip(gateway).v4(), kOurMac, interfaces.core_address()}, sent);
    }
    sent.take();
  }

  void vouch(std::vector<Ipv4Address> but_for = {}) {
    vouched = {Prefix::parse("100.65.0.0/16").value(), std::move(but_for), now - 7s, now + 30s};
    watch.poll_soon();
  }

  // Returns how many frames it has sent. Nobody answers.
  size_t run_for(Duration time) {
    for (const Time end = now + time; now < end; now += 100ms) {
      if (watch.next_deadline(pes) > now) continue;
      watch.poll(now, pes, interfaces, neighbours, sent, now < vouched->until ? vouched : std::nullopt);
    }
    return sent.take().size();
  }

  const forwarding::Interfaces interfaces{std::make_shared<const config::Packed>(edge_config())};
  forwarding::Neighbours neighbours{interfaces, 1};
  routing::RemotePes pes;
  std::optional<routing::VouchedPes> vouched;
  forwarding::PeWatch watch;
  Capture sent;
  Time now{1h};
};

TEST_F(VouchedVpn, CostsNoProbesUntilTheWordRunsOut) {
  vouch();
  EXPECT_EQ(run_for(30s), 0);
  EXPECT_GT(run_for(1s), 500);
}

TEST_F(VouchedVpn, AQuietPeFallsSilentAndStaysSoUntilItAnswers) {
  const Ipv4Address dead = pes.rbegin()->first;
  vouch();
  const Time heard_at = vouched->heard_at;
  run_for(5s);
  vouch({dead});
  run_for(5200ms);
  ASSERT_EQ(watch.silent().size(), 1);
  vouch();
  run_for(5s);
  ASSERT_EQ(watch.silent().size(), 1);
  EXPECT_EQ(std::pair(watch.silent()[0].address, watch.silent()[0].since), std::pair(dead, heard_at));
  watch.on_reply(now, dead);
  EXPECT_EQ(run_for(10s), 0);
}

TEST_F(VouchedVpn, APeOfAnotherSiteIsProbedAsEver) {
  pes[ip("203.0.113.8").v4()] = kSandbox;
  vouch();
  run_for(9s);
  EXPECT_EQ(watch.silent().size(), 1);
}

TEST(RestartedPe, IsRememberedWithItsFirstAndLastFault) {
  const forwarding::Interfaces interfaces(std::make_shared<const config::Packed>(edge_config()));
  forwarding::Neighbours neighbours(interfaces, 1);
  const Ipv4Address address = ip("203.0.113.8").v4();
  forwarding::PeWatch watch;
  forwarding::PeWatch far;
  Capture sent;
  const auto exchange_at = [&](Time now) {
    watch.poll(now, {{address, kSandbox}}, interfaces, neighbours, sent);
    watch.on_reply(now, address, far.body_of_reply(now));
    return watch.restarted();
  };
  const Time start{1h};
  far.note_own_fault(start);
  exchange_at(start + 5s);
  far.note_own_fault(start + 100s);
  const routing::RestartedPe pe = exchange_at(start + 105s).at(0);
  EXPECT_EQ(std::pair(pe.first_fault, pe.last_fault), std::pair(start, start + 100s));
  EXPECT_TRUE(exchange_at(start + 331s).empty());
}

}  // namespace
}  // namespace perch::test

// One router as static next hop, neighbour and multihop neighbour, while its BFD and theirs change.

#include <gtest/gtest.h>

#include "net/vpn.h"
#include "wire/bfd.h"

namespace perch::test {
namespace {

constexpr std::string_view kOffice = "172.24.0.0/24";
constexpr std::string_view kOurs = "192.168.1.1";
constexpr std::string_view kRouter = "192.168.1.2";
constexpr Vni kCircuit{101};

std::optional<wire::BfdPacket> bfd_from(std::string_view sender, const Sent& frame) {
  const auto packet = wire::parse_ip(frame.ethernet());
  return packet && packet->source == ip(sender) ? wire::parse_bfd(*packet) : std::nullopt;
}

class BfdUsers : public testing::Test {
 protected:
  void set_route(std::optional<config::Bfd> bfd) {
    vpn.west.configure(vpn.now, [&](config::Customer& customer) {
      customer.static_routes = {{.prefix = prefix(kOffice), .via = {ip(kRouter)}, .bfd = bfd}};
    });
  }

  void run_routers_bfd(config::Bfd bfd = {}) {
    vpn.branch(1).configure(vpn.now, [&](config::Customer& customer) {
      customer.static_routes.push_back({.prefix = prefix("9.0.0.0/8"), .via = {ip(kOurs)}, .bfd = bfd});
    });
  }

  void edit_neighbour(Router& router, const std::function<void(config::Neighbour&)>& edit) const {
    router.configure(vpn.now, [&](config::Customer& customer) { edit(customer.neighbours[0]); });
  }

  void set_multihop(Router& router, uint8_t hops) const {
    edit_neighbour(router, [&](config::Neighbour& neighbour) {
      neighbour.multihop = hops;
      neighbour.local_address.reset();
      if (hops != 0) neighbour.local_address = ip(&router == &vpn.west ? kOurs : kRouter);
    });
  }

  void peer_with_bfd() {
    for (Router* each : {&vpn.west, &vpn.branch(1)})
      edit_neighbour(*each, [](config::Neighbour& neighbour) { neighbour.bfd.emplace(); });
    vpn.run_for(40s);
    ASSERT_EQ(peer()["bfd"]["state"], "up");
  }

  void stop_bgp() {
    edit_neighbour(vpn.west, [](config::Neighbour& neighbour) { neighbour.shutdown = true; });
  }

  // The router drops its BFD session without a word. What we hear next is `session`, if anything.
  void clear_and_run(std::optional<forwarding::BfdSession> session) {
    const uint8_t mark = 4;
    if (session) session->configure(vpn.now, config::Bfd{.multiplier = mark});
    vpn.drops = [&](const Sent& frame) {
      const auto ours = bfd_from(kOurs, frame);
      if (ours && session) session->on_packet(vpn.now, *ours);
      const auto theirs = bfd_from(kRouter, frame);
      return ours || (theirs && theirs->multiplier != mark);
    };
    edit_neighbour(vpn.branch(1), [](config::Neighbour& neighbour) {
      neighbour.bfd.reset();
      neighbour.shutdown = true;
    });
    vpn.run_for(10ms);
    edit_neighbour(vpn.branch(1), [](config::Neighbour& neighbour) { neighbour.shutdown = false; });
    for (const Time end = vpn.now + 8s; vpn.now < end; vpn.run_round()) {
      while (const auto packet = session ? session->poll_output(vpn.now) : std::nullopt) say(*packet);
    }
    vpn.drops = {};
  }

  void say(const wire::BfdPacket& packet) {
    Capture out;
    wire::add_bfd_frame(out, {{kCircuit}, mac(11), mac(2)}, ip(kRouter), ip(kOurs), packet);
    vpn.inject(out.take().front());
  }

  bool is_routed(std::string_view to = kOffice) {
    return !vpn.west.show(vpn.now, "fib", {{"prefix", to}})["fib"].empty();
  }

  bool stays_routed_for(Duration duration) {
    for (const Time end = vpn.now + duration; vpn.now < end;) {
      vpn.run_for(50ms);
      if (!is_routed()) return false;
    }
    return true;
  }

  nlohmann::json peer() { return vpn.west.show(vpn.now, "peers", {{"peer", kRouter}})["peers"][0]; }

  Vpn vpn{{.routes = 1000, .every_feature = false}};
};

TEST_F(BfdUsers, ARouterThatRestartsBfdWithBgpIsResetOnce) {
  peer_with_bfd();
  clear_and_run(forwarding::BfdSession(vpn.now, 1));
  EXPECT_EQ(peer()["resets"], 1);
  EXPECT_EQ(peer()["bfd"]["state"], "up");
}

TEST_F(BfdUsers, BfdThatDoesNotComeBackAfterAResetStillEndsTheSession) {
  peer_with_bfd();
  clear_and_run(std::nullopt);
  EXPECT_EQ(peer()["resets"], 2);
}

TEST_F(BfdUsers, AdminDownWaitsForTheEndOfTheBgpSession) {
  peer_with_bfd();
  int farewells = 0;
  vpn.tap = [&](const Sent& frame) {
    const auto packet = bfd_from(kOurs, frame);
    farewells += packet && packet->state == wire::BfdState::admin_down ? 1 : 0;
  };
  edit_neighbour(vpn.west, [](config::Neighbour& neighbour) { neighbour.bfd.reset(); });
  vpn.run_for(10s);
  vpn.drops = [](const Sent& frame) { return bfd_from(kOurs, frame).has_value(); };
  vpn.run_for(10s);
  EXPECT_EQ(farewells, 0);
  EXPECT_EQ(peer()["resets"], 0);
  stop_bgp();
  vpn.run_for(20s);
  EXPECT_GT(farewells, 0);
  EXPECT_FALSE(peer().contains("bfd"));
}

TEST_F(BfdUsers, AnIdleSessionOutlastsAnOutageButNotARouterThatHasLeftIt) {
  peer_with_bfd();
  edit_neighbour(vpn.west, [](config::Neighbour& neighbour) { neighbour.bfd.reset(); });
  vpn.run_for(10s);
  const auto silence_router = [](const Sent& frame) { return bfd_from(kRouter, frame).has_value(); };
  vpn.drops = silence_router;
  vpn.run_for(60s);
  vpn.drops = {};
  vpn.run_for(5s);
  EXPECT_EQ(peer()["bfd"]["state"], "up");
  EXPECT_EQ(peer()["resets"], 0);
  vpn.drops = silence_router;
  vpn.run_for(270s);
  EXPECT_FALSE(peer().contains("bfd"));
}

TEST_F(BfdUsers, TurningItOnAgainAfterTheRouterHasLeftResetsNothing) {
  peer_with_bfd();
  edit_neighbour(vpn.west, [](config::Neighbour& neighbour) { neighbour.bfd.reset(); });
  vpn.run_for(10s);
  vpn.drops = [](const Sent& frame) { return bfd_from(kRouter, frame) || bfd_from(kOurs, frame); };
  edit_neighbour(vpn.branch(1), [](config::Neighbour& neighbour) { neighbour.bfd.reset(); });
  vpn.run_for(30s);
  edit_neighbour(vpn.west, [](config::Neighbour& neighbour) { neighbour.bfd.emplace(); });
  vpn.run_for(300s);
  EXPECT_EQ(peer()["resets"], 0);
}

TEST_F(BfdUsers, AMultihopNeighbourLeavesARoutesSessionAlone) {
  run_routers_bfd();
  set_route(config::Bfd{});
  vpn.run_for(7s);
  set_multihop(vpn.west, 2);
  EXPECT_TRUE(stays_routed_for(7s));
  edit_neighbour(vpn.west, [](config::Neighbour& neighbour) { neighbour.bfd.emplace(); });
  EXPECT_TRUE(stays_routed_for(7s));
  set_multihop(vpn.west, 0);
  EXPECT_TRUE(stays_routed_for(7s));
}

TEST_F(BfdUsers, ARouteIsAlsoKeptByTheMultihopSessionWithItsNextHop) {
  for (Router* each : {&vpn.west, &vpn.branch(1)}) set_multihop(*each, 2);
  peer_with_bfd();
  set_route(config::Bfd{});
  EXPECT_TRUE(stays_routed_for(7s));
  vpn.branch(1).crash();
  EXPECT_FALSE(stays_routed_for(1s));
}

TEST_F(BfdUsers, AdminDownKeepsARouteWhoseSessionWasNeverUp) {
  vpn.run_for(1s);
  set_route(config::Bfd{});
  for (int second = 0; second < 8; ++second) {
    say({.state = wire::BfdState::admin_down,
         .multiplier = 3,
         .my_discriminator = 5,
         .required_rx_us = 300'000});
    ASSERT_TRUE(stays_routed_for(1s));
  }
}

TEST_F(BfdUsers, ASessionThatIsWantedAgainMustComeUpAgain) {
  stop_bgp();
  run_routers_bfd();
  set_route(config::Bfd{});
  vpn.run_for(7s);
  set_route(std::nullopt);
  vpn.drops = [](const Sent& frame) { return bfd_from(kRouter, frame).has_value(); };
  vpn.run_for(1s);
  set_route(config::Bfd{});
  EXPECT_TRUE(stays_routed_for(4s));
  EXPECT_FALSE(stays_routed_for(2s));
}

TEST_F(BfdUsers, SlowTimersAtEitherEndWithdrawNothing) {
  stop_bgp();
  for (const uint32_t interval_ms : {10'000U, 300U}) {
    // Its next periodic packet is far off, and it sends none for a change of state.
    forwarding::BfdSession router(vpn.now, interval_ms);
    router.configure(vpn.now, config::Bfd{.interval_ms = 10'000});
    std::vector<wire::BfdPacket> heard;
    vpn.tap = [&](const Sent& frame) {
      if (const auto packet = bfd_from(kOurs, frame)) heard.push_back(*packet);
    };
    set_route(config::Bfd{.interval_ms = interval_ms});
    for (const Time end = vpn.now + 8s; vpn.now < end;) {
      ASSERT_TRUE(stays_routed_for(50ms));
      for (const wire::BfdPacket& packet : std::exchange(heard, {})) router.on_packet(vpn.now, packet);
      while (const auto packet = router.poll_output(vpn.now)) {
        if (packet->final) say(*packet);
      }
    }
    vpn.tap = {};
    set_route(std::nullopt);
    vpn.run_for(40s);
  }
}

TEST_F(BfdUsers, ASharedSessionHasTheShortestInterval) {
  run_routers_bfd({.interval_ms = 100});
  set_route(config::Bfd{.interval_ms = 100, .multiplier = 3});
  vpn.west.configure(vpn.now, [](config::Customer& customer) {
    customer.static_routes.push_back({.prefix = prefix("172.25.0.0/24"),
                                      .via = {ip(kRouter)},
                                      .bfd = config::Bfd{.interval_ms = 1500, .multiplier = 1}});
  });
  ASSERT_TRUE(stays_routed_for(7s));
  vpn.branch(1).crash();
  EXPECT_FALSE(stays_routed_for(400ms));
}

using MultihopNeighbour = BfdUsers;

TEST_F(MultihopNeighbour, GetsItsRoutesAcrossANarrowLink) {
  set_multihop(vpn.west, 3);
  vpn.drops = [](const Sent& frame) { return frame.port.vni == kCircuit && frame.bytes.size() > 600; };
  vpn.branch(0).configure(vpn.now,
                          [](config::Customer& customer) { customer.policies[1].terms = {{.name = "all"}}; });
  EXPECT_TRUE(vpn.run_until([&] { return vpn.converged(); }, 30s));
  EXPECT_EQ(peer()["resets"], 0);
}

}  // namespace
}  // namespace perch::test

// src/io/bfd/README.md: BFD runs at the gate while it is Up, whatever the hosts do.

#include "fence_check.h"
#include "fib/stream.h"
#include "seats_fixture.h"
#include "wire/bfd.h"
#include "wire/tagged_frame.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

std::optional<wire::BfdPacket> bfd_in(Bytes frame) {
  const auto ethernet = wire::parse_ethernet(frame);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  return packet ? wire::parse_bfd(*packet) : std::nullopt;
}

class GateBfd : public SeatsTest {
 protected:
  explicit GateBfd(std::string forwarding = {})
      : SeatsTest({.name = "c", .sessions = {6, 6}, .ipv6 = 0.5, .bfd = 1, .bfd_ms = 50},
                  {.io_nodes = 3, .hosts = 4},
                  {.pps = 1000, .size_bytes = 128, .framing = lab::LoadFraming::plain},
                  std::move(forwarding)) {
    for (Machine* node : site.io_nodes()) node->set_tap(std::bind_front(&FenceCheck::observe, &fence));
    underlay.set_filter(
        [this](Ipv4Address from, const Datagram& datagram) { return observe(from, datagram); });
  }

  void start() {
    start_customers();
    timeline.run_for(3s);
    not_up = with_hosts = from_gates = 0;
  }

  bool observe(Ipv4Address from, const Datagram& datagram) {
    if (datagram.peer.port == kFabricPort) {
      for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
        with_hosts += record.header.kind == wire::RecordKind::frame && bfd_in(record.payload);
        if (record.header.kind == wire::RecordKind::table) note_published(datagram.peer.address, record);
      });
      return false;
    }
    const bool is_ours = std::ranges::count(site.io_nodes(), from, &Machine::address) != 0;
    bool has_bfd = false;
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes tagged) {
      Buffer copy;
      wire::Frame frame{{vni}, tagged};
      wire::remove_tags(frame, copy);
      const auto packet = bfd_in(frame.bytes);
      if (!packet) return;
      has_bfd = true;
      not_up += packet->state != wire::BfdState::up;
      if (!is_ours) return;
      ++from_gates;
      if (packet->state == wire::BfdState::up) first_up.try_emplace(packet->my_discriminator, timeline.now());
      if (packet->diagnostic == wire::BfdDiagnostic::detection_time_expired) ++timeouts;
    });
    return has_bfd && !is_ours && are_routers_silent;
  }

  void note_published(Ipv4Address to, const wire::Record& record) {
    const auto message = load<fib::Message>(record.payload).value();
    const auto* bfd = std::get_if<fib::BfdMessage>(&message.body);
    const auto* changes = bfd != nullptr ? std::get_if<fib::BfdChanges>(&bfd->body) : nullptr;
    if (changes == nullptr) return;
    for (const fib::BfdEntry& entry : changes->sessions)
      published[to].try_emplace(entry.discriminator(), timeline.now());
  }

  void expect_that_bfd_stayed_up() {
    EXPECT_EQ(not_up, 0);
    from_gates = with_hosts = 0;
    timeline.run_for(1s);
    EXPECT_GE(from_gates, 4 * 20);
    EXPECT_LE(from_gates, 4 * 27);
    EXPECT_EQ(with_hosts, 0);
  }

  FenceCheck fence{[](const std::string& what) { ADD_FAILURE() << what; }};
  int not_up = 0;
  int with_hosts = 0;
  int from_gates = 0;
  int timeouts = 0;
  bool are_routers_silent = false;
  std::map<uint32_t, Time> first_up;
  std::map<Ipv4Address, std::map<uint32_t, Time>> published;
};

TEST_F(GateBfd, CostsTheHostsNothing) {
  start();
  expect_that_bfd_stayed_up();
}

TEST_F(GateBfd, SaysUpOnlyOnceTheStandbyHasTheSession) {
  start();
  ASSERT_EQ(first_up.size(), 4u);
  for (const auto& [discriminator, at] : first_up)
    EXPECT_LT(published[holder_of("standby").address()].at(discriminator), at);
}

TEST_F(GateBfd, OutlastsAStallOfAllHosts) {
  start();
  for (Machine* host : site.hosts()) host->pause();
  timeline.run_for(1500ms);
  for (Machine* host : site.hosts()) host->resume();
  timeline.run_for(5s);
  expect_that_bfd_stayed_up();
  EXPECT_EQ(resets(), 0u);
}

TEST_F(GateBfd, IsAdoptedByASandboxThatStartsFromConfig) {
  start();
  const Site::Machines lost{&holder_of("owner"), &holder_of("shadow")};
  for (Machine* host : lost) host->power_off();
  timeline.run_for(2s);
  EXPECT_TRUE(timeline.run_until(60s, [&] { return outside.shard().progress().converged(); }));
  timeline.run_for(10s);
  expect_that_bfd_stayed_up();
  const Json shown = get(customer + "/show/peers");
  for (const Json& peer : shown.at("peers")) {
    if (peer["role"] != "customer") continue;
    EXPECT_EQ(peer["bfd"]["state"], "up") << peer;
  }

  are_routers_silent = true;
  timeline.run_for(250ms);
  EXPECT_GE(timeouts, 4) << "the new sandbox hears of a timeout";
}

TEST_F(GateBfd, StopsWithTheLastRoutes) {
  start();
  for (Machine* host : site.hosts()) host->power_off();
  timeline.run_for(100s);
  expect_that_bfd_stayed_up();
  timeline.run_for(8s);
  from_gates = 0;
  timeline.run_for(5s);
  EXPECT_EQ(from_gates, 0);
}

TEST_F(GateBfd, StopsForNeighboursThatAreShutDownOrRemovedWhileNoHostIsLeft) {
  start();
  for (Machine* host : site.hosts()) host->power_off();
  timeline.run_for(3s);
  Json config = lab_config();
  config["neighbours"][0]["shutdown"] = true;
  config["neighbours"].erase(1);
  apply(config);
  timeline.run_for(2s);
  first_up.clear();
  timeline.run_for(1s);
  EXPECT_EQ(first_up.size(), 2u);
}

TEST_F(GateBfd, TellsTheSandboxOfATimeoutAtOnce) {
  start();
  are_routers_silent = true;
  timeline.run_for(95ms);
  EXPECT_EQ(timeouts, 0);
  timeline.run_for(60ms);
  EXPECT_EQ(timeouts, 4);
  are_routers_silent = false;
  EXPECT_TRUE(timeline.run_until(60s, [&] { return outside.shard().progress().converged(); }));
  timeline.run_for(5s);
  not_up = 0;
  expect_that_bfd_stayed_up();
}

TEST_F(GateBfd, KeepsATimeoutForTheNextOwner) {
  start();
  holder_of("owner").power_off();
  are_routers_silent = true;
  timeline.run_for(600ms);
  EXPECT_GE(timeouts, 4);
}

TEST_F(GateBfd, DisablesADeadNextHopWhileNoHostIsLeft) {
  start();
  Machine& gate = holder_of("gate");
  for (Machine* host : site.hosts()) host->power_off();
  timeline.run_for(3s);
  size_t sent_to_routers = 0;
  gate.set_tap([&](const Machine&, runtime::Socket, bool sent, const Datagram& datagram) {
    if (sent && datagram.peer.address == switch_address(lab::SwitchRole::customers))
      std::ignore = wire::for_each_frame(datagram.bytes,
                                         [&](Vni, Bytes frame) { sent_to_routers += frame.size() > 110; });
  });
  timeline.run_for(1s);
  EXPECT_GT(sent_to_routers, 100u);
  are_routers_silent = true;
  timeline.run_for(10s);
  sent_to_routers = 0;
  timeline.run_for(1s);
  EXPECT_GT(sent_to_routers, 100u) << "they still answer ARP";
  underlay.cut(switch_address(lab::SwitchRole::customers), gate.address());
  timeline.run_for(4500ms);
  sent_to_routers = 0;
  timeline.run_for(1s);
  EXPECT_EQ(sent_to_routers, 0u);
}

TEST_F(GateBfd, TakesNoPacketThatWaitsInItsSocketForSilence) {
  start();
  holder_of("gate").leave_outside_unread_for(400ms);
  timeline.run_for(3s);
  EXPECT_EQ(timeouts, 0);
}

// The parameters are the member, who forwards, and a shift against the packets and the heartbeats.
class GateBfdFault : public GateBfd,
                     public testing::WithParamInterface<std::tuple<std::string, std::string, int>> {
 protected:
  GateBfdFault() : GateBfd(std::get<1>(GetParam())) {}

  Machine& start_and_pick() {
    start();
    Machine& member = holder_of(std::get<0>(GetParam()).c_str());
    timeline.run_for(std::get<2>(GetParam()) * 13ms);
    return member;
  }
};

TEST_P(GateBfdFault, OutlastsItsLoss) {
  start_and_pick().power_off();
  timeline.run_for(8s);
  expect_that_bfd_stayed_up();
  EXPECT_EQ(resets(), 0u);
}

TEST_P(GateBfdFault, OutlastsItsStall) {
  Machine& member = start_and_pick();
  member.pause();
  timeline.run_for(300ms);
  member.resume();
  timeline.run_for(8s);
  expect_that_bfd_stayed_up();
  EXPECT_EQ(resets(), 0u);
}

TEST_P(GateBfdFault, OutlastsItsDrain) {
  const std::string node = start_and_pick().name();
  call("POST", "drain", {{"nodes", {node}}});
  timeline.run_for(8s);
  EXPECT_NE(holder_of(std::get<0>(GetParam()).c_str()).name(), node);
  expect_that_bfd_stayed_up();
  expect_that_nobody_noticed();
}

INSTANTIATE_TEST_SUITE_P(Members, GateBfdFault,
                         testing::Combine(testing::Values("owner", "shadow", "gate", "standby"),
                                          testing::Values("gate", "host"), testing::Range(0, 4)));

}  // namespace
}  // namespace perch::sim

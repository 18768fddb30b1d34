#include "io/underlay/gateway_watch.h"

#include <set>

#include <gtest/gtest.h>

#include "wire/arp.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

constexpr Ipv4Address kSwitch{0xc0000201};
constexpr Ipv4Address kFirst{0x64400001};
constexpr Ipv4Address kSecond{0x64400002};

class Gateways : public testing::Test, public runtime::Network {
 protected:
  Gateways() {
    watch_.configure(now_, Revision{1},
                     {.vni = Vni{1}, .switches = {{kSwitch, 4789}}, .gateways = {kFirst, kSecond}});
  }

  // Returns of whom the sandboxes were told.
  std::vector<Ipv4Address> run_for(Duration time) {
    std::vector<Ipv4Address> told;
    for (const Time end = now_ + time; now_ < end; now_ += 1ms) {
      for (const Buffer& reply : std::exchange(replies_, {}))
        EXPECT_TRUE(watch_.take_reply({{Vni{1}, kSwitch}, reply}));
      std::ranges::copy(watch_.poll(now_), std::back_inserter(told));
    }
    return told;
  }

  std::set<Ipv4Address> dead;

 private:
  void send(runtime::Socket /*socket*/, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) {
      const auto frame = wire::parse_ethernet(datagram.bytes.subspan(wire::kVxlanHeaderBytes));
      const wire::Arp probe = wire::parse_arp(frame.value().payload).value();
      if (dead.contains(probe.target)) continue;
      Writer out(replies_.emplace_back(wire::kArpFrameBytes));
      wire::write_arp_frame(
          out, probe.sender_mac,
          {wire::ArpOperation::reply, {{2, 0, 0, 0, 0, 1}}, probe.target, probe.sender_mac});
    }
  }
  [[nodiscard]] Time now() const override { return now_; }
  runtime::StreamId connect(Endpoint /*to*/) override { return {}; }
  void send(runtime::StreamId /*stream*/, Bytes /*message*/) override {}
  void close(runtime::StreamId /*stream*/) override {}
  [[nodiscard]] size_t backlog(runtime::StreamId /*stream*/) const override { return 0; }

  Time now_{1000s};
  GatewayWatch watch_{"io-0", *this};
  std::vector<Buffer> replies_;
};

TEST_F(Gateways, OneThatDiesIsNamedSoonAndOnlyAFewTimes) {
  for (int deaths = 0; deaths < 2; ++deaths) {
    dead = {};
    EXPECT_TRUE(run_for(1s).empty());
    dead = {kSecond};
    EXPECT_EQ(run_for(650ms).at(0), kSecond);
    EXPECT_LT(run_for(60s).size(), 8u);
  }
}

TEST_F(Gateways, OneThatHasNeverAnsweredAProbeIsNotNamed) {
  dead = {kSecond};
  EXPECT_TRUE(run_for(5s).empty());
}

TEST_F(Gateways, NoneIsNamedWhileAllAreSilent) {
  run_for(1s);
  dead = {kFirst, kSecond};
  EXPECT_TRUE(run_for(5s).empty());
}

}  // namespace
}  // namespace perch::io

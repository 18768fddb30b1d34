#include "io/underlay/gateway_watch.h"

#include <set>

#include <gtest/gtest.h>

#include "io/underlay/reachability.h"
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
    paths_.gateways().configure(Revision{1}, {.gateways = {kFirst, kSecond}});
    proto::Switches list;
    proto::Switch& its_switch = *list.add_switches();
    its_switch.set_address(kSwitch.value);
    for (const IpAddress& gateway : {IpAddress::from(kFirst), IpAddress::from(kSecond)}) {
      proto::Switch::Router& router = *its_switch.add_routers();
      router.set_vni(1);
      router.set_address(gateway.bytes().data(), gateway.bytes().size());
    }
    paths_.set_switches(now_, list);
  }

  // Returns of whom the sandboxes were told.
  std::vector<Ipv4Address> run_for(Duration time) {
    std::vector<Ipv4Address> told;
    for (const Time end = now_ + time; now_ < end; now_ += 1ms) {
      for (const Buffer& reply : std::exchange(replies_, {}))
        EXPECT_TRUE(paths_.take_reply(now_, {{Vni{1}, kSwitch}, reply}));
      paths_.poll(now_);
      std::ranges::copy(paths_.gateways().poll(now_), std::back_inserter(told));
    }
    return told;
  }

  void become_a_gate() { paths_.set_echo_address(CustomerId{1}, Ipv4Address{0x64408001}); }

  std::set<Ipv4Address> dead;
  std::set<Ipv4Address> not_forwarding;

 private:
  void send(runtime::Socket /*socket*/, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) {
      const Bytes bytes = datagram.bytes.subspan(wire::kVxlanHeaderBytes);
      if (const auto echo = parse_echo(bytes)) {
        if (!not_forwarding.contains(echo->gateway)) replies_.push_back(copy_of(bytes));
        continue;
      }
      const auto frame = wire::parse_ethernet(bytes);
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
  Reachability paths_{"io-0", *this};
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

TEST_F(Gateways, OneThatStopsReturningEchoesIsNamedWhileTheOtherDoesNot) {
  become_a_gate();
  EXPECT_TRUE(run_for(2s).empty());
  not_forwarding = {kSecond};
  EXPECT_EQ(run_for(2s).at(0), kSecond);
  EXPECT_LT(run_for(60s).size(), 8u);
  not_forwarding = {};
  run_for(2s);
  not_forwarding = {kFirst, kSecond};
  EXPECT_TRUE(run_for(10s).empty());
}

TEST_F(Gateways, NoneIsNamedWhileAllAreSilent) {
  run_for(1s);
  dead = {kFirst, kSecond};
  EXPECT_TRUE(run_for(5s).empty());
}

}  // namespace
}  // namespace perch::io

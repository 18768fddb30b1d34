// `control_pps` counts frames, so no frame may cost a host much more than the others, unless it counts for
// more.

#include <gtest/gtest.h>

#include "net/vpn.h"
#include "runtime/system.h"
#include "sandbox/control_plane.h"
#include "tcp/segment.h"
#include "wire/bfd.h"

namespace perch::test {
namespace {

const wire::Hop kFromRouter{{Vni{101}}, mac(11), mac(2)};
const IpAddress kRouter = ip("192.168.1.2");
const IpAddress kOurs = ip("192.168.1.1");

// A sandbox with that many more circuits, each with a neighbour.
class Target {
 public:
  explicit Target(uint32_t offices) : sandbox_(now_, config_with(offices), 1) {
    sandbox_.restart(now_, std::nullopt, {nowhere_, nowhere_});
  }

  void send(const Sent& frame) { sandbox_.on_frame(now_, frame.frame(), {nowhere_, nowhere_}); }

  uint32_t bfd_discriminator() {
    send(arp(kFromRouter, wire::ArpOperation::reply, kRouter, kOurs));
    Capture sent;
    sandbox_.poll(now_, {sent, nowhere_});
    for (const Sent& frame : sent.take()) {
      const auto packet = wire::parse_ip(frame.ethernet());
      if (const auto control = packet ? wire::parse_bfd(*packet) : std::nullopt)
        return control->my_discriminator;
    }
    ADD_FAILURE() << "it sent no BFD";
    return 0;
  }

  // The least of several tries, as other work on the machine disturbs some.
  Duration cost_of(const std::vector<Sent>& frames) {
    Duration least = Duration::max();
    for (int tries = 0; tries < 10; ++tries, now_ += 20ms) {
      const Duration start = runtime::thread_cpu_time();
      for (int i = 0; i < 200; ++i) std::ranges::for_each(frames, std::bind_front(&Target::send, this));
      least = std::min(least, runtime::thread_cpu_time() - start);
      std::ignore = sandbox_.take_journal(now_, false);
    }
    EXPECT_EQ(over_limit(), 0u);
    return least;
  }

  [[nodiscard]] uint64_t over_limit() const {
    return sandbox_.counts().drops[raw(forwarding::Drop::control_limit)];
  }

 private:
  static config::Router config_with(uint32_t offices) {
    config::Router config = Vpn::provider_edge(1, {.every_feature = false});
    config::Customer& customer = config.customer;
    customer.neighbours[0].bfd = config::Bfd{};
    for (uint32_t n = 0; n < offices; ++n) {
      config::Circuit circuit = customer.circuits[0];
      circuit.vni = Vni{1000 + n};
      circuit.addresses = {prefix(fmt::format("172.{}.{}.1/24", 16 + n / 256, n % 256))};
      customer.circuits.push_back(circuit);
      customer.neighbours.push_back(
          {.address = ip(fmt::format("172.{}.{}.2", 16 + n / 256, n % 256)), .asn = 65001});
    }
    return config;
  }

  Time now_{1h};
  sandbox::Discard nowhere_;
  sandbox::Sandbox sandbox_;
};

Sent bfd(wire::BfdState state, uint32_t your_discriminator) {
  Capture out;
  wire::add_bfd_frame(out, kFromRouter, kRouter, kOurs,
                      {.state = state,
                       .multiplier = 3,
                       .my_discriminator = 5,
                       .your_discriminator = your_discriminator,
                       .required_rx_us = 1000});
  return out.take().front();
}

Sent segment(size_t payload_bytes, std::string_view md5_key) {
  struct Sink final : tcp::SegmentSink {
    MutableBytes add_segment(const tcp::Tuple& /*tuple*/, size_t size) override {
      return bytes = Buffer(size);
    }
    Buffer bytes;
  } sink;
  tcp::send({.local = kRouter, .remote = kOurs, .remote_port = 179}, {.flags = tcp::kAck},
            Buffer(payload_bytes), md5_key, sink);
  return frame_of(kFromRouter, packet_of({kRouter, kOurs, wire::Protocol::tcp, 255}, sink.bytes));
}

uint64_t admitted_of(const Sent& frame) {
  constexpr uint64_t kOffered = 20'000;
  Target target(0);
  for (uint64_t i = 0; i < kOffered; ++i) target.send(frame);
  return kOffered - target.over_limit();
}

TEST(ControlCost, ArpCostsNoMoreWhilePacketsWait) {
  const std::vector frames{arp(kFromRouter, wire::ArpOperation::reply, kRouter, kOurs)};
  Target target(30);
  const Duration alone = target.cost_of(frames);
  for (int n = 0; n < 600; ++n)
    target.send(frame_of(kFromRouter, udp({"192.168.1.2", fmt::format("172.16.{}.50", n % 30)})));
  EXPECT_LT(target.cost_of(frames), 5 * alone);
}

TEST(ControlCost, FlappingBfdCostsNoMoreBesideManyNeighbours) {
  const auto cost_beside = [](uint32_t offices) {
    Target target(offices);
    const uint32_t ours = target.bfd_discriminator();
    return target.cost_of({bfd(wire::BfdState::down, ours), bfd(wire::BfdState::init, ours)});
  };
  EXPECT_LT(cost_beside(1000), 5 * cost_beside(0));
}

TEST(ControlCost, LongFramesCountForMoreAndSignedOnesForMoreStill) {
  const uint64_t burst = admitted_of(segment(19, ""));
  EXPECT_EQ(admitted_of(segment(19, "secret")), burst);
  EXPECT_EQ(admitted_of(segment(1460, "")), burst);
  EXPECT_NEAR(admitted_of(segment(9000, "")), burst / 6.0, 2);
  EXPECT_NEAR(admitted_of(segment(9000, "secret")), burst / 18.0, 2);
}

}  // namespace
}  // namespace perch::test

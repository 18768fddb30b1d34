#include <gmock/gmock.h>

#include "config/validate.h"
#include "edge.h"

namespace perch::test {
namespace {

using forwarding::BfdSession;
using testing::ElementsAre;
using wire::BfdState;
using Change = BfdSession::Change;

struct End {
  BfdSession session;
  std::vector<Change> changes;
  std::vector<Time> sent_at;
  bool heard = true;

  void note(Change change) {
    if (change != Change::none) changes.push_back(change);
  }
};

class Bfd : public testing::Test {
 protected:
  void SetUp() override {
    a.session.configure(now, config::Bfd{100, 3});
    b.session.configure(now, config::Bfd{100, 3});
    run_for(3s);
  }

  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end; now += 1ms) {
      step(a, b);
      step(b, a);
    }
  }

  void step(End& from, End& to) {
    if (from.session.next_deadline() > now) return;
    from.note(from.session.expire(now));
    while (const auto packet = from.session.poll_output(now)) {
      EXPECT_FALSE(packet->poll && packet->final);
      from.sent_at.push_back(now);
      if (from.heard) to.note(to.session.on_packet(now, *packet));
    }
  }

  Time now{1h};
  End a{{now, 1}};
  End b{{now, 2}};
};

TEST_F(Bfd, ComesUpAndSendsWithJitter) {
  EXPECT_THAT(a.changes, ElementsAre(Change::up));
  a.sent_at.clear();
  run_for(20s);
  std::vector<Duration> gaps;
  for (size_t i = 1; i < a.sent_at.size(); ++i) gaps.push_back(a.sent_at[i] - a.sent_at[i - 1]);
  EXPECT_EQ(std::ranges::min(gaps), 75ms);
  EXPECT_EQ(std::ranges::max(gaps), 100ms);
}

TEST_F(Bfd, FailsAtBothEndsWhenOneWayIsCutAndThenRecovers) {
  b.heard = false;
  run_for(b.sent_at.back() + 299ms - now);
  EXPECT_THAT(a.changes, ElementsAre(Change::up));
  run_for(3ms);
  EXPECT_THAT(a.changes, ElementsAre(Change::up, Change::failed));
  EXPECT_THAT(b.changes, ElementsAre(Change::up, Change::failed));
  b.heard = true;
  run_for(3s);
  EXPECT_THAT(a.changes, ElementsAre(Change::up, Change::failed, Change::up));
}

TEST_F(Bfd, TimersChangeWithoutAFailure) {
  for (const uint32_t interval_ms : {2000u, 100u, 700u}) {
    a.session.configure(now, config::Bfd{5000, 3});
    a.session.configure(now, config::Bfd{interval_ms, 3});
    run_for(20s);
    EXPECT_EQ(b.session.detection_time(), 3 * interval_ms * 1ms);
    EXPECT_EQ(b.session.transmit_interval(), interval_ms * 1ms);
  }
  EXPECT_THAT(a.changes, ElementsAre(Change::up));
  EXPECT_THAT(b.changes, ElementsAre(Change::up));
}

TEST_F(Bfd, SlowsDownOnlyOnceThePeerHasConfirmed) {
  a.session.configure(now, config::Bfd{2000, 3});
  b.heard = false;
  run_for(150ms);
  EXPECT_EQ(a.session.transmit_interval(), 100ms);
}

TEST_F(Bfd, WithAMultiplierOfOneOutlastsThePeersShorterInterval) {
  a.session.configure(now, config::Bfd{100, 1});
  for (int round = 0; round < 20; ++round) {
    b.session.configure(now, config::Bfd{2000, 3});
    run_for(5s + round * 77ms);
    b.session.configure(now, config::Bfd{500, 3});
    run_for(5s);
  }
  EXPECT_THAT(b.changes, ElementsAre(Change::up));
}

TEST(BfdPoll, IsNotEndedByTheFinalOfTheHandshakes) {
  Time now{1h};
  BfdSession session(now, 1);
  session.configure(now, config::Bfd{5000, 3});
  const auto hear = [&](BfdState state, bool final) {
    const uint32_t ours = state == BfdState::down ? 0 : session.discriminator();
    session.on_packet(now, {.state = state,
                            .final = final,
                            .multiplier = 3,
                            .my_discriminator = 5,
                            .your_discriminator = ours,
                            .desired_tx_us = 1'000'000,
                            .required_rx_us = 1'000'000});
  };
  const auto polls = [&] { return session.poll_output(now, /*is_awaited=*/true).value().poll; };
  hear(BfdState::down, false);
  ASSERT_TRUE(polls());
  hear(BfdState::up, false);
  ASSERT_TRUE(polls());
  hear(BfdState::up, true);
  EXPECT_EQ(session.transmit_interval(), 1s);
  now += 1s;
  EXPECT_TRUE(polls());
  hear(BfdState::up, true);
  EXPECT_EQ(session.transmit_interval(), 5s);
}

TEST_F(Bfd, RemovingItIsNoFailure) {
  a.session.configure(now, std::nullopt);
  run_for(10s);
  EXPECT_TRUE(a.session.is_finished());
  EXPECT_EQ(b.session.state(), BfdState::down);
  EXPECT_THAT(b.changes, ElementsAre(Change::up));
}

TEST_F(Bfd, ResumingForgivesOurOwnDeafness) {
  now += 5s;
  a.session.resume(now);
  b.session.resume(now);
  run_for(5s);
  EXPECT_THAT(a.changes, ElementsAre(Change::up));
}

TEST(BfdOnTheWire, ComesUpInBothFamiliesButOnlyFromOneHopAway) {
  for (const auto& [peer, own] :
       {std::pair{ip("192.0.2.2"), ip("192.0.2.1")}, {ip("2001:db8:a::2"), ip("2001:db8:a::1")}}) {
    config::Router config = edge_config();
    config.customer.neighbours = {{.address = peer, .bfd = config::Bfd{}}};
    Edge edge(config);
    edge.run_for(1s);
    const wire::BfdPacket hello = wire::parse_bfd(edge.unanswered.at(0).packet()).value();
    const auto answer = [&, peer = peer, own = own](Vni circuit, uint8_t ttl) {
      Capture out;
      wire::add_bfd_frame(out, Edge::hop_on(circuit), peer, own,
                          {.state = BfdState::init,
                           .multiplier = 3,
                           .my_discriminator = 5,
                           .your_discriminator = hello.my_discriminator,
                           .desired_tx_us = 300'000,
                           .required_rx_us = 300'000});
      Sent frame = out.take().front();
      wire::set_ttl(MutableBytes(frame.bytes).subspan(wire::kEthernetHeaderBytes), ttl);
      edge.send(frame);
    };
    answer(kWest, 254);
    answer(kEast, 255);
    EXPECT_THAT(edge.bfd_changes, ElementsAre());
    answer(kWest, 255);
    edge.run_for(901ms);
    EXPECT_THAT(edge.bfd_changes, ElementsAre(true, false));
  }
}

TEST(BfdOnTheWire, IsKnownByItsDiscriminatorFromAnySourceOnTheCircuit) {
  config::Router config = edge_config();
  config.customer.neighbours = {{.address = ip("2001:db8:a::2"), .bfd = config::Bfd{}}};
  Edge edge(config);
  edge.run_for(1s);
  const uint32_t ours = wire::parse_bfd(edge.unanswered.at(0).packet()).value().my_discriminator;
  const auto send_for_2_s = [&](Vni circuit, const char* source, uint32_t discriminator) {
    for (int count = 0; count < 10; ++count, edge.run_for(200ms)) {
      Capture out;
      wire::add_bfd_frame(out, Edge::hop_on(circuit), ip(source), ip("2001:db8:a::1"),
                          {.state = BfdState::init,
                           .multiplier = 3,
                           .my_discriminator = 5,
                           .your_discriminator = discriminator,
                           .desired_tx_us = 300'000,
                           .required_rx_us = 300'000});
      edge.send(out.take().front());
    }
  };
  send_for_2_s(kEast, "2001:db8:a::100", ours);
  send_for_2_s(kWest, "2001:db8:a::100", ours + 1);
  EXPECT_THAT(edge.bfd_changes, ElementsAre());
  for (const char* source : {"2001:db8:a::2", "2001:db8:a::100", "fe80::2"})
    send_for_2_s(kWest, source, ours);
  EXPECT_THAT(edge.bfd_changes, ElementsAre(true));
}

TEST(BfdOnTheWire, SpeaksAtOnceThroughANewGate) {
  config::Router config = edge_config();
  config.customer.neighbours = {{.address = ip("192.0.2.2"), .bfd = config::Bfd{}}};
  Edge edge(config);
  const auto is_bfd = [](const Sent& frame) {
    return wire::parse_ethernet(frame.bytes)->type == wire::EtherType::ipv4 &&
           wire::parse_bfd(frame.packet());
  };
  edge.run_for(5s);
  for (edge.unanswered.clear(); std::ranges::none_of(edge.unanswered, is_bfd);) edge.run_for(1ms);
  edge.unanswered.clear();
  edge.links.announce(edge.now);
  edge.run_for(1ms);
  EXPECT_EQ(std::ranges::count_if(edge.unanswered, is_bfd), 1);
}

// Any host on any circuit may call itself fe80::2.
TEST(LinkLocalBfd, CannotBeFailedFromAnotherCircuit) {
  const IpAddress own = ip("fe80::1");
  const IpAddress peer = ip("fe80::2");
  config::Router config = edge_config();
  config.customer.name = "acme";
  config.customer.circuits[0].addresses.push_back({own, 64});
  config.customer.neighbours = {{.address = peer, .asn = 65001, .bfd = config::Bfd{}}};
  ASSERT_FALSE(config::validate(config.customer));
  Edge edge(config);
  const auto send = [&](Vni circuit, BfdState state, uint32_t your_discriminator) {
    Capture out;
    wire::add_bfd_frame(out, Edge::hop_on(circuit), peer, own,
                        {.state = state,
                         .multiplier = 3,
                         .my_discriminator = 5,
                         .your_discriminator = your_discriminator,
                         .desired_tx_us = 300'000,
                         .required_rx_us = 300'000});
    edge.send(out.take().front());
  };
  edge.stations[peer] = {mac(0x99)};
  edge.run_for(10s);
  send(kWest, BfdState::init, wire::parse_bfd(edge.unanswered.back().packet()).value().my_discriminator);
  ASSERT_THAT(edge.bfd_changes, ElementsAre(true));

  send(kEast, BfdState::down, 0);
  EXPECT_THAT(edge.bfd_changes, ElementsAre(true));
}

}  // namespace
}  // namespace perch::test

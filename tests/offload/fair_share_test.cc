// A core whose receive queue is offered more than it can forward, in virtual time.

#include "fib/fair_share.h"

#include <deque>

#include <gtest/gtest.h>

#include "../fib/gate.h"
#include "../known_bug.h"
#include "offload/core_counters.h"
#include "offload/share_control.h"

namespace perch::offload {
namespace {

struct Source {
  test::Sent frame;
  double pps = 0;
  double due = 0;
  uint64_t passed = 0;
  uint64_t lost = 0;
};

// As a card under XDP. The core forwards 2 million packets a second, and drops 10 million.
class FullQueue : public testing::Test {
 protected:
  FullQueue() {
    tables_.renew(owner_, kNever);
    for (uint8_t id = 1; id <= 3; ++id) {
      fib::Vrf& vrf = *vrfs_.emplace_back(fib::Vrf::create(tables_, fib::config_of(id)));
      vrf.begin_table();
      EXPECT_TRUE(vrf.apply({}, fib::table_of(id)));
      vrf.commit_table();
      vrf.set_usable(true);
      vrf.allow_kernel(true);
      vrf.set_lease({{{{owner_, owner_}}}});
    }
  }

  static test::Sent data_of(uint8_t id) { return fib::from_west({.from = "10.1.0.1", .to = "10.2.0.1"}, id); }
  static test::Sent control_of(uint8_t id) {
    return fib::from_west({.from = "192.0.2.2", .to = "192.0.2.1"}, id);
  }

  // The sources' counts begin anew.
  void run_for(Duration span) {
    for (Source* source : sources_) source->passed = source->lost = 0;
    for (const Duration end = now_ + span; now_ < end;) run_interval();
  }

  void stall_for(Duration span) { pass(span); }

  Source flood{data_of(1)};
  Source flooders_bfd{control_of(1), 100};
  Source light{data_of(2), 100'000};
  Source lights_bfd{control_of(2), 100};
  Source second_flood{data_of(3)};
  ShareControl control;

 private:
  static constexpr size_t kRing = 4096;
  static constexpr size_t kPoll = 64;

  void run_interval() {
    fib::Lane& lane = tables_.memory().at<fib::Lane>(fib::kLanesAt);
    const Duration began = now_;
    const auto idle_ticks = idle_ / 10ms;
    uint64_t polls = 0;
    for (; now_ < began + ShareControl::kInterval; ++polls) poll();
    const uint64_t packets = std::exchange(lane.packets, 0);
    control.on_sample({.span = now_ - began,
                       .packets = packets,
                       .shed = std::exchange(lane.shed, 0),
                       .polls = polls,
                       .polled = packets,
                       .has_idled = idle_ / 10ms != idle_ticks});
    lane.packet_cost = control.rate() == 0 ? 0 : static_cast<fib::Nanos>(1e9 / control.rate());
  }

  void poll() {
    const size_t packets = std::min(ring_.size(), kPoll);
    Duration took{};
    for (size_t i = 0; i < packets; ++i, ring_.pop_front()) {
      Source& source = *ring_.front();
      const bool is_dropped = is_shed(source.frame);
      ++(is_dropped ? source.lost : source.passed);
      took += is_dropped ? 100ns : 500ns;
    }
    const Duration moderation = packets < kPoll ? 50us : 0us;
    idle_ += moderation;
    pass(took + moderation);
  }

  [[nodiscard]] bool is_shed(const test::Sent& sent) const {
    const fib::UserFrame frame{sent.bytes};
    fib::Packet packet{.now = now_.count(),
                       .vni = raw(sent.port.vni),
                       .via = sent.port.via.value,
                       .frame_bytes = static_cast<uint32_t>(sent.bytes.size()),
                       .stage = fib::Stage::kernel};
    fib::classify(tables_.memory(), frame, packet);
    const fib::Verdict verdict = fib::admit(tables_.memory(), frame, packet);
    return fib::exceeds_share(tables_.memory(), packet, verdict);
  }

  void pass(Duration span) {
    now_ += span;
    for (Source* source : sources_) {
      source->due += source->pps * to_seconds(span);
      const auto arrivals = static_cast<size_t>(source->due);
      source->due -= static_cast<double>(arrivals);
      const size_t fitting = std::min(arrivals, kRing - ring_.size());
      ring_.insert(ring_.end(), fitting, source);
      source->lost += arrivals - fitting;
    }
  }

  fib::Fib tables_;
  fib::Grantor owner_ = tables_.add_grantor();
  std::vector<std::unique_ptr<fib::Vrf>> vrfs_;
  std::array<Source*, 5> sources_{&flood, &second_flood, &flooders_bfd, &light, &lights_bfd};
  std::deque<Source*> ring_;
  Duration now_ = 1s;
  Duration idle_{};
};

TEST_F(FullQueue, CostsOnlyTheDataOfThoseWhoSendMost) {
  flood.pps = 4e6;
  second_flood.pps = 1.5e6;
  run_for(300ms);
  run_for(2s);
  EXPECT_EQ(light.lost + lights_bfd.lost + flooders_bfd.lost, 0u);
  // Dropping and an eighth of idle time leave the core time for 350,000 a second of each.
  EXPECT_GT(flood.passed, 500'000u);
  EXPECT_GT(second_flood.passed, 500'000u);
  EXPECT_TRUE(control.is_overloaded());
}

TEST_F(FullQueue, OfFramesForASandboxCostsOthersNothing) {
  flooders_bfd.pps = 4e6;
  run_for(300ms);
  run_for(1s);
  EXPECT_EQ(light.lost + lights_bfd.lost, 0u);
}

TEST_F(FullQueue, IsNotFilledAgainByAFloodThatComesInPulses) {
  for (int pulse = 0; pulse < 4; ++pulse) {
    flood.pps = 4e6;
    run_for(300ms);
    EXPECT_TRUE(pulse == 0 || light.lost == 0) << pulse;
    flood.pps = 0;
    run_for(2s);
    EXPECT_FALSE(control.is_overloaded());
  }
}

TEST_F(FullQueue, LeavesNoLimitThatCostsALaterCustomerPacketsForLong) {
  flood.pps = 7e6;
  run_for(500ms);
  flood.pps = 0;
  run_for(2s);
  light.pps = 1e6;
  run_for(500ms);
  run_for(1s);
  EXPECT_EQ(light.lost, 0u);
}

TEST_F(FullQueue, LeavesNoLimitThatGoesOnCuttingBurstsShort) {
  flood.pps = 7e6;
  run_for(2s);
  flood.pps = 0;
  const auto lost_of_burst = [&](double packets) {
    light.pps = 0;
    run_for(500ms);
    light.pps = packets / to_seconds(ShareControl::kInterval);
    run_for(ShareControl::kInterval);
    return light.lost;
  };
  for (int burst = 0; burst < 4; ++burst) EXPECT_EQ(lost_of_burst(768), 0u);
  EXPECT_FALSE(control.is_overloaded());
  lost_of_burst(10'000);
  for (int burst = 0; burst < 4; ++burst) EXPECT_EQ(lost_of_burst(10'000), 0u);
}

TEST_F(FullQueue, IsNotAssumedOfACoreThatIsOnlyBusyOrHasStalled) {
  flood.pps = 1.5e6;
  run_for(1s);
  stall_for(100ms);
  run_for(1s);
  EXPECT_EQ(control.rate(), 0);
}

TEST_F(FullQueue, CostsOthersNothingAsTheFloodBegins) {
  const KnownBug bug("KN38b", "light.lost");
  flood.pps = 4e6;
  run_for(300ms);
  EXPECT_EQ(light.lost, 0u);
}

// With no idle time, and `of_eight` samples in eight in which threads have run.
double rate_beside_threads(int of_eight, uint64_t in_a_poll) {
  ShareControl control;
  for (int i = 0; i < 100; ++i) {
    control.on_sample({.span = ShareControl::kInterval,
                       .packets = 50 * in_a_poll,
                       .polls = 50,
                       .polled = 50 * in_a_poll,
                       .has_run_threads = i * of_eight % 8 < of_eight});
  }
  return control.rate();
}

TEST(ShareControl, TellsAQueueThatStandsBesideABusyThreadFromOnesThatLeaveItTheRest) {
  EXPECT_GT(rate_beside_threads(4, 64), 0);
  EXPECT_EQ(rate_beside_threads(4, 90), 0);
  EXPECT_EQ(rate_beside_threads(6, 64), 0);
}

TEST(CoreCounters, AreReadByTheCoresNumberThoughOneIsOffline) {
  const auto queues =
      parse_queue_counters("1f 0 3 0 0 0 0 0 0 4 0 0 0 0 0\nffffffff a 3 0 0 0 0 0 0 4 0 0 2\n",
                           " CPU0 CPU1 CPU2\n NET_TX: 1 2 3\n NET_RX: 40 50 60\n BLOCK: 7 8 9\n");
  ASSERT_EQ(queues.size(), 2u);
  EXPECT_EQ(std::tie(queues.at(2).processed, queues.at(2).dropped, queues.at(2).polls),
            std::tuple(UINT32_MAX, 10u, 60u));
  const auto times =
      parse_core_times("cpu  9 9 9 9 9 9 9 9 0 0\ncpu2 1 2 3 40 5 60 7 8 0 0\nintr 1 2 3 4 5 6 7 8\n");
  ASSERT_EQ(times.size(), 1u);
  EXPECT_EQ(times.at(2).idle, 45u);
  EXPECT_EQ(times.at(2).threads, 6u);
  EXPECT_EQ(times.at(2).interrupts, 67u);
}

TEST(CoreCounters, AreReadWholeAndAnewFromAFileThatStaysOpen) {
  CounterFile stat("/proc/stat");
  CounterFile softnet("/proc/net/softnet_stat");
  CounterFile softirqs("/proc/softirqs");
  const std::string first(stat.read());
  EXPECT_NE(first.find("\nsoftirq "), std::string::npos) << "its last line";
  std::this_thread::sleep_for(30ms);
  EXPECT_NE(stat.read(), first);
  for (int turn = 0; turn < 2; ++turn)
    EXPECT_EQ(parse_queue_counters(softnet.read(), softirqs.read()).size(), parse_core_times(first).size());
  EXPECT_EQ(CounterFile("/proc/no-such-file").read(), "");
}

}  // namespace
}  // namespace perch::offload

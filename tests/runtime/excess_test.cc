// How much of a round an overloaded I/O node gives to the senders that it has diverted.

#include <gtest/gtest.h>

#include "runtime/intake.h"

namespace perch::runtime {
namespace {

// Gives one datagram at a time.
class QueuePort : public Port {
 public:
  explicit QueuePort(size_t& waiting, Duration wait = {}) : waiting_(waiting), wait_(wait) {}

  [[nodiscard]] int fd() const override { return -1; }
  [[nodiscard]] bool is_readable() const override { return waiting_ > 0; }
  std::span<const Datagram> receive() override {
    const size_t count = std::min<size_t>(waiting_, 1);
    waiting_ -= count;
    return {&datagram_, count};
  }
  [[nodiscard]] bool drained() const override { return waiting_ == 0; }
  [[nodiscard]] Duration waited(size_t /*datagram*/) const override { return wait_; }
  void set_batch_bytes(size_t /*bytes*/) override {}
  void resize_receive_buffer(size_t /*bytes*/) override {}
  bool sort_with(const BpfProgram& /*sorter*/) override { return true; }
  size_t send(std::span<const Datagram> datagrams) override { return datagrams.size(); }
  [[nodiscard]] uint64_t receive_drops() const override { return 0; }
  [[nodiscard]] uint64_t send_drops() const override { return 0; }

 private:
  size_t& waiting_;
  Duration wait_;
  Datagram datagram_;
};

// A node that takes 10 µs for a datagram.
class ExcessQueue : public testing::Test, public Node {
 public:
  void on_datagrams(Socket /*socket*/, std::span<const Datagram> /*datagrams*/) override { now_ += 10us; }
  void on_message(StreamId /*stream*/, Bytes /*message*/) override {}
  void on_closed(StreamId /*stream*/, CloseReason /*reason*/) override {}
  Time poll() override { return kNever; }

 protected:
  // Returns how many of the excess queue's datagrams one round of 400 µs reads.
  size_t read_beside(size_t others, bool is_timer_due) {
    constexpr size_t kPlenty = 1000;
    std::array<size_t, Intake::kSources> waiting{};
    Intake::Ports ports;
    for (size_t i = 0; i < ports.size(); ++i) ports[i] = std::make_unique<QueuePort>(waiting[i], 50ms);
    Intake intake(std::move(ports), [this] { return now_; });
    waiting[Intake::kData] = 40'000;
    intake.note_readable(Intake::kData);
    intake.read(*this, 1s);
    EXPECT_TRUE(intake.load().is_overloaded);

    waiting[Intake::kData] = others;
    waiting[Intake::kExcess] = kPlenty;
    intake.end_round(now_, is_timer_due);
    intake.note_readable(Intake::kData);
    intake.note_readable(Intake::kExcess);
    intake.read(*this, 400us);
    return kPlenty - waiting[Intake::kExcess];
  }

  Time now_;
};

TEST_F(ExcessQueue, GetsAWholeSliceOnceTheOtherQueuesAreEmpty) {
  EXPECT_EQ(read_beside(5, /*is_timer_due=*/false), 40);
  EXPECT_EQ(read_beside(5, /*is_timer_due=*/true), 40);
}

using PausedNode = ExcessQueue;

TEST_F(PausedNode, GetsWhatHasJustComeOnlyOnceItHasBeenPolled) {
  std::array<size_t, Intake::kSources> waiting{};
  Intake::Ports ports;
  for (size_t i = 0; i < ports.size(); ++i) ports[i] = std::make_unique<QueuePort>(waiting[i]);
  Intake intake(std::move(ports), [this] { return now_; });
  const Time woke_at = now_ += 2s;
  waiting[Intake::kData] = 3;
  intake.note_readable(Intake::kData);
  intake.read(*this, 400us);
  EXPECT_FALSE(intake.catch_up(*this));
  EXPECT_EQ((now_ - woke_at) / 10us, 0) << "it would drop them";
  intake.end_round(now_, false);
  intake.read(*this, 400us);
  EXPECT_EQ((now_ - woke_at) / 10us, 3);
}

TEST_F(ExcessQueue, WaitsWhileOtherSendersDo) { EXPECT_EQ(read_beside(100, /*is_timer_due=*/false), 0); }

TEST_F(ExcessQueue, GoesFirstOutsideAnOverloadAndTakesNoTurnFromDataWhenItIsEmpty) {
  std::array<size_t, Intake::kSources> waiting{};
  Intake::Ports ports;
  for (size_t i = 0; i < ports.size(); ++i) ports[i] = std::make_unique<QueuePort>(waiting[i]);
  Intake intake(std::move(ports), [this] { return now_; });
  const auto data_read_beside = [&](size_t excess) {
    waiting[Intake::kData] = 10;
    waiting[Intake::kExcess] = excess;
    intake.note_readable(Intake::kData);
    intake.note_readable(Intake::kExcess);
    intake.read(*this, {});
    return 10 - waiting[Intake::kData];
  };
  EXPECT_EQ(data_read_beside(5), 0);
  EXPECT_EQ(data_read_beside(0), 1);
}

TEST_F(ExcessQueue, AndDataGetNoneOfTheTimeThatALongRoundEarnsControl) {
  std::array<size_t, Intake::kSources> waiting{1000, 1000, 1000, 1000};
  Intake::Ports ports;
  for (size_t i = 0; i < ports.size(); ++i) ports[i] = std::make_unique<QueuePort>(waiting[i]);
  Intake intake(std::move(ports), [this] { return now_; });
  for (size_t i = 0; i < waiting.size(); ++i) intake.note_readable(i);
  intake.read_more_control(*this, 2ms);
  EXPECT_EQ(waiting, (std::array<size_t, Intake::kSources>{1000, 800, 1000, 1000}));
  intake.read_more_control(*this, 1s);
  EXPECT_EQ(waiting[Intake::kControl], 300) << "heartbeats must still leave on time after a stall";
}

}  // namespace
}  // namespace perch::runtime

// A machine's record is small, however bad the run was.

#include <gtest/gtest.h>

#include "base/archive.h"
#include "base/random.h"
#include "lab/check/abridge.h"
#include "lab/part/record_file.h"
#include "lab/scenario/parse.h"

namespace perch::lab {
namespace {

constexpr uint32_t kPeerMachines = 360;  // what 1,000 leave beside the fleet and the operator
constexpr Duration kRun = 720s;

// Every bucket up to two seconds is in use, with counts that do not compress.
Histogram full_histogram(Random& random) {
  Histogram histogram;
  histogram.add(2s);
  for (uint64_t& count : histogram.buckets) count = random.below(uint64_t{1} << random.below(12));
  return histogram;
}

Figures busy_figures(Random& random) {
  return {.packets_sent = random.below(1 << 30),
          .packets_lost = random.below(10'000),
          .load_offered = random.below(1 << 30),
          .load_delivered = random.below(1 << 30),
          .worst_gap = random.below(1'000'000'000) * 1ns,
          .worst_stall = random.below(1'000'000'000) * 1ns,
          .delay = full_histogram(random),
          .probe_interval = full_histogram(random),
          .route_delay = full_histogram(random)};
}

void add_troubles(Record& record, const CustomerPlan& customer, Random& random) {
  for (Duration at{}; (at += random.below(1'000'000'000) * 1ns) < kRun;)
    record.losses.push_back({customer.index, Direction::up, at, at, 1});
  for (PeerIndex peer = 0; peer < customer.peers(); ++peer) {
    record.incidents.push_back({Incident::Kind::session_reset, customer.index, 20s + peer * 70ms,
                                fmt::format("router-{}: silent for {} ms", peer, random.below(9000))});
  }
}

const Plan& fleet() {
  static const Plan plan(*load_scenario("scenarios/fleet.yaml"), kPeerMachines);
  return plan;
}

Figures sum_of(const Record& record) {
  Figures sum;
  for (const auto& [customer, figures] : record.customers) sum.merge(figures);
  return sum;
}

// Of the machine that has the most customers of the whole fleet's scenario.
RecordFile fullest_record(bool troubled) {
  const Plan& plan = fleet();
  std::vector<uint32_t> counts(plan.shards());
  for (const CustomerPlan& customer : plan.customers()) ++counts[customer.shard];
  const auto shard = static_cast<uint32_t>(std::ranges::max_element(counts) - counts.begin());
  Random random{1};
  Record record{.windows = {busy_figures(random), busy_figures(random), busy_figures(random)}};
  for (const CustomerPlan& customer : plan.customers()) {
    if (customer.shard != shard) continue;
    record.customers[customer.index] = busy_figures(random);
    if (troubled) add_troubles(record, customer, random);
  }
  return {.part = {.finished = true, .peers = record}};
}

TEST(RecordFile, OfTheWholeFleetFitsWithTheSameFigures) {
  const RecordFile record = fullest_record(false);
  const Buffer packed = pack(record, fleet());
  EXPECT_LE(packed.size(), kRecordBytes);
  const Record brief = *unpack(packed).value().part.peers;
  EXPECT_EQ(save(sum_of(brief)), save(sum_of(*record.part.peers)));
  EXPECT_EQ(brief.lab.abridged_to, 0s);
}

TEST(RecordFile, OfARunFullOfLossesAndResetsFitsAndKeepsEveryCount) {
  const RecordFile record = fullest_record(true);
  const Buffer packed = pack(record, fleet());
  EXPECT_LE(packed.size(), kRecordBytes);
  const Record brief = *unpack(packed).value().part.peers;
  EXPECT_EQ(save(sum_of(brief)), save(sum_of(*record.part.peers)));
  uint64_t lost = 0;
  for (const LossRun& run : brief.losses) lost += run.packets;
  EXPECT_EQ(lost, record.part.peers->losses.size());
}

TEST(RecordFile, IsRefusedIfCutShort) {
  Buffer packed = pack({}, fleet());
  packed.pop_back();
  EXPECT_FALSE(unpack(packed));
}

Buffer noise(size_t size) {
  Random random{1};
  Buffer bytes(size);
  for (uint8_t& byte : bytes) byte = random.below(256);
  return bytes;
}

TEST(Pieces, AreSmallAndJoinInAnyOrderWithCopies) {
  const Buffer record = noise(3'400'001);
  std::vector<Piece> pieces = cut_into_pieces(7, record, 384);
  for (const Piece& piece : pieces) EXPECT_LT(save(piece).size(), kRecordBytes - 5'000);
  std::ranges::reverse(pieces);
  pieces.push_back(pieces[3]);
  EXPECT_EQ(*join_pieces(pieces), record);
}

TEST(Pieces, GrowWhereMachinesAreFew) {
  const Buffer record = noise(200'000);
  EXPECT_EQ(cut_into_pieces(7, record, 2).size(), 2);
  EXPECT_EQ(*join_pieces(cut_into_pieces(7, record, 2)), record);
}

TEST(Pieces, DoNotJoinIfOneIsMissingOrOfAnotherRun) {
  std::vector<Piece> pieces = cut_into_pieces(7, noise(100'000), 3);
  EXPECT_FALSE(join_pieces({pieces[0], pieces[1], pieces[1]}));
  pieces[2].run = 8;
  EXPECT_FALSE(join_pieces(pieces));
}

TEST(Abridging, KeepsTheEndsOfWhatItJoins) {
  Record record{.losses = {{0, Direction::up, 1s, 1010ms, 3},
                           {1, Direction::up, 1020ms, 1020ms, 1},
                           {0, Direction::up, 1050ms, 1080ms, 9},
                           {0, Direction::up, 2s, 2s, 1}}};
  for (const Duration at : {1000ms, 1010ms, 1020ms, 5000ms})
    record.incidents.push_back({Incident::Kind::session_reset, 0, at});
  abridge(record, 100ms);
  ASSERT_EQ(record.losses.size(), 3);
  EXPECT_EQ(record.losses[0].last - record.losses[0].first, 80ms);
  EXPECT_EQ(record.losses[0].packets, 12);
  ASSERT_EQ(record.incidents.size(), 3);
  EXPECT_EQ(record.incidents[1].at, 1020ms);
}

}  // namespace
}  // namespace perch::lab

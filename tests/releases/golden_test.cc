// What an earlier build wrote in each format, which today's code must take over. These files pin what
// layout_test.cc cannot see: what the values mean, and the encodings that have no tags.

#include <gmock/gmock.h>

#include "base/tagged_archive.h"
#include "border/rd_table.h"
#include "fib/stream.h"
#include "golden_file.h"
#include "net/vpn.h"
#include "sandbox/checkpoint.h"
#include "wire/fabric.h"
#include "wire/head.h"

namespace perch::test {
namespace {

constexpr size_t kChunkBytes = 16 << 10;
constexpr VpnShape kShape{.routes = 300};

struct SavedRouter {
  std::vector<Buffer> chunks;
  Buffer checkpoint;
};

// Each router is copied while the tables are on their way, and has a checkpoint a little later.
Buffer save_routers(Format format) {
  Vpn vpn(kShape);
  PERCH_CHECK(vpn.run_until([&] { return vpn.west.owner().summary().routes > 0; }));
  std::vector<SavedRouter> saved(vpn.routers.size());
  std::deque<sandbox::CheckpointWriter> writers;
  for (size_t i = 0; i < saved.size(); ++i) {
    const auto sender = vpn.routers[i].owner().start_copy();
    for (sandbox::CopySender::Chunk chunk; !chunk.last;) {
      chunk = sender->next(vpn.now, kChunkBytes, format);
      saved[i].chunks.push_back(chunk.bytes);
    }
    writers.emplace_back(vpn.now, vpn.routers[i].owner());
  }
  vpn.run_for(2ms);
  for (size_t i = 0; i < saved.size(); ++i)
    saved[i].checkpoint = writers[i].next(vpn.now, format).value().bytes;
  return save(saved);
}

Result<std::unique_ptr<sandbox::Sandbox>> restore(Time now, const SavedRouter& saved, Formats spoken) {
  sandbox::CopyReceiver receiver;
  std::unique_ptr<sandbox::Sandbox> copy;
  for (const Buffer& chunk : saved.chunks) {
    auto added = receiver.add(now, chunk, spoken);
    if (!added) return added.error();
    copy = *std::move(added);
  }
  const auto applied = sandbox::CheckpointReader().apply(now, saved.checkpoint, *copy, spoken);
  if (!applied) return applied.error();
  return copy;
}

Buffer parking_records() {
  Buffer records(3 * wire::RecordHeader::kBytes + wire::Head::kBytes + wire::Splice::kBytes);
  Writer out(records);
  Writer head(wire::write(out, {wire::RecordKind::head}, wire::Head::kBytes));
  wire::write(head, wire::Head{wire::Ticket{14}, 15, 16});
  Writer splice(wire::write(out, {wire::RecordKind::splice}, wire::Splice::kBytes));
  wire::write(splice, wire::Splice{wire::Ticket{17}, 18, 19});
  wire::write(out, {wire::RecordKind::refusal}, 0);
  return records;
}

Buffer make_bundle() {
  const Buffer signals{20, 21};
  Buffer bundle(wire::FabricHeader::kBytes + 2 * wire::RecordHeader::kBytes + wire::Provenance::kBytes +
                signals.size());
  Writer out(bundle);
  wire::write(out, {wire::BundleKind::answering, Incarnation{2}, Incarnation{3}, Time{4s}, Time{5s}, 6});
  Writer segment(wire::write(out, {wire::RecordKind::segment, CustomerId{7}, Epoch{8}, {Vni{9}, {10}}},
                             wire::Provenance::kBytes));
  wire::write(segment, wire::Provenance{{Epoch{11}, 12}, Revision{13}});
  std::ranges::copy(signals, wire::write(out, {wire::RecordKind::signal}, signals.size()).begin());
  append(bundle, parking_records());
  return bundle;
}

class Golden : public testing::TestWithParam<int> {
 protected:
  static Buffer file(std::string_view kind, const std::function<Buffer()>& make) {
    return golden_file(fmt::format("{}.{}", GetParam(), kind), make);
  }
};

TEST_P(Golden, SessionsThatWereSavedInTheMiddleOfTheirTablesGoOn) {
  const auto format = Format(GetParam());
  const auto saved = load<std::vector<SavedRouter>>(file("sandboxes", [&] { return save_routers(format); }));
  ASSERT_TRUE(saved);
  Vpn vpn(kShape);
  for (size_t i = 0; i < vpn.routers.size(); ++i) {
    auto restored = restore(vpn.now, saved.value().at(i), {format, format});
    ASSERT_TRUE(restored) << restored.error().message << ": " << kAdvice;
    vpn.routers[i].replace_owner(*std::move(restored));
  }
  ASSERT_GT(vpn.west.owner().summary().established, 0U);
  ASSERT_FALSE(vpn.converged());

  ASSERT_TRUE(vpn.run_until([&] { return vpn.converged(); })) << kAdvice;
  vpn.run_for(100s);
  vpn.inject(vpn.packet(1, 0));
  vpn.run_for(10ms);
  EXPECT_EQ(vpn.arrived(0), 1U);
  for (Router& router : vpn.routers) EXPECT_EQ(router.owner().resets(), 0U) << kAdvice;
}

TEST_P(Golden, ABordersPagesAreRead) {
  const Prefix prefix = Prefix::parse("10.1.2.0/24").value();
  const auto path_with = [](uint8_t origin) {
    return border::Path{{origin + 1U}, config::Label{origin + 16U}, {0x40, 1, 1, origin}};
  };
  const auto table = load_tagged<border::RdTable>(file("border", [&] {
    border::RdTable made;
    border::RdTable::BestChanges changes;
    for (const uint8_t number : {1, 2}) {
      const border::Path path = path_with(number);
      made.change({.peer = {7}}, &path, std::array<uint8_t, 4>{24, 10, 1, number}, changes);
    }
    return save_tagged(made);
  }));
  ASSERT_TRUE(table) << kAdvice;
  const std::vector<border::Record> records = table.value().records_of(prefix);
  ASSERT_EQ(records.size(), 1U) << kAdvice;
  EXPECT_EQ(table.value().path_of(records.front()), path_with(2)) << kAdvice;
}

TEST_P(Golden, RoutesForAGateAreRead) {
  const fib::Update update{.routes = {{Prefix::parse("10.1.0.0/16").value(), fib::GroupId{1}},
                                      {Prefix::parse("10.1.2.0/24").value(), fib::GroupId{300}},
                                      {Prefix::parse("2001:db8::/32").value(), fib::GroupId{2}}}};
  EXPECT_TRUE(fib::decode(file("routes", [&] { return fib::encode(update); })) == update) << kAdvice;
}

TEST_P(Golden, BundlesAreWritten) { EXPECT_TRUE(file("bundle", make_bundle) == make_bundle()) << kAdvice; }

// kPairsFormat lays all this out as the one before it does.
INSTANTIATE_TEST_SUITE_P(Format, Golden, testing::Values(int{raw(kTenantFormat)}));

TEST(Formats, ACopyOrCheckpointInAFormatThatIsNotSpokenIsRefused) {
  constexpr Formats kOld{Format{1}, Format{4}};
  const auto names_both = testing::HasSubstr("format 5, and we speak 1-4");
  const SavedRouter saved = load<std::vector<SavedRouter>>(save_routers(Format{5})).value().front();
  EXPECT_THAT(restore({}, saved, kOld).error().message, names_both);
  const auto copy = restore({}, saved, kFormats);
  ASSERT_TRUE(copy);
  EXPECT_THAT(sandbox::CheckpointReader().apply({}, saved.checkpoint, **copy, kOld).error().message,
              names_both);
}

}  // namespace
}  // namespace perch::test

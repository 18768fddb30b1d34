// Files in each format, which today's code must read and write back byte for byte. Nothing in them is
// replayed, so they pin layout and not behaviour.

#include <filesystem>
#include <fstream>
#include <sstream>

#include <gmock/gmock.h>

#include "base/archive.h"
#include "host/messages.h"
#include "net/vpn.h"
#include "sandbox/journal.h"
#include "sandbox/seal.h"
#include "wire/fabric.h"
#include "wire/head.h"

namespace perch::test {
namespace {

using testing::HasSubstr;

constexpr size_t kWhole = 1 << 20;
constexpr Time kNow{2h};
constexpr char kAdvice[] = "a format has changed; docs/releases.md says what to do";

std::unique_ptr<Vpn> converged_vpn() {
  auto vpn = std::make_unique<Vpn>(VpnShape{.routes = 5});
  PERCH_CHECK(vpn->run_until([&] { return vpn->converged(); }));
  return vpn;
}

void add_collector(sandbox::Sandbox& sandbox, Time now) {
  config::Router config = sandbox.config().unpack();
  config.site.bmp = {config.site.reflectors.front()};
  Capture sent;
  sandbox.configure(now, config, {sent, sent});
}

Buffer make_copy(Format format) {
  const auto vpn = converged_vpn();
  sandbox::Sandbox& owner = vpn->west.owner();
  add_collector(owner, vpn->now);
  std::ignore = owner.take_journal(vpn->now, false);
  const auto sender = owner.start_copy();
  auto chunk = sender->next(vpn->now, kWhole, format);
  PERCH_CHECK(chunk.last);
  return std::move(chunk.bytes);
}

// What follows the table, whose records depend on the order in which its routes came.
Buffer after_table(Bytes chunk) {
  Reader in(sandbox::unseal(chunk).value());
  in.u32();
  in.take(in.u32());
  return copy_of(in.rest());
}

Buffer make_batch(Format format, const config::Router& config) {
  namespace input = sandbox::input;
  static constexpr std::array<uint8_t, 3> kFrame{1, 2, 3};
  const forwarding::WaitingPacket waiting{kNow,
                                          Vni{16},
                                          ip("192.0.2.2"),
                                          {Vni{17}, {18}},
                                          copy_of(kFrame),
                                          {{Incarnation{19}, wire::Ticket{20}}}};
  sandbox::Batch batch{.start = {.inputs = 7}, .outcome = {.digest = 8, .clock = kNow}};
  for (const sandbox::Input& each : std::initializer_list<sandbox::Input>{
           wire::Frame{{Vni{9}, {10}}, kFrame}, input::Poll{}, input::Work{11},
           input::Resolve{Vni{12}, ip("192.0.2.1")},
           input::Configure{std::make_shared<config::Packed>(config)}, input::Restart{13s}, input::Resume{7s},
           input::Announce{}, input::ShutDown{}, input::HostMemory{true}, input::EndHold{14},
           input::DoubtGateway{{15}}, input::PassOn{{waiting}}}) {
    batch.inputs.emplace_back(sandbox::kBirth + batch.inputs.size() * 1ms, each);
  }
  EXPECT_EQ(batch.inputs.size(), std::variant_size_v<sandbox::Input>) << kAdvice;
  return write_batch(batch, format);
}

template <class... Ts>
Buffer one_of_each(const std::variant<Ts...>& /*kinds*/) {
  return save(std::array{std::variant<Ts...>(Ts{})...});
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
  const Buffer signals = one_of_each(ownership::Signal{});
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
  Buffer file(std::string_view kind, const std::function<Buffer()>& make) const {
    const std::string path = fmt::format("{}/{}.{}", GOLDEN_DIRECTORY, GetParam(), kind);
    if (std::getenv("PERCH_WRITE_GOLDEN") != nullptr && !std::filesystem::exists(path))
      std::ofstream(path) << text_of(make());
    std::ostringstream text;
    EXPECT_TRUE(text << std::ifstream(path).rdbuf()) << path << " is missing; run scripts/golden";
    return copy_of(bytes_of(text.str()));
  }

  void expect_as_filed(std::string_view kind, const Buffer& written) const {
    EXPECT_TRUE(file(kind, [&] { return written; }) == written) << kind << ": " << kAdvice;
  }

  const Format format = Format(GetParam());
  const Buffer chunk = file("copy", [this] { return make_copy(format); });
  Result<std::unique_ptr<sandbox::Sandbox>> copy = sandbox::CopyReceiver().add(kNow, chunk, {format, format});
};

TEST_P(Golden, ACopyIsReadAndWrittenBack) {
  ASSERT_TRUE(copy && *copy) << kAdvice;
  EXPECT_EQ((*copy)->summary().established, 5u);
  EXPECT_TRUE((*copy)->config().outline().site.bmp);
  const Buffer again = (*copy)->start_copy()->next(kNow, kWhole, format).bytes;
  EXPECT_TRUE(after_table(again) == after_table(chunk)) << kAdvice;
}

TEST_P(Golden, ABatchWithEveryInputIsWrittenAndRead) {
  ASSERT_TRUE(copy && *copy) << kAdvice;
  const Buffer written = make_batch(format, (*copy)->config().unpack());
  expect_as_filed("batch", written);
  const auto read = sandbox::read_batch(written, {format, format});
  ASSERT_TRUE(read);
  EXPECT_EQ(write_batch(*read, format), written);
}

TEST_P(Golden, BundlesAndMessagesBetweenHostsAreWritten) {
  expect_as_filed("bundle", make_bundle());
  using Body = decltype(host::Message::body);
  expect_as_filed("messages", one_of_each(Body{}));
}

INSTANTIATE_TEST_SUITE_P(Format, Golden, testing::Range<int>(raw(kFormats.oldest), raw(kFormats.newest) + 1));

TEST(Formats, ACopyOrBatchInAFormatThatIsNotSpokenIsRefused) {
  constexpr Formats kOld{Format{1}, Format{4}};
  const auto vpn = converged_vpn();
  sandbox::Sandbox& owner = vpn->west.owner();
  add_collector(owner, vpn->now);
  const Buffer batch = owner.take_journal(vpn->now, false);
  const Buffer chunk = owner.start_copy()->next(vpn->now, kWhole).bytes;
  EXPECT_TRUE(sandbox::read_batch(batch));
  EXPECT_THAT(sandbox::read_batch(batch, kOld).error().message, HasSubstr("format 5, and we speak 1-4"));
  EXPECT_THAT(sandbox::CopyReceiver().add(kNow, chunk, kOld).error().message,
              HasSubstr("format 5, and we speak 1-4"));
}

}  // namespace
}  // namespace perch::test

#include "base/tagged_archive.h"

#include <map>
#include <set>

#include <gmock/gmock.h>

#include "base/random.h"
#include "base/time.h"

namespace perch {
namespace {

struct EarlierPeer {
  std::string name;
  int32_t weight = 0;

  bool operator==(const EarlierPeer&) const = default;
};

struct LaterPeer {
  std::string name;
  int32_t weight = 0;
  uint16_t hold_s = 90;
  std::vector<Prefix> filter;

  [[nodiscard]] Format since(const void* field) const { return field == &filter ? Format{9} : Format{}; }
  bool operator==(const LaterPeer&) const = default;
};

template <class Peer>
struct Router {
  std::map<uint32_t, std::optional<Peer>> peers;
  std::variant<Duration, Peer> either;
  std::array<uint8_t, 3> octets{};
  std::array<Time, 2> times{};
  std::set<IpAddress> addresses;

  bool operator==(const Router&) const = default;
};

template <class Peer>
Router<Peer> router_with(const Peer& peer) {
  return {{{1, peer}, {2, std::nullopt}},
          peer,
          {1, 2, 255},
          {Time{1s}, kNever},
          {*IpAddress::parse("10.0.0.1"), *IpAddress::parse("2001:db8::1")}};
}

LaterPeer later_peer() { return {std::string(20'000, 'n'), -7, 3, {*Prefix::parse("10.0.0.0/8")}}; }

TEST(TaggedArchive, ReadsBackWhatItWrote) {
  const auto router = router_with(later_peer());
  EXPECT_EQ(load_tagged<Router<LaterPeer>>(save_tagged(router)), router);
}

TEST(TaggedArchive, WritesTheWireFormatOfProtocolBuffers) {
  EXPECT_THAT(save_tagged(EarlierPeer{"a", -2}), testing::ElementsAre(0x0a, 5, 0x0a, 1, 'a', 0x10, 3));
}

TEST(TaggedArchive, AnEarlierReleaseSkipsNewFieldsAtAnyDepth) {
  EXPECT_EQ(load_tagged<Router<EarlierPeer>>(save_tagged(router_with(later_peer()))),
            router_with(EarlierPeer{later_peer().name, -7}));
}

TEST(TaggedArchive, ALaterReleaseLeavesMissingFieldsAtTheirInitialValues) {
  EXPECT_EQ(load_tagged<Router<LaterPeer>>(save_tagged(router_with(EarlierPeer{"a", 5}))),
            router_with(LaterPeer{"a", 5, 90, {}}));
}

TEST(TaggedArchive, AZeroThatIsLeftOutIsNotTakenForAMissingField) {
  const LaterPeer zeros{"", 0, /*hold_s=*/0, {}};
  EXPECT_THAT(save_tagged(zeros), testing::ElementsAre(0x0a, 2, 0x22, 0));
  EXPECT_EQ(load_tagged<LaterPeer>(save_tagged(zeros)), zeros);
}

TEST(TaggedArchive, AMarkedFieldAsksForItsFormatOnlyWhileItIsUsed) {
  Buffer out;
  TaggedSaver saver(out);
  saver(LaterPeer{"a", 5, 3, {}});
  EXPECT_EQ(saver.needed(), kTenantFormat);
  saver(later_peer());
  EXPECT_EQ(saver.needed(), Format{9});
}

template <class Extra>
struct PeerWith {
  std::string name;
  int32_t weight = 0;
  Extra extra{};
};

struct PeerWithCounter {
  EarlierPeer earlier;
  uint32_t flaps = 3;

  template <class Archive>
  void fields(Archive& a) {
    a(earlier.name, earlier.weight);
    a.advisory(flaps);
  }
};

// Empty if an earlier release accepts that state.
std::string refusal_of(const auto& peer) {
  const Buffer state = save_tagged(router_with(peer), TaggedSaver::Fields::critical);
  TaggedLoader loader(state);
  std::ignore = loader.get<Router<EarlierPeer>>();
  return loader.finish() ? "" : to_string(loader.refusal());
}

template <class Extra>
bool is_overlooked(Extra extra) {
  return refusal_of(PeerWith<Extra>{"a", 5, std::move(extra)}).empty();
}

TEST(TaggedArchive, StateThatAnEarlierReleaseLacksIsRefusedByName) {
  // A batch of tests gives each file a namespace.
  EXPECT_THAT(refusal_of(later_peer()),
              testing::MatchesRegex(
                  R"(this build lacks field 3 of \(anonymous namespace\)::(file[0-9]+::)?EarlierPeer)"));
  EXPECT_FALSE(is_overlooked(Time{1s}));
  EXPECT_FALSE(is_overlooked(std::optional(0)));
  EXPECT_FALSE(is_overlooked(std::vector{0}));
  EXPECT_FALSE(is_overlooked(std::variant<int, bool>(false)));
  EXPECT_FALSE(is_overlooked(EarlierPeer{"", 1}));
  EXPECT_FALSE(is_overlooked(std::array<uint8_t, 2>{0, 1}));
}

TEST(TaggedArchive, StateThatIsBlankOrAdvisoryIsOverlooked) {
  EXPECT_TRUE(is_overlooked(0) && is_overlooked(kNever) && is_overlooked(IpAddress{}));
  EXPECT_TRUE(is_overlooked(std::optional<int>()) && is_overlooked(std::vector<int>()));
  EXPECT_TRUE(is_overlooked(EarlierPeer{}) && is_overlooked(std::array<int, 2>{}));
  EXPECT_EQ(refusal_of(PeerWithCounter{}), "");
}

TEST(TaggedArchive, RefusesAnotherTypeAnUnknownAlternativeAndANumberOutOfRange) {
  EXPECT_FALSE(load_tagged<EarlierPeer>(save_tagged(std::pair(1, 2))));
  EXPECT_FALSE(load_tagged<std::variant<Duration>>(save_tagged(std::variant<Duration, bool>(true))));
  EXPECT_FALSE(load_tagged<uint8_t>(save_tagged(256U)));
}

TEST(TaggedArchive, RefusesEveryTruncationAndIsStableUnderDamage) {
  const Buffer whole = save_tagged(router_with(LaterPeer{"a", 5, 3, later_peer().filter}));
  for (size_t size = 0; size < whole.size(); ++size)
    EXPECT_FALSE(load_tagged<Router<LaterPeer>>(Bytes(whole).first(size))) << size;
  for (uint64_t trial = 0; trial < 5000; ++trial) {
    Buffer damaged = whole;
    damaged[trial % whole.size()] = static_cast<uint8_t>(mix(trial));
    if (const auto read = load_tagged<Router<LaterPeer>>(damaged)) {
      EXPECT_EQ(load_tagged<Router<LaterPeer>>(save_tagged(*read)), read);
    }
  }
}

}  // namespace
}  // namespace perch

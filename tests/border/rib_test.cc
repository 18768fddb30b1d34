// The RIB against a slow and obvious model, judged by the UPDATEs that each peer is sent.

#include "border/rib.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "bgp/update.h"
#include "border/pour.h"
#include "paths.h"

namespace perch::border {
namespace {

using bgp::AfiSafi;
using RouteKey = std::pair<config::RouteDistinguisher, Prefix>;
using View = std::map<RouteKey, Path>;

constexpr bgp::AfiSafiSet kBothFamilies{AfiSafi::vpnv4, AfiSafi::vpnv6};
constexpr Rib::PullLimit kEverything{SIZE_MAX, SIZE_MAX, kUnlimited};

Prefix prefix_number(Family family, uint32_t number) {
  Prefix prefix{IpAddress{family, {10}}, static_cast<uint8_t>(family == Family::ipv4 ? 32 : 64)};
  store_be(&prefix.address.octets[family == Family::ipv4 ? 0 : 4], 0x0a000000 + number);
  return prefix;
}

size_t pull_both_lanes(Rib& rib, Ipv4Address peer, Rib::PullLimit limit, Buffer& out) {
  const size_t held = rib.pull_held(Time{}, peer, limit, out);
  return held + rib.pull(peer, limit, out);
}

struct Heard {
  size_t messages = 0;
  size_t prefixes = 0;
};

Heard apply_updates(Bytes messages, View& view) {
  Heard heard;
  bgp::Update update;
  for (Reader in(messages); !in.empty(); ++heard.messages) {
    const Bytes body = in.take(bgp::decode_header(in.rest())->length).subspan(bgp::kHeaderBytes);
    EXPECT_FALSE(decode_update(body, {kBothFamilies, true, true}, update));
    heard.prefixes += update.prefixes();
    update.withdrawn[1].for_each_run([&](bgp::VpnTag tag, std::span<const Prefix> prefixes) {
      for (const Prefix& prefix : prefixes) view.erase({tag.rd, prefix});
    });
    Path path{update.announced[1].next_hop.v4()};
    for_each_attribute(attributes_of(body), [&](const bgp::Attribute& attribute, Bytes encoded) {
      if (attribute.type != bgp::AttributeType::mp_reach) append(path.attributes, encoded);
    });
    update.announced[1].nlri.for_each_run([&](bgp::VpnTag tag, std::span<const Prefix> prefixes) {
      path.label = tag.label;
      for (const Prefix& prefix : prefixes) view[{tag.rd, prefix}] = path;
    });
  }
  return heard;
}

Heard pull(Rib& rib, Ipv4Address peer, View& view, Rib::PullLimit limit = kEverything) {
  Buffer messages;
  pull_both_lanes(rib, peer, limit, messages);
  return apply_updates(messages, view);
}

Buffer exactly(Rib& rib) { return save(Rib::AsSlice{rib}); }

Rib copied_in_slices(Rib left) {
  Rib copy;
  uint64_t open_links = 0;
  for (bool is_last = false; !is_last;) {
    Rib sent;
    is_last = Pourer(3 * kMicrosecond).pour(left, sent);
    const Buffer bytes = exactly(sent);
    Rib received;
    Rib::AsSlice slice{received};
    Loader{bytes}(slice);
    EXPECT_TRUE(received.fits(copy));
    open_links += received.open_links();
    Pourer(kUnlimited).pour(received, copy);
  }
  EXPECT_EQ(open_links, 0);
  return copy;
}

class Trial {
 public:
  Trial(uint64_t seed, Cost sweep_cost)
      : random_{seed}, sweep_cost_(sweep_cost), keeps_unimported_(seed % 2 == 0) {
    rib_.set_memory_limits(1 << 30, keeps_unimported_ ? 1 << 30 : 0);
    for (uint32_t number = 1; number <= 5; ++number) {
      peers_[{number}] = {.is_client = number <= 3, .takes_stale = number != 5};
      rib_.add_peer({number}, number <= 3);
    }
  }

  void step() {
    const Ipv4Address address{1 + static_cast<uint32_t>(random_.below(peers_.size()))};
    ModelPeer& peer = peers_.at(address);
    const Family family = random_.chance(0.8) ? Family::ipv4 : Family::ipv6;
    const uint64_t choice = random_.below(100);
    if (choice < 40) return change_routes(address, family);
    if (choice < 70) return void(pull(rib_, address, peer.view, {1 + random_.below(100), 2000, 30'000}));
    if (choice < 80) return rib_.sweep(sweep_cost_);
    if (choice < 86) return toggle_interest(address);
    if (choice < 88) return toggle_export(address);
    if (choice < 90) return rib_.refresh(address, family);
    if (choice < 91) return void(rib_ = load<Rib>(save(rib_)).value());
    if (choice < 95) return age_routes(address, family);
    if (choice == 98) return go_on_with_a_copy();
    if (choice == 99) return send_again(address);
    if (choice < 96) return rib_.count_pending_as_feed(address);
    if (choice < 98 && !peer.is_client) {
      peer.only_external = !peer.only_external;
      if (peer.exporting) rib_.start_export(address, {kBothFamilies, peer.takes_stale, peer.only_external});
    }
  }

  void settle_and_check() {
    rib_.sweep(kUnlimited);
    for (auto& [address, peer] : peers_) {
      if (rib_.lacks_routes_of(address)) send_again(address);
    }
    rib_.sweep(kUnlimited);
    for (auto& [address, peer] : peers_) {
      pull(rib_, address, peer.view);
      ASSERT_FALSE(rib_.has_updates(address));
      ASSERT_TRUE(peer.view == expected_at(address)) << "at peer " << address.value;
      ASSERT_EQ(rib_.counts(address).advertised, peer.view.size());
      if (!peer.is_client && !keeps_unimported_) continue;
      ASSERT_EQ(rib_.counts(address).received, peer.sent.size());
      ASSERT_EQ(rib_.counts(address).stale,
                std::ranges::count_if(
                    peer.stale, [&sent = peer.sent](const RouteKey& key) { return sent.contains(key); }));
    }
  }

  void check_nothing_is_left() {
    for (auto& [address, peer] : peers_) {
      rib_.stop_export(address);
      for (const Target each : peer.interests) rib_.remove_interest(address, each);
    }
    for (auto& [address, peer] : peers_) rib_.remove_peer(address);
    rib_.sweep(kUnlimited);
    EXPECT_EQ(rib_.memory_bytes(), 0);
    EXPECT_EQ(rib_.routes(), 0);
  }

 private:
  struct ModelPeer {
    bool is_client = false;
    bool takes_stale = false;
    bool only_external = false;
    bool exporting = false;
    std::set<Target> interests;
    std::set<TableKey> tables;  // in which it has ever had a route
    View sent;
    std::set<RouteKey> stale;
    View view;
  };

  void go_on_with_a_copy() {
    const Buffer before = exactly(rib_);
    rib_ = copied_in_slices(rib_);
    EXPECT_TRUE(exactly(rib_) == before);
  }

  void change_routes(Ipv4Address address, Family family) {
    ModelPeer& peer = peers_.at(address);
    const TableKey key{config::RouteDistinguisher{1 + random_.below(3)}, family};
    std::vector<Prefix> prefixes(1 + random_.below(random_.chance(0.1) ? 100 : 30));
    for (Prefix& prefix : prefixes) prefix = prefix_number(family, static_cast<uint32_t>(random_.below(400)));
    // No two peers have equally good paths, of which the RIB would keep whichever came first.
    PathShape shape{.targets = {random_target()},
                    .as_path = std::vector<config::Asn>(address.value + 5 * random_.below(3), 65001),
                    .label = 16 + static_cast<uint32_t>(random_.below(2))};
    if (random_.chance(0.2)) shape.targets.push_back(random_target());
    if (random_.chance(0.1)) shape.communities = {routing::kNoLlgr};
    const bool announces = random_.chance(0.7);
    if (announces) peer.tables.insert(key);
    announces ? rib_.announce(address, key, path_of(shape), prefixes, is_external(path_of(shape)),
                              address.value == 1 ? std::optional(kNever) : std::nullopt)
              : rib_.withdraw(address, key, prefixes);
    for (const Prefix& prefix : prefixes) {
      peer.stale.erase({key.rd, prefix});
      peer.sent.erase({key.rd, prefix});
      if (announces) peer.sent[{key.rd, prefix}] = path_of(shape);
    }
  }

  void age_routes(Ipv4Address address, Family family) {
    ModelPeer& peer = peers_.at(address);
    const uint64_t choice = random_.below(4);
    constexpr std::array kCalls{&Rib::mark_stale, &Rib::retain_stale, &Rib::flush_stale, &Rib::flush};
    (rib_.*kCalls.at(choice))(address, family);
    for (const auto& [key, path] : View(peer.sent)) {
      if (key.second.family() != family) continue;
      if (choice == 0) peer.stale.insert(key);
      if (choice == 0 || (choice != 3 && !peer.stale.contains(key))) continue;
      if (choice == 1 && has_community(path, routing::kLlgrStale)) continue;
      const auto kept = choice == 1 ? as_long_lived_stale(path) : std::nullopt;
      kept ? void(peer.sent[key] = *kept) : void(peer.sent.erase(key));
    }
  }

  // A peer that can answer a ROUTE-REFRESH has no stale routes.
  void send_again(Ipv4Address address) {
    ModelPeer& peer = peers_.at(address);
    rib_.forget_discarded(address);
    peer.stale.clear();
    for (const auto& [key, path] : peer.sent)
      rib_.announce(address, {key.first, key.second.family()}, path, {&key.second, 1}, is_external(path));
  }

  Target random_target() { return target(1 + static_cast<uint32_t>(random_.below(4))); }

  void toggle_interest(Ipv4Address address) {
    ModelPeer& peer = peers_.at(address);
    const Target chosen = !peer.is_client && random_.chance(0.3) ? kEveryTarget : random_target();
    if (peer.interests.erase(chosen) != 0) return rib_.remove_interest(address, chosen);
    peer.interests.insert(chosen);
    rib_.add_interest(address, chosen);
  }

  void toggle_export(Ipv4Address address) {
    ModelPeer& peer = peers_.at(address);
    peer.exporting = !peer.exporting;
    peer.view.clear();
    peer.exporting ? rib_.start_export(address, {kBothFamilies, peer.takes_stale, peer.only_external})
                   : rib_.stop_export(address);
  }

  static bool is_external(const Path& path) { return raw(path.label) % 2 == 1; }

  static bool wants(const ModelPeer& peer, const Path& path) {
    return peer.interests.contains(kEveryTarget) ||
           std::ranges::any_of(targets_of(path), [&](Target each) { return peer.interests.contains(each); });
  }

  // It may go on for as long as the table lasts.
  [[nodiscard]] bool is_sent_whole(Ipv4Address address, TableKey key) const {
    const ModelPeer& peer = peers_.at(address);
    if (!peer.is_client || !peer.tables.contains(key)) return false;
    const Filter* filter = rib_.filter_of(address, key);
    return (filter != nullptr && std::ranges::count(filter->targets, kEveryTarget) != 0) ||
           std::ranges::any_of(peer.sent, [&](const auto& each) {
             return TableKey{each.first.first, each.first.second.family()} == key;
           });
  }

  [[nodiscard]] View expected_at(Ipv4Address address) const {
    std::map<RouteKey, std::pair<Ipv4Address, Path>> best;
    for (const auto& [source, peer] : peers_) {
      for (const auto& [key, path] : peer.sent) {
        const auto imports = [&, &path = path](const auto& each) {
          return each.second.is_client && wants(each.second, path);
        };
        if (!peer.is_client && !keeps_unimported_ && std::ranges::none_of(peers_, imports)) continue;
        if (!best.contains(key) || compare(path, best.at(key).second) < 0) best[key] = {source, path};
      }
    }
    const ModelPeer& peer = peers_.at(address);
    View view;
    for (const auto& [key, route] : best) {
      const auto& [source, path] = route;
      if (peer.exporting && source != address && (peer.is_client || peers_.at(source).is_client) &&
          (wants(peer, path) || is_sent_whole(address, {key.first, key.second.family()})) &&
          (!peer.only_external || is_external(path)) &&
          (peer.takes_stale || !has_community(path, routing::kLlgrStale))) {
        view[key] = path;
      }
    }
    return view;
  }

  Random random_;
  Cost sweep_cost_;
  bool keeps_unimported_;
  Rib rib_;
  std::map<Ipv4Address, ModelPeer> peers_;
};

void compare_with_model(Cost sweep_cost) {
  const char* seeds = std::getenv("PERCH_FUZZ_SEEDS");
  for (uint64_t seed = 1; seed <= (seeds != nullptr ? std::stoull(seeds) : 20); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed, sweep_cost);
    for (int round = 0; round < 8; ++round) {
      for (int step = 0; step < 300; ++step) trial.step();
      ASSERT_NO_FATAL_FAILURE(trial.settle_and_check());
    }
    trial.check_nothing_is_left();
  }
}

TEST(Rib, SendsEachPeerWhatAModelSaysThroughAnyMixOfChanges) { compare_with_model(20'000); }

TEST(Rib, DoesSoThoughChangesOvertakeItsWalks) { compare_with_model(1); }

class OneClient : public testing::Test {
 protected:
  static constexpr Ipv4Address kClient{1};
  static constexpr Ipv4Address kOutside{2};
  static constexpr TableKey kTable{config::RouteDistinguisher{1}, Family::ipv4};

  OneClient() {
    rib.add_peer(kClient, true);
    rib.add_peer(kOutside, false);
    rib.add_interest(kOutside, kEveryTarget);
    rib.start_export(kOutside, {kBothFamilies});
  }

  // One at a time, with the routes of each path scattered among the others'.
  void announce(uint32_t routes, uint32_t paths, TableKey table = kTable, Ipv4Address from = kClient) {
    for (uint32_t number = 0; number < routes; ++number) {
      const Prefix prefix = prefix_number(Family::ipv4, number);
      rib.announce(from, table, path_of({.targets = {target(1)}, .as_path = {1 + number % paths}}),
                   {&prefix, 1});
    }
  }

  Rib rib;
  View view;
};

TEST_F(OneClient, ANewSessionGetsNeighbouringRoutesOfOnePathTogether) {
  announce(6000, 1);
  rib.stop_export(kOutside);
  rib.start_export(kOutside, {kBothFamilies});
  rib.sweep(kUnlimited);
  const Heard heard = pull(rib, kOutside, view);
  EXPECT_EQ(view.size(), 6000);
  EXPECT_LT(heard.messages, 60);
}

TEST_F(OneClient, ItsGracefulRestartTellsOthersOnlyWhatChanged) {
  announce(1000, 100);
  pull(rib, kOutside, view);
  rib.mark_stale(kClient, Family::ipv4);
  announce(999, 100);
  rib.flush_stale(kClient, Family::ipv4);
  rib.sweep(kUnlimited);
  EXPECT_EQ(pull(rib, kOutside, view).prefixes, 1);
  EXPECT_EQ(view.size(), 999);
}

TEST_F(OneClient, ChurnThatASlowPeerNeverSawCostsNoMemory) {
  announce(1, 1);
  const uint64_t before = rib.memory_bytes();
  for (uint32_t number = 1; number < 10'000; ++number) {
    const Prefix prefix = prefix_number(Family::ipv4, number);
    rib.announce(kClient, kTable, path_of({.targets = {target(1)}, .as_path = {number}}), {&prefix, 1});
    rib.withdraw(kClient, kTable, {&prefix, 1});
  }
  EXPECT_EQ(rib.memory_bytes(), before);
  EXPECT_EQ(pull(rib, kOutside, view).prefixes, 1);
}

TEST_F(OneClient, AnotherClientsChangeDoesNotWaitBehindItsTable) {
  announce(50'000, 100);
  constexpr TableKey kOther{config::RouteDistinguisher{2}, Family::ipv4};
  rib.add_peer({3}, true);
  announce(1, 1, kOther, {3});
  pull(rib, kOutside, view, {1000, SIZE_MAX, kUnlimited});
  EXPECT_TRUE(view.contains({kOther.rd, prefix_number(Family::ipv4, 0)}));
}

TEST_F(OneClient, AVpnThatFloodsFromOutsideUnderManyRdsLeavesRoomForOthers) {
  constexpr uint64_t kLimit = 1 << 20;
  rib.set_memory_limits(kLimit, 0);
  rib.add_interest(kClient, target(2));
  const auto flood = [&](uint32_t number, bool announces) {
    const TableKey key{config::RouteDistinguisher{100 + number % 200}, Family::ipv4};
    const Prefix prefix = prefix_number(Family::ipv4, number);
    if (!announces) return rib.withdraw(kOutside, key, {&prefix, 1});
    rib.announce(kOutside, key, path_of({.targets = {target(2)}, .as_path = {number}}), {&prefix, 1});
  };
  for (uint32_t number = 1; number < 60'000; ++number) flood(number, true);
  announce(3000, 100);
  EXPECT_LT(rib.memory_bytes(), kLimit);
  EXPECT_EQ(rib.counts(kClient).received, 3000);
  EXPECT_TRUE(std::ranges::equal(rib.lacking_targets(kOutside), std::set{target(2)}));
  EXPECT_FALSE(rib.would_gain_by_refresh(kOutside));
  for (uint32_t number = 1; number < 30'000; ++number) flood(number, false);
  EXPECT_TRUE(rib.would_gain_by_refresh(kOutside));
}

TEST_F(OneClient, ANewTargetNeedsARefreshOnlyIfItsRoutesWereDiscarded) {
  for (const bool has_room : {true, false}) {
    rib.set_memory_limits(1 << 30, has_room ? 1 << 30 : 0);
    announce(10, 1, {config::RouteDistinguisher{2}, Family::ipv4}, kOutside);
    rib.add_interest(kClient, target(7));
    EXPECT_FALSE(rib.lacks_routes_of(kOutside));
    rib.add_interest(kClient, target(1));
    EXPECT_EQ(rib.lacks_routes_of(kOutside), !has_room);
    for (const uint32_t each : {1, 7}) rib.remove_interest(kClient, target(each));
  }
}

TEST_F(OneClient, AReflectorDoesNotOutvoteALostOneInAnRdThatItOnceCarried) {
  constexpr Ipv4Address kLost{3};
  constexpr TableKey kOtherTable{config::RouteDistinguisher{2}, Family::ipv4};
  rib.add_peer(kLost, false);
  rib.add_interest(kClient, target(1));
  for (const Ipv4Address reflector : {kLost, kOutside}) announce(1, 1, kOtherTable, reflector);
  rib.flush(kOutside, Family::ipv4);
  rib.sweep(kUnlimited);
  for (const Ipv4Address reflector : {kLost, kOutside}) announce(1, 1, kTable, reflector);
  const Prefix prefix = prefix_number(Family::ipv4, 0);
  rib.withdraw(kOutside, kTable, {&prefix, 1});
  rib = load<Rib>(save(rib)).value();

  rib.mark_stale(kLost, Family::ipv4);
  rib.flush_stale_beside(kLost, kOutside);
  rib.sweep(kUnlimited);
  EXPECT_NE(rib.routes_of(kTable), nullptr);
  EXPECT_NE(rib.routes_of(kOtherTable), nullptr);
}

class ManyTargets : public OneClient {
 protected:
  static constexpr uint64_t kLimit = 64 << 20;
  static constexpr uint32_t kEach = 400;

  ManyTargets() {
    rib.set_memory_limits(kLimit, kLimit / 4);
    rib.add_interest(kClient, target(1));
    rib.start_export(kClient, {kBothFamilies});
  }

  static Path path_number(uint32_t number) {
    PathShape shape{{target(1)}};
    for (uint32_t each = 0; each < kEach; ++each)
      shape.targets.push_back(target(1000 + number * kEach + each));
    return path_of(shape);
  }

  // Returns what that cost.
  Cost offer(uint32_t path, uint32_t prefix_at, TableKey table = kTable) {
    const Cost before = rib.spent();
    const Prefix prefix = prefix_number(Family::ipv4, prefix_at);
    rib.announce(kOutside, table, path_number(path), {&prefix, 1});
    return rib.spent() - before;
  }
};

TEST_F(ManyTargets, ThatOneRouteHasHadCostNeitherTimeNorMemory) {
  for (uint32_t number = 0; number < 500; ++number) ASSERT_LT(offer(number, 1), kMillisecond) << number;
  EXPECT_LT(rib.memory_bytes(), 3 << 20);
  rib.sweep(kUnlimited);
  pull(rib, kClient, view);
  EXPECT_TRUE(view == (View{{{kTable.rd, prefix_number(Family::ipv4, 1)}, path_number(499)}}));
}

TEST_F(ManyTargets, ThatNoRouteHasAnyMoreMakeRoomForThoseOfNewRoutes) {
  constexpr Ipv4Address kNewcomer{3};
  for (uint32_t number = 0; number < 100; ++number) offer(number, 1);
  offer(100, 2);
  rib = load<Rib>(save(rib)).value();
  rib.add_peer(kNewcomer, true);
  rib.add_interest(kNewcomer, target(1000 + 100 * kEach));
  rib.start_export(kNewcomer, {kBothFamilies});
  EXPECT_FALSE(rib.lacks_routes_of(kOutside));
  rib.sweep(kUnlimited);
  pull(rib, kNewcomer, view);
  EXPECT_TRUE(view == (View{{{kTable.rd, prefix_number(Family::ipv4, 2)}, path_number(100)}}));
}

TEST_F(ManyTargets, ThatARouteStillHasStayListedWhileOthersComeAndGo) {
  constexpr Ipv4Address kNewcomer{3};
  offer(0, 2);
  for (uint32_t number = 1; number < 100; ++number) offer(number, 1);
  rib.add_peer(kNewcomer, true);
  rib.add_interest(kNewcomer, target(1000));
  rib.start_export(kNewcomer, {kBothFamilies});
  rib.sweep(kUnlimited);
  pull(rib, kNewcomer, view);
  EXPECT_TRUE(view == (View{{{kTable.rd, prefix_number(Family::ipv4, 2)}, path_number(0)}}));
}

TEST_F(ManyTargets, OfManyRoutesInOneTableMakeNoStepLong) {
  for (uint32_t number = 0; number < 500; ++number) ASSERT_LT(offer(number, number), kMillisecond) << number;
  EXPECT_EQ(rib.routes(), 500);
}

TEST_F(ManyTargets, ThatNobodyImportsTakeLittleMemory) {
  rib.set_memory_limits(kLimit, 0);
  rib.remove_interest(kClient, target(1));
  for (uint32_t number = 0; number < 500; ++number) offer(number, 1);
  EXPECT_LT(rib.memory_bytes(), kLimit / 50);
}

TEST_F(ManyTargets, UnderManyRdsLeaveRoomForOtherVpns) {
  rib.set_memory_limits(4 << 20, 0);
  for (uint32_t number = 0; number < 500; ++number)
    offer(number, 1, {config::RouteDistinguisher{100 + number}, Family::ipv4});
  EXPECT_TRUE(std::ranges::equal(rib.lacking_targets(kOutside), std::set{target(1)}));
  for (uint32_t number = 0; number < 3000; ++number) {
    const Prefix prefix = prefix_number(Family::ipv4, number);
    rib.announce(kClient, kTable, path_of({{target(2)}}), {&prefix, 1});
  }
  EXPECT_EQ(rib.counts(kClient).received, 3000);
}

// The first is still among the discarded targets, and the second came after that list was full.
TEST_F(ManyTargets, ThatAreNotListedBringTheirRoutesToWhoeverImportsThemLater) {
  for (const uint32_t wanted : {20, 99}) {
    const Ipv4Address newcomer{wanted};
    for (uint32_t number = 0; number < 100; ++number) offer(number, number);
    rib = load<Rib>(save(rib)).value();
    rib.add_peer(newcomer, true);
    rib.add_interest(newcomer, target(1000 + wanted * kEach));
    rib.start_export(newcomer, {kBothFamilies});
    ASSERT_TRUE(rib.would_gain_by_refresh(kOutside));
    rib.forget_discarded(kOutside);
    for (uint32_t number = 0; number < 100; ++number) offer(number, number);
    EXPECT_FALSE(rib.lacks_routes_of(kOutside));
    rib.sweep(kUnlimited);
    pull(rib, newcomer, view = {});
    EXPECT_TRUE(view == (View{{{kTable.rd, prefix_number(Family::ipv4, wanted)}, path_number(wanted)}}));
  }
}

TEST_F(OneClient, ATableCostsNothingForTheClientsThatImportOnlyTheDefaultRouteOfItsRd) {
  const auto cost_with = [&](uint32_t clients, uint64_t rd) {
    const TableKey key{config::RouteDistinguisher{rd}, Family::ipv4};
    const auto add_clients = [&](uint32_t first) {
      for (uint32_t number = first; number < first + clients; ++number) {
        rib.add_peer({number}, true);
        rib.add_interest({number}, target(2));
        rib.start_export({number}, {kBothFamilies});
        rib.sweep(kUnlimited);
        EXPECT_EQ(pull(rib, {number}, view).prefixes, rd);
      }
    };
    const Cost before = rib.spent();
    const Prefix default_route;
    rib.announce(kClient, key, path_of({{target(2)}}), {&default_route, 1});
    add_clients(1000);
    announce(20'000, 20'000, key);
    add_clients(2000);
    return static_cast<double>(rib.spent() - before);
  };
  const double alone = cost_with(0, 1);
  EXPECT_LT(cost_with(500, 2), 1.2 * alone);
}

TEST_F(OneClient, ALostGatewaysDefaultRouteIsWithdrawnBeforeItsTable) {
  rib.add_peer({3}, true);
  rib.add_interest({3}, target(2));
  rib.start_export({3}, {kBothFamilies});
  announce(20'000, 20'000);
  const Prefix default_route;
  rib.announce(kClient, kTable, path_of({{target(2)}}), {&default_route, 1});
  pull(rib, {3}, view);
  ASSERT_EQ(view.size(), 1);
  rib.flush(kClient, Family::ipv4);
  rib.sweep(100 * kMicrosecond);
  pull(rib, {3}, view);
  EXPECT_EQ(view.size(), 0);
}

TEST_F(OneClient, AHubWithATargetForEachSpokeCostsInProportionToItsSpokes) {
  const auto cost_of = [&](uint32_t spokes) {
    const Cost before = rib.spent();
    for (uint32_t spoke = 1; spoke <= spokes; ++spoke) {
      const Prefix prefix = prefix_number(Family::ipv4, spoke);
      rib.announce(kClient, {config::RouteDistinguisher{spokes}, Family::ipv4}, path_of({{target(spoke)}}),
                   {&prefix, 1});
    }
    return rib.spent() - before;
  };
  EXPECT_LT(cost_of(5000), 11 * cost_of(500));
  EXPECT_EQ(pull(rib, kOutside, view).prefixes, 5500);
}

TEST_F(OneClient, ALostHubIsSweptInProportionToItsSpokes) {
  const auto cost_of = [&](uint32_t spokes) {
    for (uint32_t spoke = 1; spoke <= spokes; ++spoke) {
      const Prefix prefix = prefix_number(Family::ipv4, spoke);
      rib.announce(kClient, {config::RouteDistinguisher{spokes}, Family::ipv4}, path_of({{target(spoke)}}),
                   {&prefix, 1});
    }
    const Cost before = rib.spent();
    rib.flush(kClient, Family::ipv4);
    while (rib.has_sweeps()) rib.sweep(100 * kMicrosecond);
    EXPECT_EQ(rib.routes(), 0);
    return rib.spent() - before;
  };
  EXPECT_LT(cost_of(10'000), 15 * cost_of(1000));
}

TEST_F(OneClient, AChangeCostsTheSameAmongThousandsOfOtherClients) {
  const auto cost_of_a_table = [&](uint64_t rd) {
    const Cost before = rib.spent();
    announce(1000, 10, {config::RouteDistinguisher{rd}, Family::ipv4});
    pull(rib, kOutside, view);
    return static_cast<double>(rib.spent() - before);
  };
  const double alone = cost_of_a_table(1);
  for (uint32_t number = 10; number < 2510; ++number) {
    rib.add_peer({number}, true);
    rib.add_interest({number}, target(number));
    rib.start_export({number}, {kBothFamilies});
  }
  EXPECT_NEAR(cost_of_a_table(2), alone, alone / 100);
}

TEST_F(OneClient, FlapsBesideASteadyRouteCostAStuckPeerNoMemory) {
  std::vector<Prefix> prefixes(50);
  std::ranges::generate(prefixes, [number = 0U]() mutable { return prefix_number(Family::ipv4, number++); });
  const auto flap = [&](uint32_t round) {
    for (const uint32_t asn : {1 + 2 * round, 2 + 2 * round})
      rib.announce(kClient, kTable, path_of({.targets = {target(1)}, .as_path = {asn}}), prefixes);
    rib.withdraw(kClient, kTable, std::span(prefixes).subspan(1));
  };
  flap(0);
  pull(rib, kOutside, view);
  const uint64_t before = rib.memory_bytes();
  for (uint32_t round = 1; round < 200; ++round) flap(round);
  EXPECT_LT(rib.memory_bytes(), before + 100);
  EXPECT_EQ(pull(rib, kOutside, view).prefixes, 1);
}

TEST_F(OneClient, AVpnWithManyMembersCostsNoOtherVpnARoute) {
  rib.set_memory_limits(4 << 20, 4 << 20);
  const Prefix prefix = prefix_number(Family::ipv4, 1);
  const auto add_office = [&](uint32_t rd) {
    rib.announce(kOutside, {config::RouteDistinguisher{rd}, Family::ipv4}, path_of({{target(2)}}),
                 {&prefix, 1});
  };
  for (uint32_t rd = 100; rd < 200; ++rd) add_office(rd);
  for (uint32_t member = 10; member < 160; ++member) {
    rib.add_peer({member}, true);
    rib.add_interest({member}, target(2));
    rib.start_export({member}, {kBothFamilies});
  }
  rib.sweep(kUnlimited);
  announce(100, 10);
  EXPECT_EQ(rib.counts(kClient).received, 100);
  add_office(200);
  EXPECT_TRUE(std::ranges::equal(rib.lacking_targets(kOutside), std::set{target(2)}));
}

TEST_F(OneClient, AVpnThatHasItsShareCanStillChangeTheRoutesThatItHas) {
  announce(1000, 1);
  rib.set_memory_limits(rib.memory_bytes() * 23 / 20, 0);
  announce(1100, 1);
  const Prefix prefix = prefix_number(Family::ipv4, 1);
  rib.announce(kClient, kTable, path_of({.targets = {target(1)}, .as_path = {7}}), {&prefix, 1});
  EXPECT_EQ(rib.counts(kClient).received, 1000);
}

TEST_F(OneClient, ATargetThatIsImportedAgainLacksNothingOfAPeerWithRtConstraint) {
  rib.set_memory_limits(1 << 30, 1 << 28);
  rib.start_export(kOutside, {kBothFamilies | bgp::AfiSafiSet{bgp::AfiSafi::rt_constraint}});
  rib.add_interest(kClient, target(1));
  announce(10, 1, kTable, kOutside);
  rib.remove_interest(kClient, target(1));
  rib.sweep(kUnlimited);
  announce(11, 1, kTable, kOutside);  // these were on their way
  rib.add_interest(kClient, target(1));
  EXPECT_FALSE(rib.lacks_routes_of(kOutside));
  EXPECT_EQ(rib.counts(kOutside).received, 11) << "a peer that reads both changes together sends nothing";
}

TEST_F(OneClient, ItIsSentAStrangersRoutesUnderItsOwnRdAndNoOtherClientIs) {
  for (const bool is_stranger_first : {true, false}) {
    rib = {};
    rib.set_memory_limits(1 << 30, 1 << 28);
    rib.add_peer(kOutside, false);
    for (const Ipv4Address office : {kClient, Ipv4Address{3}}) {
      rib.add_peer(office, true);
      rib.add_interest(office, target(1));
      rib.start_export(office, {kBothFamilies});
    }
    const std::array prefixes{prefix_number(Family::ipv4, 0), prefix_number(Family::ipv4, 1)};
    if (!is_stranger_first) announce(1, 1);
    rib.announce(kOutside, kTable, path_of({.targets = {target(2)}, .as_path = {}}), prefixes);
    if (is_stranger_first) announce(1, 1);
    rib.sweep(kUnlimited);
    View at_client;
    View at_branch;
    pull(rib, kClient, at_client);
    pull(rib, {3}, at_branch);
    EXPECT_EQ(at_client.size(), 2);
    EXPECT_TRUE(at_branch.empty());
    rib.withdraw(kOutside, kTable, prefixes);
    pull(rib, kClient, at_client);
    EXPECT_TRUE(at_client.empty());
  }
}

TEST_F(OneClient, ALostHubLeavesItsTargetsASliceAtATimeAndCanReturnHalfWay) {
  constexpr uint32_t kSpokes = 5000;
  const auto add_spoke = [&](uint32_t spoke) {
    const Prefix prefix = prefix_number(Family::ipv4, spoke);
    rib.announce(kClient, kTable, path_of({{target(spoke)}}), {&prefix, 1});
  };
  rib.add_peer({3}, true);
  for (const uint32_t spoke : {1U, kSpokes - 1, kSpokes}) rib.add_interest({3}, target(spoke));
  rib.start_export({3}, {kBothFamilies});
  for (uint32_t spoke = 1; spoke <= kSpokes; ++spoke) add_spoke(spoke);
  rib.flush(kClient, Family::ipv4);
  while (rib.targets_sent_by(kClient).size() == kSpokes) rib.sweep(100 * kMicrosecond);
  ASSERT_GT(rib.targets_sent_by(kClient).size(), kSpokes - 1000);

  rib.remove_interest({3}, target(kSpokes));
  for (const uint32_t spoke : {1U, kSpokes - 1, kSpokes}) add_spoke(spoke);
  rib.sweep(kUnlimited);
  pull(rib, {3}, view);
  EXPECT_EQ(view.size(), 2);
  EXPECT_FALSE(view.contains({kTable.rd, prefix_number(Family::ipv4, kSpokes)}));

  rib.flush(kClient, Family::ipv4);
  rib.sweep(kUnlimited);
  pull(rib, {3}, view);
  rib.sweep(kUnlimited);
  EXPECT_TRUE(view.empty());
  EXPECT_EQ(rib.routes_of(kTable), nullptr);
}

}  // namespace
}  // namespace perch::border

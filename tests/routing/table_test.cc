#include <gmock/gmock.h>

#include "fixtures.h"

namespace perch::routing::testing {
namespace {

using ::testing::ElementsAre;

class TableTest : public ::testing::Test {
 protected:
  PeerId add_peer(Protocol protocol = Protocol::ebgp, ImportRules rules = {Policy::accept_all()}) {
    return table.add_peer(IpAddress::from(Ipv4Address{++peers_}), protocol, std::move(rules));
  }

  PeerId add_reader(AdjRibOut& sent, ExportView view = view_of(Policy::accept_all())) {
    const PeerId peer = add_peer();
    table.set_export_view(peer, std::move(view));
    sent.catch_up(table, peer);
    return peer;
  }

  void announce(PeerId peer, const Attributes& attributes, std::vector<Prefix> prefixes = {kPrefix}) {
    const NextHop hop{NextHop::Kind::neighbour, IpAddress::from(Ipv4Address{raw(peer)})};
    table.announce(peer, {.next_hop = hop}, attributes, prefixes);
  }

  // UPDATEs of ten prefixes that lie far apart, as a table fed by attribute set does.
  void feed(PeerId peer, uint32_t routes, Asn first_asn = 1) {
    for (uint32_t set = 0; set < routes / 10; ++set) {
      std::vector<Prefix> prefixes;
      for (uint32_t i = 0; i < 10; ++i) prefixes.push_back(slash24(i * (routes / 10) + set));
      announce(peer, through({first_asn, set}), prefixes);
    }
  }

  std::vector<std::string> reasons() {
    std::vector<std::string> reasons;
    const RoutePage page = table.read(kPrefix, 1);
    for (const PathReport& path : page.routes.at(0).paths) reasons.push_back(path.reason);
    return reasons;
  }

  static inline const Prefix kPrefix = prefix("192.0.2.0/24");
  Table table;

 private:
  uint32_t peers_ = 0;
};

// The second revision comes at any point of the first, and the peer reads at any pace.
TEST_F(TableTest, SendsNoRouteBackToItsSiteThroughTwoRevisions) {
  const auto site = [](uint64_t number) { return ExtendedCommunity{0x0003'fbf4'0000'0000 + number}; };
  for (const uint64_t last : {7, 9}) {
    for (const int steps_between : {1, 3, 10, 30}) {
      for (const int steps_for_a_pull : {1, 4, 100}) {
        SCOPED_TRACE(fmt::format("{} {} {}", last, steps_between, steps_for_a_pull));
        table = Table();
        const PeerId sender = add_peer();
        const PeerId reader = add_peer();
        AdjRibOut sent;
        const auto revise = [&](uint64_t number, int steps) {
          table.configure({});
          table.set_import_rules(sender, {.policy = Policy::accept_all(), .site_of_origin = site(number)});
          ExportView view = view_of(Policy::accept_all());
          view.site_of_origin = site(number);
          table.set_export_view(reader, view);
          for (int step = 1; step <= steps && (table.has_work() || table.has_updates(reader)); ++step) {
            if (table.has_work()) table.work();
            if (step % steps_for_a_pull == 0) sent.pull(table, reader, 100);
          }
        };
        revise(7, 1'000'000);
        feed(sender, 5000);
        sent.catch_up(table, reader);
        revise(8, steps_between);
        revise(last, 1'000'000);
        EXPECT_FALSE(table.has_updates(reader));
        EXPECT_EQ(sent.announced, 0);
      }
    }
  }
}

// Each sweep gets less far than the one before, so they pile up.
TEST_F(TableTest, WithdrawsNothingFromAPeerThatIsManyRevisionsBehind) {
  table.set_feeds_by_attributes(false);
  const PeerId sender = add_peer();
  const PeerId reader = add_peer();
  AdjRibOut sent;
  feed(sender, 5000);
  for (uint32_t revision = 0; revision < 20; ++revision) {
    table.set_export_view(reader, view_of(Policy({.terms = {{.set = {.med = revision}}}})));
    revision == 0 ? sent.catch_up(table, reader) : sent.pull(table, reader, 400 - 10 * revision);
  }
  table = copy_at_once(table).value();
  const size_t before = sent.announced;
  sent.catch_up(table, reader);
  EXPECT_EQ(sent.withdrawn, 0);
  EXPECT_LT(sent.announced - before, 5000) << "no route is sent under an earlier view first";
  EXPECT_EQ(sent.routes.size(), 5000);
}

// Default routes: a floating one, another PE's of the same distance, and the Internet's.
class FloatingDefault : public TableTest {
 protected:
  FloatingDefault() {
    config::Customer customer;
    customer.static_routes = {{.prefix = kDefault, .distance = 250}};
    table.configure(customer);
    finish_work(table);
    Attributes floating;
    floating.local_pref = 6;
    table.announce(
        reflector,
        {.rd = config::RouteDistinguisher{1}, .next_hop = {NextHop::Kind::backbone, address("100.64.0.1")}},
        floating, {&kDefault, 1});
  }

  void add_the_internets() {
    Via via{.rd = config::RouteDistinguisher{2},
            .next_hop = {NextHop::Kind::backbone, address("100.64.0.2")}};
    via.next_hop.is_internet = true;
    table.announce(reflector, via, through({3356}), {&kDefault, 1});
  }

  static inline const Prefix kDefault = prefix("0.0.0.0/0");
  const PeerId reflector = add_peer(Protocol::ibgp);
};

TEST_F(FloatingDefault, GivesWayToTheInternetsThoughAnotherPeHasOneToo) {
  EXPECT_EQ(table.default_route(Family::ipv4).front().kind, NextHop::Kind::discard);
  add_the_internets();
  EXPECT_TRUE(table.default_route(Family::ipv4).front().is_internet);
  announce(add_peer(Protocol::ebgp, {.policy = Policy::accept_all(), .bfd_down = true}), through({1}),
           {kDefault});
  EXPECT_TRUE(table.default_route(Family::ipv4).front().is_internet)
      << "a silent router's is the last resort";
}

TEST_F(TableTest, KnowsAGatewayByItsPresenceRouteThoughARouteOfTheVpnLiesAroundThat) {
  announce(add_peer(), through({1}), {prefix("192.0.0.0/24")});
  Via via{.rd = config::RouteDistinguisher{2}, .next_hop = {NextHop::Kind::backbone, address("100.64.0.2")}};
  via.next_hop.is_internet = true;
  const std::array routes{prefix("192.0.0.8/32"), prefix("192.0.0.9/32")};
  table.announce(add_peer(Protocol::ibgp), via, through({3356}), routes);
  finish_work(table);
  EXPECT_TRUE(table.known_pes().contains(Time{1h}, via.next_hop.address.v4()));
  EXPECT_FALSE(table.lookup(routes[1].address).front().is_internet);
}

TEST_F(TableTest, SaysWhyEachPathWonLostOrWasFiltered) {
  const Policy picky = policy_of({{.name = "bogons", .action = config::Action::reject}});
  announce(add_peer(), through({1, 2}));
  announce(add_peer(Protocol::ibgp), through({1}));
  announce(add_peer(), through({1}));
  announce(add_peer(Protocol::ebgp, {picky}), through({1}));
  announce(add_peer(Protocol::ebgp, {Policy::accept_all(), {1}}), through({1}));
  announce(add_peer(Protocol::ebgp, {}), through({1}));
  EXPECT_THAT(reasons(), ElementsAre("won on eBGP over iBGP", "lost on AS path length",
                                     "lost on eBGP over iBGP", "rejected by term bogons of the import policy",
                                     "our own AS is in the path", "there is no import policy"));
}

// RFC 3345's trap: compared two at a time, each of these beats another.
TEST_F(TableTest, ChoosesTheSamePathInWhateverOrderMedsArrive) {
  const std::array peers{add_peer(), add_peer(), add_peer()};
  std::array routes{through({1}), through({2}), through({1})};
  routes[0].med = 20;
  routes[2].med = 10;
  std::array order{0, 1, 2};
  do {
    for (const int i : order) announce(peers[i], routes[i]);
    EXPECT_EQ(table.read(kPrefix, 1).routes[0].paths[0].attributes.as_path.neighbour(), 2u);
    for (const PeerId peer : peers) table.withdraw(peer, {}, {&kPrefix, 1});
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(TableTest, AFilteredRouteDoesNotHideAShorterOne) {
  announce(add_peer(), through({1}), {prefix("192.0.0.0/16")});
  announce(add_peer(Protocol::ebgp, {}), through({2}));
  EXPECT_EQ(table.longest_match(address("192.0.2.1")), prefix("192.0.0.0/16"));
  EXPECT_EQ(table.lookup(address("192.0.2.1")).size(), 1u);
  EXPECT_TRUE(table.lookup(address("192.1.0.0")).empty());
}

TEST_F(TableTest, PeersHearNothingOfAGracefulRestart) {
  AdjRibOut sent;
  const PeerId reader = add_reader(sent);
  const PeerId peer = add_peer();
  feed(peer, 1000);
  sent.catch_up(table, reader);

  table.mark_stale(peer, Family::ipv4);
  EXPECT_EQ(table.counts(peer, Family::ipv4).stale, 1000u);
  feed(peer, 1000);
  table.flush_stale(peer, Family::ipv4);
  EXPECT_FALSE(table.has_work());
  EXPECT_FALSE(table.has_updates(reader));
  EXPECT_EQ(table.routes(), 1000u);
}

TEST_F(TableTest, PassesUpdatesOnAsWellPackedAsTheyCame) {
  AdjRibOut sent;
  const PeerId reader = add_reader(sent);
  feed(add_peer(), 50'000);
  sent.catch_up(table, reader);
  EXPECT_EQ(sent.announced, 50'000u);
  EXPECT_EQ(sent.batches, 5'000u);
}

TEST_F(TableTest, APeerThatComesLateGetsEachSetOfAttributesOnce) {
  feed(add_peer(), 50'000);
  AdjRibOut sent;
  const PeerId reader = add_peer();
  table.set_export_view(reader, view_of(Policy::accept_all()));
  while (table.has_updates(reader))
    table.pull(reader, 1024, render, [&](const Batch& batch) { sent.take(batch); });
  EXPECT_EQ(sent.announced, 50'000u);
  EXPECT_EQ(sent.batches, 5'000u);
}

TEST_F(TableTest, AChangeDoesNotWaitForAFirstFeedAndIsSentOnce) {
  const PeerId sender = add_peer();
  feed(sender, 50'000);
  AdjRibOut sent;
  const PeerId reader = add_peer();
  table.set_export_view(reader, view_of(Policy::accept_all()));
  const auto pull = [&] { table.pull(reader, 100, render, [&](const Batch& batch) { sent.take(batch); }); };
  while (sent.announced == 0) pull();

  announce(sender, through({7}), {slash24(49'999), kPrefix});
  pull();
  EXPECT_TRUE(sent.routes.contains(slash24(49'999)) && sent.routes.contains(kPrefix));
  EXPECT_LT(sent.announced, 1'000u);
  sent.catch_up(table, reader);
  EXPECT_EQ(sent.announced, 50'001u);
}

TEST_F(TableTest, PeersWithOneViewRenderEachPathOnce) {
  AdjRibOut sent;
  const std::array readers{add_reader(sent), add_reader(sent), add_reader(sent)};
  feed(add_peer(), 1000);
  size_t renderings = 0;
  const auto counting = [&](const Rewrite& rewrite, const Offer& offer, Buffer& out) {
    ++renderings;
    render(rewrite, offer, out);
  };
  for (const PeerId reader : readers) {
    while (table.has_updates(reader))
      table.pull(reader, 100, counting, [&](const Batch& b) { sent.take(b); });
  }
  EXPECT_EQ(sent.announced, 3000u);
  EXPECT_EQ(renderings, 100u);
}

TEST_F(TableTest, APeerThatGetsOnlyADefaultIsNotWokenByOtherRoutes) {
  AdjRibOut sent;
  const PeerId originated = add_reader(sent, {.families = {true, false}, .default_originate = true});
  const PeerId filtered = add_reader(sent, view_of(policy_of({{.match = {.prefixes = {{Prefix{}}}}}})));
  EXPECT_EQ(sent.announced, 1u);
  add_reader(sent);
  const PeerId peer = add_peer();
  feed(peer, 1000);
  EXPECT_FALSE(table.has_updates(originated));
  EXPECT_FALSE(table.has_updates(filtered));
  announce(peer, through({1}), {Prefix{}});
  EXPECT_TRUE(table.has_updates(filtered));
}

TEST_F(TableTest, APeerThatDoesNotReadCostsBoundedMemoryAndHoldsUpNobody) {
  AdjRibOut slow;
  AdjRibOut fast;
  const PeerId slow_reader = add_reader(slow);
  const PeerId fast_reader = add_reader(fast);
  const PeerId peer = add_peer();
  uint64_t early_bytes = 0;
  for (uint32_t round = 1; round <= 200; ++round) {
    feed(peer, 1000, round);
    std::vector<Prefix> passing;
    for (uint32_t i = 0; i < 100; ++i) passing.push_back(slash24(1000 * round + i));
    announce(peer, through({round}), passing);
    table.withdraw(peer, {}, passing);
    fast.catch_up(table, fast_reader);
    if (round == 20) early_bytes = table.memory_bytes();
  }
  EXPECT_EQ(fast.announced, 200 * 1100u);
  EXPECT_LT(table.memory_bytes(), early_bytes * 11 / 10);

  slow.catch_up(table, slow_reader);
  EXPECT_EQ(slow.announced, 1000u);
  EXPECT_EQ(slow.routes, fast.routes);
}

TEST_F(TableTest, ASlowPeerGetsItsFirstFeedThroughAFlood) {
  const PeerId peer = add_peer();
  feed(peer, 1000);
  const PeerId reader = add_peer();
  table.set_export_view(reader, view_of(Policy::accept_all()));
  AdjRibOut sent;
  for (uint32_t round = 2; round < 1000 && table.is_sweeping(reader); ++round) {
    feed(peer, 1000, round);
    sent.pull(table, reader, 20);
  }
  EXPECT_FALSE(table.is_sweeping(reader));
  EXPECT_EQ(sent.routes.size(), 1000u);
}

TEST_F(TableTest, AFirstFeedEndsThoughItsBacklogFillsEveryPull) {
  const PeerId peer = add_peer();
  feed(peer, 1000);
  const PeerId reader = add_peer();
  table.set_export_view(reader, view_of(Policy::accept_all()));
  PullLimit limit(1024);
  limit.bytes = 300;
  AdjRibOut sent;
  for (uint32_t round = 2; round < 2000 && table.is_sweeping(reader); ++round) {
    feed(peer, 200, round);
    table.pull(reader, limit, render, [&](const Batch& batch) { sent.take(batch); });
  }
  EXPECT_FALSE(table.is_sweeping(reader));
  EXPECT_EQ(sent.routes.size(), 1000u);
}

TEST_F(TableTest, AChangeOfPolicyReachesAPeerThatReadsOnlyAsFastAsChangesCome) {
  AdjRibOut sent;
  const PeerId reader = add_reader(sent);
  const PeerId peer = add_peer();
  feed(peer, 1000);
  announce(peer, through({1}));
  sent.catch_up(table, reader);
  const config::Term reject{.match = {.prefixes = {{kPrefix, 24, 24}}}, .action = config::Action::reject};
  table.set_export_view(reader, view_of(policy_of({reject, {}})));
  feed(peer, 10, 2);
  for (uint32_t round = 3; round < 2000 && table.is_sweeping(reader); ++round) {
    feed(peer, 10, round);
    sent.pull(table, reader, 10);
  }
  EXPECT_FALSE(sent.routes.contains(kPrefix));
}

TEST_F(TableTest, ARevisitEndsThoughOtherRoutesAreFlushedWithoutEnd) {
  const PeerId peer = add_peer();
  const PeerId flapping = add_peer();
  feed(peer, 10'000);
  table.set_import_rules(peer, {});
  for (int slice = 0; slice < 1000 && table.is_revising(); ++slice) {
    announce(flapping, through({2}), {slash24(0), kPrefix});
    table.flush(flapping, Family::ipv4);
    table.work();
  }
  EXPECT_FALSE(table.is_revising());
  EXPECT_EQ(table.counts(peer, Family::ipv4).accepted, 0u);
}

TEST_F(TableTest, AChangeOfPolicySendsOnlyTheDifferenceAndInSlices) {
  AdjRibOut sent;
  const PeerId reader = add_reader(sent);
  const PeerId peer = add_peer();
  feed(peer, 50'000);
  sent.catch_up(table, reader);
  const auto all_but = [](Prefix refused) {
    return policy_of({{.match = {.prefixes = {{refused, 24, 24}}}, .action = config::Action::reject}, {}});
  };

  table.set_export_view(reader, view_of(all_but(prefix("1.1.0.0/16"))));
  sent.pull(table, reader, SIZE_MAX);
  EXPECT_TRUE(table.is_sweeping(reader));
  table.set_import_rules(peer, {all_but(prefix("1.100.0.0/16"))});
  table.work();
  EXPECT_TRUE(table.has_work());

  finish_work(table);
  sent.catch_up(table, reader);
  EXPECT_EQ(sent.announced, 50'000u);
  EXPECT_EQ(sent.withdrawn, 512u);
}

TEST_F(TableTest, ARefreshSurvivesAnyNumberOfHalfDoneChangesOfView) {
  AdjRibOut sent;
  const PeerId reader = add_reader(sent);
  feed(add_peer(), 1000);
  sent.catch_up(table, reader);
  const auto change_view = [&](uint32_t round) {
    table.set_export_view(reader, view_of(policy_of({{.name = std::to_string(round)}})));
  };
  // Each gets less far than the one before.
  for (uint32_t round = 0; round < 20; ++round) {
    change_view(round);
    sent.pull(table, reader, round < 7 ? 500 - 50 * round : 1);
  }
  table.refresh(reader, Family::ipv4);
  change_view(20);
  EXPECT_EQ(sent.announced, 1000u);

  sent = {};
  sent.catch_up(table, reader);
  EXPECT_EQ(sent.announced, 1000u);
  EXPECT_EQ(sent.routes.size(), 1000u);
}

TEST_F(TableTest, GivesBackAllMemoryWhenAPeerGoes) {
  AdjRibOut sent;
  const PeerId reader = add_reader(sent);
  const PeerId peer = add_peer();
  const uint64_t empty = table.memory_bytes();
  feed(peer, 100'000);
  table.flush(peer, Family::ipv4);
  EXPECT_EQ(table.counts(peer, Family::ipv4), PeerCounts{});
  finish_work(table);
  sent.catch_up(table, reader);
  finish_work(table);
  EXPECT_TRUE(sent.routes.empty());
  EXPECT_EQ(table.memory_bytes(), empty);
}

TEST_F(TableTest, ALargeCopyIsExactAndCanBeDismantledInSlices) {
  AdjRibOut sent;
  const PeerId reader = add_reader(sent);
  feed(add_peer(), 200'000);
  feed(add_peer(), 100'000, 2);
  std::optional<Table> copy = copy_at_once(table);
  ASSERT_TRUE(copy);

  AdjRibOut sent_by_copy;
  sent.catch_up(table, reader);
  sent_by_copy.catch_up(*copy, reader);
  EXPECT_EQ(sent_by_copy.batches, sent.batches);
  EXPECT_TRUE(sent_by_copy.routes == sent.routes);

  size_t slices = 1;
  while (!copy->dismantle()) ++slices;
  EXPECT_GT(slices, 10u);
}

TEST_F(TableTest, ACopyEndsUnderAFloodIfChunksGoFirstWhileItIsOutpaced) {
  AdjRibOut sent;
  add_reader(sent);  // which never reads
  const PeerId peer = add_peer();
  feed(peer, 20'000);
  uint32_t updates = 0;
  const auto copy_ends = [&](bool chunks_go_first) {
    TableSender sender(table);
    for (int chunks = 0; chunks < 200; ++chunks) {
      for (int i = 0; i < 1000 && !(chunks_go_first && sender.is_outpaced()); ++i) {
        ++updates;
        announce(peer, through({2, updates}), {slash24(updates * 7919 % 20'000)});
      }
      Buffer chunk;
      if (sender.next(16 * 1024, chunk)) return true;
    }
    return false;
  };
  EXPECT_FALSE(copy_ends(false));
  EXPECT_TRUE(copy_ends(true));
}

TEST_F(TableTest, ACopyIsOutpacedByTheBytesOfAFloodAndNotOnlyByItsPrefixes) {
  const PeerId peer = add_peer();
  uint32_t updates = 0;
  const auto announce_heavy_route = [&] {
    Attributes attributes = through({2, ++updates});
    for (uint32_t i = 0; i < 900; ++i) attributes.communities.push_back(Community{i});
    announce(peer, attributes, {slash24(updates * 7919 % 500)});
  };
  while (updates < 500) announce_heavy_route();
  TableSender sender(table);
  bool ended = false;
  for (int chunks = 0; chunks < 1000 && !ended; ++chunks) {
    for (int i = 0; i < 100 && !sender.is_outpaced(); ++i) announce_heavy_route();
    Buffer chunk;
    ended = sender.next(16 * 1024, chunk);
  }
  EXPECT_TRUE(ended);
}

TEST_F(TableTest, ACopyWithAChunkMissingIsRefused) {
  feed(add_peer(), 1000);
  std::vector<Buffer> chunks;
  for (TableSender sender(table); !sender.next(500, chunks.emplace_back());) {
  }
  ASSERT_GT(chunks.size(), 4u);
  for (const Buffer& missing : chunks) {
    TableReceiver receiver;
    for (const Buffer& chunk : chunks) {
      if (&chunk == &missing) continue;
      const auto result = receiver.add(chunk);
      EXPECT_FALSE(result && *result);
    }
  }
}

TEST_F(TableTest, AnotherOfficeOfAPrefixThatThousandsShareIsNotJudgedWithThemAll) {
  const PeerId reflector = add_peer(Protocol::ibgp);
  const auto cost_of_office = [&](uint32_t number) {
    const Cost before = table.spent();
    Via via{.next_hop = {NextHop::Kind::backbone, IpAddress::from(Ipv4Address{1 + number % 200})}};
    via.rd = config::RouteDistinguisher{number};
    table.announce(reflector, via, through({1}), std::vector{kPrefix});
    return table.spent() - before;
  };
  for (uint32_t number = 1; number < 3000; ++number) cost_of_office(number);
  EXPECT_LT(cost_of_office(3000), 60 * kMicrosecond);
  EXPECT_EQ(table.routes(), 3000);
  EXPECT_EQ(table.remote_pes().size(), 200);
}

}  // namespace
}  // namespace perch::routing::testing

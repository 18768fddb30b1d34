#include "exercise.h"

#include <gtest/gtest.h>

namespace perch::routing::testing {
namespace {

using config::RouteDistinguisher;

// An edit that is made in one step may list communities in another order than the same in several.
Attributes sorted(Attributes attributes) {
  std::ranges::sort(attributes.communities);
  std::ranges::sort(attributes.extended_communities);
  std::ranges::sort(attributes.large_communities);
  return attributes;
}

std::vector<RouteReport> all_routes(const Table& table) {
  std::vector<RouteReport> routes;
  for (std::optional<Prefix> from = Prefix{}; from;) {
    RoutePage page = table.read(*from, 37);
    std::ranges::move(page.routes, std::back_inserter(routes));
    from = page.next;
  }
  return routes;
}

}  // namespace

Exercise::Exercise(uint64_t seed, size_t prefixes) : dice_(seed), tables_(1) {
  for (const Family family : kFamilies) {
    prefixes_[family].push_back({IpAddress{family}, 0});
    for (size_t i = 0; i < prefixes / 2; ++i) prefixes_[family].push_back(dice_.prefix(family));
  }
  policies_ = {Policy(), Policy::accept_all(), Policy::accept_all(),
               policy_of({{.match = {.prefixes = {{prefix("0.0.0.0/0")}}}}})};
  for (int i = 0; i < 6; ++i) policies_.emplace_back(dice_.policy());
  for (int i = 0; i < 20; ++i) attributes_.push_back(dice_.attributes());
  configure();
}

void Exercise::add_copy(Table copy) {
  EXPECT_TRUE(all_routes(copy) == all_routes(original()));
  tables_.push_back(std::move(copy));
  compare_copies();
}

void Exercise::retire_all_but_newest() { tables_.erase(tables_.begin(), std::prev(tables_.end())); }

void Exercise::on_all(absl::FunctionRef<void(Table&)> call) {
  for (Table& table : tables_) call(table);
}

void Exercise::step() {
  while (sessions_.size() < 5) add_peer();
  const PeerId peer = std::next(sessions_.begin(), dice_.below(sessions_.size()))->first;
  const uint64_t roll = dice_.below(1000);
  if (roll < 400) {
    announce(peer);
  } else if (roll < 520) {
    withdraw(peer);
  } else if (roll < 900) {
    if (!sessions_[peer].slow || dice_.chance(0.05)) pull(peer, dice_.one_of({1, 7, 50, 5000}));
  } else if (roll < 940) {
    on_all([](Table& table) { table.work(); });
  } else if (roll < 965) {
    change_view(peer);
  } else if (roll < 972) {
    refresh(peer);
  } else if (roll < 980) {
    change_rules(peer);
  } else if (roll < 992) {
    restart_gracefully(peer);
  } else if (roll < 995) {
    go_down(peer);
  } else if (roll < 999) {
    configure();
  } else {
    remove_peer(peer);
  }
  compare_copies();
}

void Exercise::reconnect() {
  const PeerId peer = std::next(sessions_.begin(), dice_.below(sessions_.size()))->first;
  on_all([&](Table& table) { table.stop_export(peer); });
  on_all(finish_work);
  sessions_[peer] = {.slow = sessions_[peer].slow};
  change_view(peer);
  pull(peer, 1);
}

void Exercise::compare_copies() {
  const auto outward = [&](const Table& table) {
    Buffer state = save(std::array{table.routes(), table.prefixes(), table.memory_bytes()});
    Saver saver(state);
    saver(table.has_work());
    for (const auto& [peer, session] : sessions_) {
      saver(table.has_updates(peer), table.is_sweeping(peer), table.counts(peer, Family::ipv4),
            table.counts(peer, Family::ipv6));
    }
    return state;
  };
  for (auto copy = std::next(tables_.begin()); copy != tables_.end(); ++copy) {
    ASSERT_EQ(outward(*copy), outward(original()));
  }
}

void Exercise::settle() {
  on_all(finish_work);
  const auto best = model_.decide();
  for (auto& [peer, session] : sessions_) {
    while (original().has_updates(peer) && !::testing::Test::HasFailure()) pull(peer, 300);
    ASSERT_TRUE(session.sent.routes == model_.adj_rib_out(peer, best)) << "peer " << raw(peer);
    for (const Family family : kFamilies) {
      PeerCounts counts = model_.inbound_counts(peer, family);
      for (const auto& [prefix, bytes] : session.sent.routes) counts.advertised += prefix.family() == family;
      ASSERT_EQ(save(original().counts(peer, family)), save(counts));
    }
  }
  on_all(finish_work);
  ASSERT_EQ(original().routes(), model_.stored.size());
  compare_routes(best);
  compare_lookups(best);
  compare_copies();
}

void Exercise::compare_routes(const std::map<Prefix, Model::Decision>& best) {
  const std::vector<RouteReport> routes = all_routes(original());
  ASSERT_EQ(routes.size(), best.size());
  auto route = routes.begin();
  for (const auto& [prefix, decision] : best) {
    ASSERT_EQ(route->prefix, prefix);
    ASSERT_TRUE(route->next_hops == decision.hops) << to_string(prefix);
    const PathReport& first = route++->paths.front();
    ASSERT_EQ(first.status, decision.best ? PathReport::Status::best : PathReport::Status::filtered);
    if (!decision.best || !first.peer) continue;
    ASSERT_EQ(first.peer, decision.best->peer_address);
    ASSERT_TRUE(first.via == decision.best->via && first.received == decision.best->received);
    ASSERT_TRUE(sorted(first.attributes) == sorted(decision.best->attributes));
  }
}

void Exercise::compare_lookups(const std::map<Prefix, Model::Decision>& best) {
  for (int i = 0; i < 100; ++i) {
    const IpAddress destination = dice_.address(dice_.family());
    std::optional<Prefix> longest;
    for (const auto& [prefix, decision] : best) {
      if (decision.best && prefix.contains(destination)) longest = prefix;
    }
    on_all([&](Table& table) {
      ASSERT_EQ(table.longest_match(destination), longest);
      ASSERT_TRUE(std::ranges::equal(table.lookup(destination),
                                     longest ? best.at(*longest).hops : std::vector<NextHop>()));
    });
  }
  std::array<routing::Lookup, routing::kMostLookups> lookups;
  for (routing::Lookup& one : lookups) one.destination = dice_.address(dice_.family());
  on_all([&](Table& table) {
    for (routing::Lookup& one : lookups) one.table = &table;
    Table::lookup(lookups);
    for (const routing::Lookup& one : lookups)
      ASSERT_TRUE(std::ranges::equal(one.next_hops, table.lookup(one.destination)));
  });
}

void Exercise::empty() {
  while (!sessions_.empty()) remove_peer(sessions_.begin()->first);
  model_.customer = {};
  on_all([&](Table& table) { table.configure(model_.customer); });
  on_all(finish_work);
}

void Exercise::add_peer() {
  const Model::Peer peer{IpAddress::from(Ipv4Address{static_cast<uint32_t>(mix(++peers_added_))}),
                         dice_.chance(0.6) ? Protocol::ebgp : Protocol::ibgp, some_rules()};
  std::set<PeerId> ids;
  on_all([&](Table& table) { ids.insert(table.add_peer(peer.address, peer.protocol, peer.rules)); });
  ASSERT_EQ(ids.size(), 1u);
  ASSERT_TRUE(model_.peers.emplace(*ids.begin(), peer).second);
  sessions_[*ids.begin()].slow = dice_.chance(0.4);
  change_view(*ids.begin());
}

void Exercise::remove_peer(PeerId peer) {
  on_all([&](Table& table) { table.remove_peer(peer); });
  std::erase_if(model_.stored, [&](const auto& route) { return std::get<PeerId>(route.first) == peer; });
  model_.peers.erase(peer);
  sessions_.erase(peer);
}

void Exercise::configure() {
  config::Customer& customer = model_.customer = {};
  customer.max_paths = dice_.one_of({1, 2, 8});
  customer.advertise_connected = dice_.chance(0.5);
  customer.circuits.push_back({.vni = Vni{1}, .addresses = {prefix("10.0.0.1/24")}});
  if (dice_.chance(0.5)) customer.circuits.push_back({.vni = Vni{2}, .addresses = {prefix("a0a::1/48")}});
  for (const Prefix& to : some_prefixes()) {
    if (customer.static_routes.size() == 5) break;
    config::StaticRoute& route = customer.static_routes.emplace_back(config::StaticRoute{to});
    while (dice_.chance(0.6)) route.via.push_back(address(dice_.one_of({"10.0.0.2", "10.0.0.3", "a0a::2"})));
  }
  on_all([&](Table& table) { table.configure(customer); });
}

void Exercise::announce(PeerId peer) {
  const bool internal = model_.peers[peer].protocol == Protocol::ibgp;
  const Via via{.rd = RouteDistinguisher{internal ? dice_.below(2) : 0},
                .next_hop = {internal ? NextHop::Kind::backbone : NextHop::Kind::neighbour,
                             IpAddress::from(Ipv4Address{static_cast<uint32_t>(dice_.below(4))})},
                .router_id = {static_cast<uint32_t>(dice_.below(2))},
                .cluster_list_length = static_cast<uint16_t>(dice_.below(2))};
  const Attributes attributes = dice_.chance(0.7) ? attributes_[dice_.below(20)] : dice_.attributes();
  const std::vector<Prefix> prefixes = some_prefixes();
  on_all([&](Table& table) { table.announce(peer, via, attributes, prefixes); });
  for (const Prefix& prefix : prefixes) model_.stored[{prefix, peer, via.rd}] = {via, attributes};
  model_.discard_foreign_routes(peer);
}

void Exercise::withdraw(PeerId peer) {
  const RouteDistinguisher rd{dice_.chance(0.3) ? 1u : 0u};
  const std::vector<Prefix> prefixes = some_prefixes();
  on_all([&](Table& table) { table.withdraw(peer, rd, prefixes); });
  for (const Prefix& prefix : prefixes) model_.stored.erase({prefix, peer, rd});
}

void Exercise::change_rules(PeerId peer) {
  // The table discards routes a slice at a time, so the new rules could spare any that it has not reached.
  for (const Model::Key& key : std::exchange(being_discarded_[peer], {})) {
    if (model_.stored.contains(key)) continue;
    const std::array prefixes{std::get<Prefix>(key)};
    on_all([&](Table& table) { table.withdraw(peer, std::get<RouteDistinguisher>(key), prefixes); });
  }
  const ImportRules& rules = model_.peers[peer].rules = some_rules();
  on_all([&](Table& table) { table.set_import_rules(peer, rules); });
  being_discarded_[peer] = model_.discard_foreign_routes(peer);
}

void Exercise::change_view(PeerId peer) {
  ExportView view{.families = {dice_.chance(0.9), dice_.chance(0.8)},
                  .default_originate = dice_.chance(0.2),
                  .policy = some_policy(),
                  .rewrite = {.internal = model_.peers[peer].protocol == Protocol::ibgp,
                              .asn = dice_.chance(0.8) ? 0 : dice_.asn()}};
  if (dice_.chance(0.3)) view.site_of_origin = dice_.site();
  model_.peers[peer].view = view;
  on_all([&](Table& table) { table.set_export_view(peer, view); });
}

void Exercise::refresh(PeerId peer) {
  const Family family = dice_.family();
  on_all([&](Table& table) { table.refresh(peer, family); });
  Session& session = sessions_[peer];
  session.refreshing = original().is_sweeping(peer);
  for (const auto& [prefix, attributes] : session.sent.routes) {
    if (prefix.family() == family) session.to_be_resent.insert(prefix);
  }
}

void Exercise::go_down(PeerId peer) {
  on_all([&](Table& table) { table.stop_export(peer); });
  model_.peers[peer].view.reset();
  sessions_[peer] = {.slow = sessions_[peer].slow};
  const Family family = dice_.family();
  on_all([&](Table& table) { table.flush(peer, family); });
  model_.sift(peer, family, [](Model::Stored&) { return false; });
}

void Exercise::restart_gracefully(PeerId peer) {
  const Family family = dice_.family();
  const uint64_t roll = dice_.below(4);
  if (roll < 2) {
    on_all([&](Table& table) { table.mark_stale(peer, family); });
    model_.sift(peer, family, [](Model::Stored& route) { return route.stale = true; });
  } else if (roll < 3) {
    on_all([&](Table& table) { table.flush_stale(peer, family); });
    model_.sift(peer, family, [](Model::Stored& route) { return !route.stale; });
  } else {
    on_all([&](Table& table) { table.retain_stale(peer, family); });
    model_.sift(peer, family, [](Model::Stored& route) {
      if (route.stale) route.attributes.add(kLlgrStale);
      return !route.stale || !route.attributes.has(kNoLlgr);
    });
  }
}

void Exercise::pull(PeerId peer, size_t limit) {
  Session& session = sessions_[peer];
  std::set<Buffer> transcripts;
  pull_limit.prefixes = limit;
  on_all([&](Table& table) {
    Buffer transcript;
    table.pull(peer, pull_limit, render, [&](const Batch& batch) {
      Saver{transcript}(batch.family, batch.attributes, batch.prefixes);
      if (&table == &original()) receive(session, batch);
    });
    transcripts.insert(transcript);
  });
  ASSERT_EQ(transcripts.size(), 1u) << "a copy sent something else";
  if (original().is_sweeping(peer)) return;
  session.refreshing = false;
  ASSERT_TRUE(session.to_be_resent.empty())
      << "a refresh left out " << to_string(*session.to_be_resent.begin());
}

void Exercise::receive(Session& session, const Batch& batch) {
  std::vector<Prefix> prefixes;
  batch.for_each_prefix([&](const Prefix& prefix) { prefixes.push_back(prefix); });
  ASSERT_EQ(prefixes.size(), batch.count);
  for (const Prefix& prefix : prefixes) {
    const auto held = session.sent.routes.find(prefix);
    if (held == session.sent.routes.end()) {
      ASSERT_FALSE(batch.attributes.empty()) << "needless withdrawal of " << to_string(prefix);
    } else if (!session.refreshing) {
      ASSERT_NE(text_of(held->second), text_of(batch.attributes)) << "duplicate of " << to_string(prefix);
    }
    session.to_be_resent.erase(prefix);
    session.sent.take({batch.family, batch.attributes, packed({&prefix, 1}), 1});
  }
}

std::vector<Prefix> Exercise::some_prefixes() {
  const std::vector<Prefix>& all = prefixes_[dice_.family()];
  std::vector<Prefix> some(dice_.chance(0.05) ? dice_.below(300) : 1 + dice_.below(8));
  for (Prefix& prefix : some) prefix = all[dice_.below(all.size())];
  return some;
}

Policy Exercise::some_policy() { return policies_[dice_.below(policies_.size())]; }

ImportRules Exercise::some_rules() {
  ImportRules rules{.policy = some_policy(),
                    .allowas_in = static_cast<uint8_t>(dice_.below(2)),
                    .graceful_shutdown = dice_.chance(0.1),
                    .blackhole = dice_.chance(0.5)};
  while (dice_.chance(0.3)) rules.own_asns.push_back(dice_.asn());
  if (dice_.chance(0.3)) rules.site_of_origin = dice_.site();
  if (dice_.chance(0.1)) rules.targets = {dice_.target()};
  return rules;
}

}  // namespace perch::routing::testing

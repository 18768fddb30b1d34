// When changes arrive. Some peers misbehave without end, each in a way that the seed picks, while a few
// watched routes come, go and change, and so do the policies. Every peer that keeps reading must hold what a
// plain model says within `deadline` of the last change that concerns it. Nothing is ever left to go quiet.
//
// PERCH_SEED is the first seed, and PERCH_SEEDS their number.

#include <gtest/gtest.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

// With a slice each millisecond, to send the largest table twice to each of 30 peers takes most of this.
constexpr Duration kDeadline = 10s;
constexpr Duration kDeadlineAmongFew = 5s;
constexpr uint32_t kFewRouters = 12;
constexpr Duration kLength = 17s;
constexpr Duration kTick = 10ms;

constexpr size_t kSources = 3;  // two customer routers and reflector 0, which are healthy
constexpr uint32_t kWatched = 24;
constexpr uint8_t kClasses = 3;  // of the watched routes; a policy may reject one
constexpr uint64_t kMostUnread = 20'000;

enum class Vice : uint8_t { none, storms, refreshes, stalls, reads_slowly, is_deaf, resets, restarts, count };
constexpr std::array kViceNames{"none",         "storms",  "refreshes", "stalls",
                                "reads_slowly", "is_deaf", "resets",    "restarts"};

struct Filter {
  uint8_t rejects = kClasses;
  std::array<Time, kClasses + 1> changed_at{};  // for each class

  void change(Time now, uint8_t rejected) {
    if (rejected != rejects) changed_at[rejects] = changed_at[rejected] = now;
    rejects = rejected;
  }
};

struct Actor {
  Vice vice = Vice::none;
  uint32_t first = 0;  // of its table
  uint32_t table = 0;
  uint32_t per_update = 0;
  uint32_t period = 1;  // in ticks
  uint64_t updates_sent = 0;
  int sessions_fed = 0;
  int resets = 0;  // of a source
  Filter on_import;
  Filter on_export;
};

struct Watched {
  std::string prefix;
  size_t source = 0;
  config::Asn origin = 0;  // zero while it is withdrawn
  Time changed_at{};
};

uint64_t from_environment(const char* name, uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

class RandomDeadline : public ::testing::TestWithParam<uint64_t> {
 protected:
  RandomDeadline() {
    // They lie before, after and in the other family than the large tables, which are in 20.0.0.0/6.
    for (uint32_t n = 0; n < kWatched; ++n) {
      const std::array places{fmt::format("1.0.{}.0/28", n), fmt::format("200.0.{}.0/28", n),
                              fmt::format("2001:db8:a{}::/48", n)};
      const size_t source = random.below(kSources);
      watched.push_back({places[random.below(3)], source < 2 ? source : routers});
    }
    for (uint8_t rejected = 0; rejected <= kClasses; ++rejected) add_policy(rejected);
    for (size_t n = 2; n < actors.size(); ++n) {
      if (n != routers) actors[n] = draw_actor(n);
    }
    for (FakeRouter& router : sim.routers)
      router.cares_for = [](const Prefix& prefix) { return prefix.length != 24; };
    sim.start();
  }

  void add_policy(uint8_t rejected) {
    config::Term reject{.match = {.prefixes = {{prefix("9.0.0.0/8"), 8, 8}}},
                        .action = config::Action::reject};
    for (uint32_t n = 0; n < kWatched; ++n) {
      const Prefix each = prefix(watched[n].prefix);
      if (n % kClasses == rejected) reject.match.prefixes.push_back({each, each.length, each.length});
    }
    sim.config.customer.policies.push_back({std::to_string(rejected), {reject, {}}});
  }

  // Reflector 1 shares its policies with reflector 0, and is otherwise like the rest.
  Actor draw_actor(size_t n) {
    const auto vice = n == 2 ? Vice::storms : Vice(random.below(raw(Vice::count)));
    return {.vice = vice,
            .first = static_cast<uint32_t>(random.below(4) * 5000),
            .table = 1000U << random.below(5),
            .per_update = std::array{1U, 10U, 500U}[random.below(3)],
            .period = 1U << random.below(7)};
  }

  void send_update(Actor& actor, FakeRouter& router) {
    const uint64_t at = actor.updates_sent++ * actor.per_update;
    const auto origin = static_cast<config::Asn>(1 + (at / actor.table + at / 50) % 1000);
    router.announce(many_prefixes(actor.per_update, actor.first + at % actor.table),
                    from_backbone({router.open.asn, origin}));
  }

  void misbehave(Actor& actor, FakeRouter& router, uint64_t tick) {
    router.updates.clear();
    const bool is_due = tick % actor.period == 0;
    if (!router.established) {
      router.reads = true;
      if (tick % 20 == 0 && (actor.vice == Vice::resets || actor.vice == Vice::restarts)) router.connect();
      return;
    }
    switch (actor.vice) {
      case Vice::storms:
        while (router.unsent_bytes() < kMostUnread) send_update(actor, router);
        break;
      case Vice::refreshes:
        router.reads = actor.per_update == 1 || tick % 4 == 0;
        if (is_due)
          router.send(
              message(MessageType::route_refresh, hex(is_reflector(router) ? "0001 00 80" : "0001 00 01")));
        break;
      case Vice::stalls:
        router.reads = tick / (4 * actor.period) % 2 == 0;
        break;
      case Vice::reads_slowly:
        router.reads = tick % 4 == 0;
        router.messages_per_poll = 500;
        break;
      case Vice::is_deaf:
        router.reads = false;
        break;
      case Vice::resets:
      case Vice::restarts:
        if (std::exchange(actor.sessions_fed, router.sessions) != router.sessions) {
          for (uint32_t sent = 0; sent < actor.table; sent += actor.per_update) send_update(actor, router);
          router.send_end_of_rib();
        } else if (is_due) {
          actor.vice == Vice::resets ? router.notify({ErrorCode::administrative_reset}) : router.close();
        }
        break;
      default:
        break;
    }
  }

  // A fake router takes a session that it has closed for a new one, if it finds a KEEPALIVE unread.
  bool is_up(size_t source) {
    const nlohmann::json row = sim.peer(sim.routers[source]);
    return sim.routers[source].established && row["state"] == "Established" &&
           row["resets"] == actors[source].resets;
  }

  void change_a_route() {
    Watched& route = watched[random.below(kWatched)];
    FakeRouter& source = sim.routers[route.source];
    if (!is_up(route.source)) return;
    route.changed_at = sim.now;
    route.origin = route.origin != 0 && random.below(3) != 0 ? 0 : ++last_origin;
    route.origin == 0 ? source.withdraw(route.prefix)
                      : source.announce(route.prefix, from_backbone({source.open.asn + 100, route.origin}));
  }

  // Its routes must be flushed by a walk of the table.
  void reset_a_source() {
    const size_t source = random.below(2);
    if (!is_up(source)) return;
    ++actors[source].resets;
    sim.ce(source).notify({ErrorCode::administrative_reset});
    for (Watched& route : watched) {
      if (route.source == source) route = {route.prefix, source, 0, sim.now};
    }
  }

  void change_a_policy(size_t n) {
    const auto rejected = static_cast<uint8_t>(random.below(kClasses + 1));
    config::Vpn& vpn = sim.config.customer.vpn;
    if (random.below(2) == 0) {
      actors[n].on_import.change(sim.now, rejected);
      (n < routers ? sim.neighbour(n).import_policy : vpn.import_policy) = std::to_string(rejected);
    } else {
      actors[n].on_export.change(sim.now, rejected);
      (n < routers ? sim.neighbour(n).export_policy : vpn.export_policy) = std::to_string(rejected);
    }
    sim.configure(sim.now);
  }

  // Fails for the first route that is overdue.
  void judge(size_t peer) {
    const FakeRouter& router = sim.routers[peer];
    // A source that resets its session again and again is called back ever later.
    if (peer < 2 && !router.established) return actors[peer].on_export.changed_at.fill(sim.now);
    for (uint32_t n = 0; n < kWatched; ++n) {
      const Watched& route = watched[n];
      const uint32_t of_class = n % kClasses;
      const Filter& in = actors[route.source].on_import;
      const Filter& out = actors[std::min<size_t>(peer, routers)].on_export;
      const bool is_withheld = peer == route.source || (peer >= routers && route.source >= routers) ||
                               in.rejects == of_class || out.rejects == of_class;
      const config::Asn due = is_withheld ? 0 : route.origin;
      const auto held = router.routes.find(prefix(route.prefix));
      const config::Asn origin =
          held == router.routes.end() ? 0 : held->second.attributes.as_path.segments.back().asns.back();
      if (origin == due) continue;
      const Time since = std::max({route.changed_at, in.changed_at[of_class], out.changed_at[of_class]});
      longest_wait = std::max(longest_wait, sim.now - since);
      ASSERT_LE(longest_wait / 1ms, deadline / 1ms)
          << "peer " << peer << " has " << route.prefix << " from " << origin << ", and not from " << due
          << ". Its source is " << route.source << ", and the peers are:" << describe_actors();
    }
  }

  [[nodiscard]] std::string describe_actors() const {
    std::string text;
    for (const Actor& actor : actors)
      text += fmt::format(" {}({} by {}, every {})", kViceNames[raw(actor.vice)], actor.table,
                          actor.per_update, actor.period);
    return text;
  }

  static bool is_reflector(const FakeRouter& router) { return router.open.asn == kSiteAsn; }

  Random random{mix(GetParam())};
  const uint32_t routers = 5 + random.below(random.below(3) == 0 ? 24 : 8);
  const Duration deadline = routers <= kFewRouters ? kDeadlineAmongFew : kDeadline;
  Sim sim{default_config(routers)};
  std::vector<Actor> actors{routers + 2};
  std::vector<Watched> watched;
  config::Asn last_origin = 100'000;
  Duration longest_wait{};
};

INSTANTIATE_TEST_SUITE_P(Seed, RandomDeadline,
                         ::testing::Range(from_environment("PERCH_SEED", 1),
                                          from_environment("PERCH_SEED", 1) +
                                              from_environment("PERCH_SEEDS", 4)),
                         ::testing::PrintToStringParamName());

// A router comes back during a storm, and its first feed goes by way of a backlog.
INSTANTIATE_TEST_SUITE_P(FeedInAStorm, RandomDeadline, ::testing::Values(160),
                         ::testing::PrintToStringParamName());

TEST_P(RandomDeadline, EveryChangeReachesEveryPeerThatReadsInTime) {
  // In some seeds the config of one peer changes without end too.
  const uint64_t config_period = random.below(3) == 0 ? 1 + random.below(20) : UINT64_MAX;
  const Time start = sim.now;
  for (uint64_t tick = 1; sim.now < start + kLength; ++tick, sim.run_for(kTick)) {
    for (size_t n = 0; n < actors.size(); ++n) misbehave(actors[n], sim.routers[n], tick);
    if (tick % config_period == 0) change_a_policy(2);
    // The last changes have all their time.
    if (sim.now < start + kLength - kDeadline - 1s) {
      if (random.below(tick < 100 ? 2 : 20) == 0) change_a_route();
      if (random.below(200) <= routers) change_a_policy(random.below(routers + 1));
      if (random.below(300) == 0) reset_a_source();
    }
    if (random.below(500) == 0) sim.move();
    for (size_t n = 0; n < actors.size(); ++n) {
      if (actors[n].vice > Vice::reads_slowly) continue;
      ASSERT_NO_FATAL_FAILURE(judge(n));
    }
  }
  for (size_t n = 2; n < actors.size(); ++n) {
    if (actors[n].vice > Vice::reads_slowly) continue;
    EXPECT_EQ(sim.routers[n].sessions, 1) << n << describe_actors();
  }
  RecordProperty("routers", static_cast<int>(routers));
  RecordProperty("longest_wait_ms", static_cast<int>(longest_wait / 1ms));
}

}  // namespace
}  // namespace perch::bgp::testing

#include "lab/steps/conductor.h"

#include "lab/operator/terminal.h"
#include "lab/steps/operations.h"
#include "lab/steps/step_player.h"

namespace perch::lab {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kLongestGathering = 10min;  // for the machines of a run to show up

// For how long nothing may get better.
constexpr Duration kStartPatience = 60s;
constexpr Duration kEndPatience = 15s;
constexpr Duration kEndPatienceWhileUp = 3s;

// Peers may rightly hold stale routes for 120 s after a fault, with nothing to show meanwhile.
constexpr Duration kLongestAftermath = 125s;

// What a wait is still waiting for.
struct Backlog {
  uint64_t size = 0;
  std::string text;
};

class Conductor {
 public:
  Conductor(const Plan& plan, const Layout& layout, Stage& stage, const ConductOptions& options)
      : desk_(plan, layout, options.sites, options.transport, stage),
        configs_(desk_),
        options_(options),
        sample_(desk_) {}

  History run() {
    history_.steps.resize(desk_.scenario().steps.size());
    if (const Result<> ready = prepare(); ready) {
      play();
      settle();
    } else {
      history_.broken_off = "time 0 was never reached: " + ready.error().message;
    }
    desk_.load_ended = true;
    history_.end = desk_.clock.now();
    desk_.write_to(history_);
    configs_.write_to(history_);
    desk_.give(cue::Phase::finished);
    return history_;
  }

 private:
  template <class Outcome>
  std::deque<Future<Outcome>> side_by_side(Outcome (Configs::*work)(uint32_t)) {
    std::deque<Future<Outcome>> results;
    for (uint32_t site = 0; site < desk_.apis.size(); ++site) {
      results.emplace_back(std::bind_front(work, &configs_, site));
    }
    return results;
  }

  Result<> in_every_site(Result<> (Configs::*work)(uint32_t)) {
    for (Future<Result<>>& future : side_by_side(work)) {
      if (Result<> result = future.get(); !result) return result;
    }
    return Ok{};
  }

  // If the sites must take turns, the next get their config when the sessions of the others are up.
  Result<> apply_config() {
    const uint32_t at_once = desk_.scenario().lab.sites_at_once;
    if (at_once >= desk_.apis.size()) return in_every_site(&Configs::apply_site);
    for (uint32_t site = 0; site < desk_.apis.size(); ++site) {
      if (site >= at_once) {
        if (Result<> up = await_sessions_through(site - at_once); !up) return up;
      }
      if (Result<> applied = configs_.apply_site(site); !applied) return applied;
    }
    return Ok{};
  }

  Result<> await_sessions_through(uint32_t site) {
    uint64_t wanted = 0;
    for (const CustomerPlan& customer : desk_.plan.customers()) {
      if (customer.name.site <= site && !customer.provisioned) wanted += customer.peers();
    }
    return await("converging", [&](const Progress& peers) {
      return Backlog{
          wanted - std::min(wanted, peers.established),
          fmt::format("{} of {} sessions up", grouped(peers.established), grouped(peers.sessions))};
    });
  }

  Result<> prepare() {
    Time began = scheduler().now();
    if (!wait_for([&] { return desk_.stage.pulse().all_present; }, kLongestGathering)) {
      return fail("some machines did not show up");
    }
    if (desk_.layout.machines() > 1) began = scheduler().now();
    if (Result<> up = await("starting", [&](const Progress&) { return missing_nodes(); }); !up) return up;
    desk_.give(cue::Phase::fleet_up);
    say("The fleet is up after {:.1f} s.", to_seconds(scheduler().now() - began));

    const auto converging = [&, since = scheduler().now()](const Progress& peers) {
      note_cold_start(peers, scheduler().now() - since);
      return unconverged(peers);
    };
    if (Result<> applied = apply_config(); !applied) return applied;
    desk_.give(cue::Phase::configured);
    if (Result<> done = await("converging", converging); !done) return done;
    if (Result<> released = in_every_site(&Configs::release_holds); !released) return released;
    if (Result<> done = await("converging", converging); !done) return done;
    if (Result<> done = await("converging", [&](const Progress&) { return missing_members(); }); !done)
      return done;

    const Progress peers = desk_.stage.pulse().peers;
    history_.converge = scheduler().now() - began;
    history_.routes_total = peers.routes;
    say("{} customers with {} sessions and {} routes have converged after {:.1f} s.",
        grouped(configs_.present()), grouped(peers.sessions), grouped(peers.routes),
        to_seconds(history_.converge));
    const ColdStart& start = history_.cold_start;
    say("The sessions were up after {:.1f} s, with {} resets and {} expired hold timers.",
        to_seconds(start.sessions_up), grouped(start.resets), grouped(start.hold_expiries));
    return Ok{};
  }

  void note_cold_start(const Progress& peers, Duration elapsed) {
    ColdStart& start = history_.cold_start;
    if (start.sessions_up == 0s && peers.established == peers.sessions) start.sessions_up = elapsed;
    start.resets = peers.sessions_lost;
    start.hold_expiries = peers.hold_expiries;
  }

  // Until nothing is left, or it has been too long since the backlog reached a new low.
  Result<> await(std::string_view doing, const std::function<Backlog(const Progress&)>& backlog,
                 Duration patience = kStartPatience) {
    uint64_t least = UINT64_MAX;
    for (std::function<bool()> patient;; scheduler().sleep_for(2 * kTick)) {
      const Pulse pulse = desk_.stage.pulse();
      if (!history_.reached_zero && !pulse.troubles.empty()) return Error{pulse.troubles.front()};
      const Backlog left = backlog(pulse.peers);
      if (left.size == 0) return Ok{};
      if (left.size < least) patient = patience_for(patience);
      least = std::min(least, left.size);
      if (!patient())
        return interrupted() ? Error{"interrupted"} : fail("{} got stuck: {}", doing, left.text);
      show_status(fmt::format("{}: {}", doing, left.text));
    }
  }

  Backlog missing_nodes() {
    const Nodes daemons = daemons_of(desk_.layout.fleet());
    std::set<NodeName> missing(daemons.begin(), daemons.end());
    for (uint32_t site = 0; site < desk_.apis.size(); ++site) {
      const Answer answer = desk_.apis[site].get("/v1/nodes");
      for (const Json& node : list(answer.body, "nodes")) {
        const std::optional<NodeName> name = parse_local_name(field<std::string>(node, "name"), site);
        if (name && field<std::string>(node, "state") == "up" && node.value("voting", true))
          missing.erase(*name);
      }
    }
    if (missing.empty()) return {};
    return {missing.size(), fmt::format("{} of {} nodes are up, but not {}", daemons.size() - missing.size(),
                                        daemons.size(), to_string(*missing.begin()))};
  }

  // No peer sees the routes between the members of a group with `one_vpn`, so Perch's own count must do.
  Backlog missing_members() {
    const std::vector<Group>& groups = desk_.scenario().groups;
    if (std::ranges::none_of(groups, &Group::one_vpn)) return {};
    uint64_t missing = 0;
    for (uint32_t site = 0; site < desk_.apis.size(); ++site) {
      const Answer answer = desk_.apis[site].get("/v1/customers");
      std::map<std::string, uint64_t> routes;
      for (const Json& each : list(answer.body, "customers"))
        routes[field<std::string>(each, "name")] = field<uint64_t>(each, "routes");
      for (const CustomerPlan& customer : desk_.plan.customers_in(site)) {
        const Group& group = groups[customer.name.group];
        if (!group.one_vpn || customer.provisioned) continue;
        const uint64_t wanted = group.count + customer.routes;
        missing += wanted - std::min(wanted, routes[customer.local_name]);
      }
    }
    return {missing, fmt::format("{} routes between the members of a VPN awaited", grouped(missing))};
  }

  Backlog unconverged(const Progress& peers) {
    const size_t known = desk_.observer.find([](uint32_t, const Placement&) { return true; }).size();
    const size_t unwell = desk_.unwell().size() + configs_.present() - std::min(known, configs_.present());
    // Slow readers are waited for only at the end, when they may read at full speed.
    const uint64_t routes = peers.converged() && !history_.reached_zero ? 0 : peers.routes_awaited;
    const uint64_t waiting = routes + peers.unconverged.size() + unwell;
    if (waiting == 0) {
      return {peers.configs_awaited + peers.packets_in_flight,
              fmt::format("{} packets and {} config changes are under way", peers.packets_in_flight,
                          peers.configs_awaited)};
    }
    return {waiting + peers.configs_awaited + peers.packets_in_flight,
            fmt::format("{} of {} sessions up, {} routes awaited, {} customers not ready{}{}",
                        grouped(peers.established), grouped(peers.sessions), grouped(peers.routes_awaited),
                        grouped(unwell), peers.example.empty() ? "" : "; ", peers.example)};
  }

  void cast_steps() {
    const std::vector<Step>& steps = desk_.scenario().steps;
    for (uint32_t number = 0; number < steps.size(); ++number) {
      const StepPlayer* before = nullptr;
      for (uint32_t earlier = 0; earlier < number; ++earlier) {
        if (steps[earlier].at == steps[number].at) before = &players_[earlier];
      }
      players_.emplace_back(desk_, configs_, number, before);
    }
  }

  // Spread evenly over the customers, and so over the groups and sites.
  void probe_sample() {
    const Customers all = desk_.observer.find([](uint32_t, const Placement&) { return true; });
    const size_t count = std::min<size_t>(options_.sample, all.size());
    const size_t offset = all.empty() ? 0 : mix(desk_.scenario().seed) % all.size();
    Customers sample;
    for (size_t i = 0; i < count; ++i) sample.push_back(all[(offset + i * all.size() / count) % all.size()]);
    sample_.add(sample);
  }

  void strike_zero() {
    const Time zero = scheduler().now();
    history_.reached_zero = true;
    history_.zero_since_1970 = std::chrono::system_clock::now().time_since_epoch();
    history_.windows = {Duration{}};
    history_.totals = {desk_.observer.totals()};
    desk_.clock.start(zero);
    desk_.stage.give(cue::Phase::zero, zero);
  }

  [[nodiscard]] bool steps_are_busy() const {
    return std::ranges::any_of(players_, [](const StepPlayer& player) {
      return player.state() == StepPlayer::State::waiting_for_time ||
             player.state() == StepPlayer::State::acting;
    });
  }

  void play() {
    cast_steps();
    probe_sample();
    strike_zero();
    for (StepPlayer& player : players_) player.start();
    configs_.start_changes();
    options_.at_zero();

    // Perch may also move a customer by itself. Probing that one begins late, but is better than none.
    Probing movers(desk_);
    for (Duration end = options_.leave_running ? Duration::max() : desk_.scenario().run; !interrupted();) {
      const Duration now = desk_.clock.now();
      if (steps_are_busy()) end = std::max(end, now + kProbeMargin);
      if (now >= end) break;
      movers.set(desk_.observer.moving_since(now - 2 * kProbeMargin));
      if (!options_.leave_running && status_is_due()) show_load(now);
      desk_.clock.sleep_until(std::min(end, now + kTick));
    }
    if (interrupted() && !options_.leave_running) history_.broken_off = "interrupted";

    history_.load_end = desk_.clock.now();
    desk_.give(cue::Phase::load_ended);
    desk_.load_ended = true;
    for (size_t step = 0; step < players_.size(); ++step) history_.steps[step] = players_[step].join();
    configs_.finish_changes();
  }

  void show_load(Duration now) {
    const Progress peers = desk_.stage.pulse().peers;
    show_status(fmt::format(
        "{:7.2f} s  {} packets sent, {} lost; {} resets; {} moves; {} customers not ready", to_seconds(now),
        grouped(peers.packets_sent), grouped(peers.packets_lost), grouped(peers.session_resets),
        grouped(sum_of(desk_.observer.totals()).moves - sum_of(history_.totals[0]).moves),
        grouped(desk_.unwell().size())));
  }

  [[nodiscard]] Duration end_patience() const {
    if (options_.leave_running) return kEndPatienceWhileUp;
    if (desk_.layout.machines() > 1) return kLongestAftermath;  // there may have been faults from outside
    const std::optional<Duration> last = desk_.last_fault_began();
    return last ? std::max(2 * kEndPatience, *last + kLongestAftermath - desk_.clock.now()) : kEndPatience;
  }

  void settle() {
    if (!history_.broken_off.empty()) return;
    forget_interrupt();
    const Result<> quiet = await(
        "settling", [&](const Progress& peers) { return unconverged(peers); }, end_patience());
    if (!quiet) say_at(desk_.clock.now(), "{}", quiet.error().message);
    if (options_.leave_running) return;  // a person may have changed the config

    for (Future<Result<Customers>>& future : side_by_side(&Configs::not_stored)) {
      if (const Result<Customers> lost = future.get(); lost) {
        history_.not_stored.insert(history_.not_stored.end(), lost->begin(), lost->end());
      } else if (!desk_.any_fault_in({desk_.clock.now()})) {
        history_.broken_off = "the stored config could not be read at the end: " + lost.error().message;
      }
    }
  }

  Desk desk_;
  Configs configs_;
  const ConductOptions& options_;
  History history_;
  Probing sample_;
  std::deque<StepPlayer> players_;
};

}  // namespace

History conduct(const Plan& plan, const Layout& layout, Stage& stage, const ConductOptions& options) {
  return Conductor(plan, layout, stage, options).run();
}

}  // namespace perch::lab

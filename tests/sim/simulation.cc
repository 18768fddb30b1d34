#include "simulation.h"

#include <ranges>

#include "fence_check.h"
#include "operator.h"
#include "saboteur.h"

namespace perch::sim {
namespace {

constexpr Duration kWorkingTime = 4s;
constexpr Duration kStartLimit = 20s;
constexpr Duration kRecoveryLimit = 60s;
constexpr size_t kMaxViolations = 5;

Ordeal draw_ordeal(Random& random) {
  const double draw = random.unit();
  return draw < 0.12   ? Ordeal::controllers
         : draw < 0.42 ? Ordeal::one_fault
         : draw < 0.99 ? Ordeal::chaos
                       : Ordeal::blackout;
}

Shape draw_shape(Random& random) {
  return {.controllers = random.chance(0.2) ? 5 : 3,
          .io_nodes = static_cast<int>(2 + random.below(2)),
          .hosts = static_cast<int>(3 + random.below(2)),
          .drift = 0.04,
          .copy_bytes_per_s = random.chance(0.5) ? 50'000u : 5'000'000u};
}

lab::Scenario draw_scenario(Random& random, Ordeal ordeal) {
  lab::Scenario scenario{.name = "simulation", .seed = random.next()};
  scenario.groups.push_back({.name = "c",
                             .count = static_cast<uint32_t>(1 + random.below(3)),
                             .routes = {50, 3000, 0.6},
                             .sessions = {3, 5},
                             .ipv6 = 0.2,
                             .graceful_restart = 0.8,
                             .md5 = 0.3,
                             // BFD's 900 ms are too short to replace a silent gate in, and rightly so.
                             .bfd = ordeal == Ordeal::one_fault ? 0 : 0.3});
  scenario.load = {.pps = ordeal == Ordeal::blackout ? 20u : 300u, .size_bytes = 128, .churn_per_s = 30};
  return scenario;
}

class Simulation {
 public:
  explicit Simulation(uint64_t seed)
      : random_{seed},
        outcome_{draw_ordeal(random_)},
        underlay_(timeline_, random_.next()),
        shape_(draw_shape(random_)),
        site_(timeline_, underlay_, shape_, random_.next()),
        plan_(draw_scenario(random_, outcome_.ordeal), 1),
        outside_(timeline_, underlay_, site_, plan_),
        operator_(timeline_, site_, outside_, plan_, random_.next()),
        saboteur_(timeline_, underlay_, site_, random_.next()),
        fence_([this](std::string what) { violate(std::move(what)); }) {
    for (const Site::Machines* role : {&site_.io_nodes(), &site_.hosts()}) {
      for (Machine* machine : *role)
        machine->set_tap(std::bind_front(&Simulation::tap, this, role == &site_.io_nodes()));
    }
  }

  Outcome run() {
    operator_.apply_all();
    if (!settle(kStartLimit, "start")) return outcome_;

    outside_.shard().start_load(zero_ = timeline_.now());
    operator_.start(from_seconds(0.1 + 0.5 * random_.unit()));
    plan_faults();
    timeline_.run_for(kWorkingTime);
    timeline_.run_until(1h, [this] { return saboteur_.is_done(); });
    site_.etcd().unknown_chance = 0;
    operator_.stop();
    outside_.on_faults_ended();
    if (settle(kRecoveryLimit, "recover")) check_that_packets_flow();

    outside_.shard().stop_load(timeline_.now());
    timeline_.run_until(kRecoveryLimit, [this] { return outside_.shard().progress().quiet(); });
    judge(outside_.shard().finish(timeline_.now()));
    outcome_.terms = fence_.terms();
    return outcome_;
  }

 private:
  void tap(bool is_gate, const Machine& machine, runtime::Socket socket, bool sent,
           const Datagram& datagram) {
    if (is_gate) fence_.observe(machine, socket, sent, datagram);
    if (!sent) return;
    outcome_.digest = mix(outcome_.digest + std::hash<std::string_view>{}(text_of(datagram.bytes)));
    if (socket == runtime::Socket::fabric) saboteur_.observe(*site_.at(machine.address()), datagram);
  }

  void violate(std::string what) {
    narrate(timeline_, "VIOLATION " + what);
    if (outcome_.violations.size() < kMaxViolations) outcome_.violations.push_back(std::move(what));
  }

  bool settle(Duration limit, std::string_view aim) {
    const auto settled = [this] {
      const bool recovered = outside_.has_recovered();
      return operator_.is_content() && recovered;
    };
    if (timeline_.run_until(limit, settled, 100ms)) return true;
    violate(fmt::format("the site did not {}: {} {}", aim, outside_.shard().progress().example,
                        operator_.complaint()));
    return false;
  }

  // Runs `fault` at a random time, or lies in wait for a step of a change of term.
  void sometime(std::function<void(Machine&)> fault) {
    const Duration delay = from_seconds(0.7 * to_seconds(kWorkingTime) * random_.unit());
    timeline_.after(delay, [this, fault = std::move(fault), wait = random_.chance(0.7)] {
      wait ? saboteur_.ambush(1s, fault) : fault(saboteur_.any_member());
    });
  }

  void harm_a_controller() {
    random_.chance(0.7) ? saboteur_.take_out(saboteur_.any(site_.controllers()))
                        : saboteur_.cut_off_controllers();
  }

  void plan_faults() {
    if (outcome_.ordeal == Ordeal::one_fault)
      return sometime([this](Machine& victim) { saboteur_.take_out(victim); });
    if (outcome_.ordeal == Ordeal::blackout) {
      return sometime([this](Machine&) {
        saboteur_.switch_off(random_.chance(0.5) ? site_.all() : site_.hosts(),
                             from_seconds(140 * random_.unit()));
      });
    }
    site_.etcd().unknown_chance = random_.chance(0.3) ? 0.03 : 0;
    for (uint64_t faults = 2 + random_.below(5); faults > 0; --faults) {
      sometime([this](Machine& victim) {
        if (outcome_.ordeal == Ordeal::controllers || random_.chance(0.15)) return harm_a_controller();
        random_.chance(0.12) ? saboteur_.split_site() : saboteur_.harass(victim);
      });
    }
  }

  void check_that_packets_flow() {
    resets_when_recovered_ = outside_.shard().progress().session_resets;
    flowing_from_ = timeline_.now() + 200ms;
    timeline_.run_for(700ms);
  }

  void judge(const lab::Record& record) {
    const lab::Figures total = record.total();
    outcome_.packets = total.packets_sent;
    outcome_.resets = total.session_resets;
    const auto forbid = [&](uint64_t count, std::string_view what) {
      if (count != 0) violate(fmt::format("{} {}", count, what));
    };
    forbid(total.config_lost, "acknowledged config changes were lost");
    forbid(total.stale_accepted, "signs of a second owner reached a peer");
    forbid(total.packets_misdelivered + total.packets_corrupted, "packets were misdelivered or corrupted");
    forbid(total.wrong_routes, "routes were wrong in the end");
    if (total.longest_stale > 120s)
      violate(fmt::format("a route was stale for {} s", to_seconds(total.longest_stale)));
    if (total.packets_sent == 0) violate("no packet was sent");

    for (const lab::LossRun& loss : record.losses) {
      if (zero_ + loss.last > flowing_from_)
        forbid(loss.packets, "packets were lost after the site had recovered");
    }
    forbid(total.session_resets - resets_when_recovered_.value_or(total.session_resets),
           "sessions were reset after the site had recovered");
    if (outcome_.ordeal == Ordeal::controllers) forbid(total.packets_lost, "packets were lost");
    if (outcome_.ordeal == Ordeal::controllers || outcome_.ordeal == Ordeal::one_fault) {
      forbid(total.session_resets, "sessions were reset");
      forbid(total.backbone_updates + total.customer_updates, "updates had no cause");
      forbid(total.packets_duplicated, "packets were duplicated");
    }
    if (outcome_.violations.empty()) return;
    for (const lab::Incident& incident : record.incidents) {
      narrate(timeline_,
              fmt::format("at {:.4f}, {}: {}", to_seconds((zero_ + incident.at).time_since_epoch()),
                          to_string(incident.kind), incident.evidence));
    }
    for (const lab::LossRun& loss :
         std::span(record.losses).last(std::min<size_t>(record.losses.size(), 5))) {
      narrate(timeline_, fmt::format("at {:.4f}, customer {} lost {}",
                                     to_seconds((zero_ + loss.first).time_since_epoch()), loss.customer + 1,
                                     loss.packets));
    }
  }

  Random random_;
  Outcome outcome_;
  Timeline timeline_;
  Underlay underlay_;
  Shape shape_;
  Site site_;
  lab::Plan plan_;
  Outside outside_;
  Operator operator_;
  Saboteur saboteur_;
  FenceCheck fence_;
  Time zero_;
  Time flowing_from_ = kNever;
  std::optional<uint64_t> resets_when_recovered_;
};

}  // namespace

std::string_view to_string(Ordeal ordeal) {
  return std::array{"controllers", "one_fault", "chaos", "blackout"}.at(raw(ordeal));
}

Outcome simulate(uint64_t seed) { return Simulation(seed).run(); }

}  // namespace perch::sim

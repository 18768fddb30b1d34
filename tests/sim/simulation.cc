#include "simulation.h"

#include <numeric>
#include <sstream>

#include "controller/store/records.h"
#include "fence_check.h"
#include "operator.h"
#include "restart_watch.h"
#include "saboteur.h"
#include "variant.h"
#include "verdict.h"

namespace perch::sim {
namespace {

constexpr Duration kWorkingTime = 4s;
constexpr Duration kStartLimit = 20s;
constexpr Duration kRecoveryLimit = 60s;
constexpr size_t kMaxViolations = 5;
constexpr uint32_t kAmpleKbps = 100'000;  // far above any load here, so a policer must drop nothing

constexpr Duration kLongestShortFault = 6s;
constexpr Duration kLongestLongFault = 4min;

Shape draw_shape(Random& random, const Ordeal& ordeal) {
  return {.controllers = random.chance(0.25) ? 5 : 3,
          .io_nodes = ordeal.least_io_nodes + static_cast<int>(random.below(2)),
          .hosts = static_cast<int>(3 + random.below(2)),
          .drift = 0.04,
          .copy_bytes_per_s = random.chance(0.5) ? 50'000u : 5'000'000u};
}

lab::Scenario draw_scenario(Random& random, const Ordeal& ordeal, bool long_faults) {
  lab::Scenario scenario{.name = "simulation", .seed = random.next()};
  scenario.groups.push_back({.name = "c",
                             .count = static_cast<uint32_t>(1 + random.below(3)),
                             .routes = {50, 3000, 0.6},
                             .sessions = {3, 5},
                             .ipv6 = 0.2,
                             .graceful_restart = 0.8,
                             .md5 = 0.3,
                             .bfd = ordeal.bfd,
                             .bfd_ms = ordeal.bfd_ms,
                             .tags = static_cast<uint32_t>(mix(scenario.seed + 1) % 3),
                             .rate_kbps = mix(scenario.seed + 2) % 2 == 0 ? 0 : kAmpleKbps});
  scenario.load = {.pps = long_faults ? std::min<uint64_t>(ordeal.pps, 50) : ordeal.pps,
                   .size_bytes = 128,
                   .churn_per_s = 30};
  scenario.lab.reflector_like_gobgp = mix(scenario.seed) % 2 == 0;
  scenario.lab.longest_hold = ordeal.longest_hold;
  scenario.lab.asbrs_have_bfd = ordeal.bfd > 0;
  if (ordeal.is_plain) scenario.load.framing = lab::LoadFraming::plain;
  return chosen_variant().applied_to(std::move(scenario));
}

class Simulation {
 public:
  Simulation(uint64_t seed, const Ordeal& ordeal)
      : ordeal_(ordeal),
        random_{seed},
        long_faults_(random_.chance(ordeal.long_faults)),
        underlay_(timeline_, random_.next()),
        shape_(draw_shape(random_, ordeal)),
        site_(timeline_, underlay_, shape_, random_.next()),
        plan_(draw_scenario(random_, ordeal, long_faults_), 1),
        outside_(timeline_, underlay_, site_, plan_),
        operator_(timeline_, site_, outside_, plan_, random_.next()),
        saboteur_(timeline_, underlay_, site_, random_.next(),
                  {.begin_within = kWorkingTime * 7 / 10,
                   .longest = long_faults_ ? kLongestLongFault : kLongestShortFault}),
        fence_([this](std::string what) { violate(std::move(what)); }),
        restarts_(timeline_,
                  [this](CustomerId id) { outside_.shard().on_restart(timeline_.now(), raw(id) - 1); }) {
    for (const Site::Machines* role : {&site_.io_nodes(), &site_.hosts()}) {
      for (Machine* machine : *role)
        machine->set_tap(std::bind_front(&Simulation::tap, this, role == &site_.io_nodes()));
    }
    if (chosen_variant().has_two_builds) mix_builds();
  }

  Outcome run() {
    // A site with no customers costs little to simulate.
    if (random_.chance(ordeal_.old_leader)) timeline_.run_for(from_seconds(95 + 30 * random_.unit()));
    operator_.apply_all();
    if (!settles_within(kStartLimit)) {
      complain("start");
      return outcome_;
    }

    outside_.shard().start_load(zero_ = timeline_.now());
    work_under_faults();
    if (recover()) {
      check_that_no_copy_diverged();
      timeline_.run_for(700ms);
    }
    outside_.shard().stop_load(timeline_.now());
    timeline_.run_until(kRecoveryLimit, [this] { return outside_.shard().progress().quiet(); });
    judge(outside_.shard().finish(timeline_.now()));
    return outcome_;
  }

 private:
  // Every other host runs the other release, and each comes back from a restart with the one that it lacked.
  void mix_builds() {
    for (bool is_other = true; Machine * host : site_.hosts()) {
      site_.install(host->name(), is_other);
      host->kill();
      host->start();
      is_other = !is_other;
      site_.install(host->name(), is_other);
    }
  }

  void tap(bool is_gate, const Machine& machine, runtime::Socket socket, bool sent,
           const Datagram& datagram) {
    if (is_gate) fence_.observe(machine, socket, sent, datagram);
    if (!is_gate && !sent) restarts_.observe(machine, datagram.bytes);
    if (!sent) return;
    outcome_.digest = mix(outcome_.digest + std::hash<std::string_view>{}(text_of(datagram.bytes)));
    if (socket == runtime::Socket::fabric) saboteur_.observe(*site_.at(machine.address()), datagram);
  }

  void violate(std::string what) {
    narrate(timeline_, "VIOLATION " + what);
    if (outcome_.violations.size() < kMaxViolations) outcome_.violations.push_back(std::move(what));
  }

  // The status calls a session flapping for as long again as its last three resets took, which may be longer
  // than the limit. All else is due by then, and no later reset or loss is excused.
  bool recover() {
    const Duration faults_took = timeline_.now() - zero_;
    const bool has_settled = settles_within(kRecoveryLimit);
    if (!has_settled && !(operator_.is_content_but_for_flapping() && outside_.has_recovered()))
      return complain("recover");
    harm_.recovered = timeline_.now() - zero_;
    return has_settled || settles_within(faults_took - kRecoveryLimit) || complain("stop reporting flaps");
  }

  bool settles_within(Duration limit) {
    const auto settled = [this] { return operator_.is_content() && outside_.has_recovered(); };
    return timeline_.run_until(limit, settled, 100ms);
  }

  bool complain(std::string_view aim) {
    violate(fmt::format("the site did not {}: {} {}", aim, outside_.shard().progress().example,
                        operator_.complaint()));
    return false;
  }

  void work_under_faults() {
    operator_.start({.mean_gap = from_seconds(0.1 + 0.5 * random_.unit()), .gate_moves = ordeal_.gate_moves});
    ordeal_.plan_faults(saboteur_);
    timeline_.run_for(kWorkingTime);
    const auto is_done = [this] { return saboteur_.is_done(); };
    if (!timeline_.run_until(kLongestShortFault, is_done)) operator_.set_mean_gap(5s);
    timeline_.run_until(1h, is_done);
    if (saboteur_.first_fault_at() != kNever) harm_.first_fault = saboteur_.first_fault_at() - zero_;
    harm_.relayed_frames_destroyed = saboteur_.relayed_frames_destroyed();
    site_.etcd().unknown_chance = 0;
    operator_.stop();
    outside_.on_faults_ended();
  }

  // A copy that diverges is made again, so no peer may ever notice.
  void check_that_no_copy_diverged() {
    site_.call("GET", "/v1/moves", {}, [this](int status, const nlohmann::json& answer) {
      if (status == 200 && answer.at("copies_diverged") != 0)
        violate(fmt::format("{} copies diverged from their owners", answer.at("copies_diverged").dump()));
    });
  }

  void judge(const lab::Record& record) {
    const lab::Figures total = record.total();
    outcome_.packets = total.packets_sent;
    outcome_.resets = total.session_resets;
    outcome_.terms = fence_.terms();
    for (std::string& violation : violations_in(record, harm_, ordeal_.limits)) violate(std::move(violation));
    if (site_.etcd().find(controller::keys::kEra)) violate("a new era began, though etcd lost nothing");
    if (outcome_.violations.empty()) return;
    narrate_drops();
    narrate_evidence(record);
  }

  void narrate_drops() {
    for (const Machine* machine : site_.all()) {
      std::istringstream lines(machine->metrics());
      for (std::string line; std::getline(lines, line);) {
        if (line.starts_with("perch_packets_dropped") && !line.ends_with(" 0")) narrate(timeline_, line);
      }
    }
  }

  void narrate_evidence(const lab::Record& record) {
    const auto clock = [this](Duration at) { return to_seconds((zero_ + at).time_since_epoch()); };
    for (const lab::Incident& incident : record.incidents) {
      narrate(timeline_, fmt::format("at {:.4f}, customer {}, {}: {}", clock(incident.at),
                                     incident.customer + 1, to_string(incident.kind), incident.evidence));
    }
    constexpr size_t kShownAtEachEnd = 5;
    for (size_t i = 0; i < record.losses.size(); ++i) {
      if (i >= kShownAtEachEnd && i + kShownAtEachEnd < record.losses.size()) continue;
      const lab::LossRun& loss = record.losses[i];
      narrate(timeline_,
              fmt::format("at {:.4f}, customer {} lost {} going {}", clock(loss.first), loss.customer + 1,
                          loss.packets, loss.direction == lab::Direction::up ? "up" : "down"));
    }
  }

  const Ordeal& ordeal_;
  Random random_;
  bool long_faults_;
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
  RestartWatch restarts_;
  Time zero_;
  Harm harm_;
};

}  // namespace

const Ordeal& draw_ordeal(uint64_t seed) {
  const double total = std::transform_reduce(ordeals().begin(), ordeals().end(), 0.0, std::plus(),
                                             std::mem_fn(&Ordeal::weight));
  double draw = Random{mix(seed)}.unit() * total;
  for (const Ordeal& ordeal : ordeals()) {
    draw -= ordeal.weight;
    if (draw < 0) return ordeal;
  }
  return ordeals().front();
}

Outcome simulate(uint64_t seed, const Ordeal& ordeal) { return Simulation(seed, ordeal).run(); }

}  // namespace perch::sim

#include "hard_drains.h"

#include "damage.h"
#include "slow_switches.h"

namespace perch::sim {
namespace {

using Json = nlohmann::json;

constexpr int kDrains = 3;
constexpr uint64_t kPps = 1000;

// docs/api.md calls a drain blocked once what is tried has kept failing for a minute.
constexpr Duration kDrainLimit = 120s;

struct Hardships {
  bool limits = false;
  bool fast_bfd = false;
  bool slow_switches = false;
  bool cuts = false;
};

Shape draw_shape(Random random) {
  return {.io_nodes = static_cast<int>(3 + random.below(2)),
          .hosts = static_cast<int>(4 + random.below(2)),
          .drift = 0.04,
          .copy_bytes_per_s = 5'000'000};
}

uint32_t draw_bfd_ms(Random& random) { return std::array{10u, 20u, 30u, 50u, 100u, 300u}[random.below(6)]; }

lab::Scenario draw_scenario(Random random, Hardships hardships) {
  lab::Scenario scenario{.name = "drains", .seed = random.next()};
  scenario.groups.push_back({.name = "c",
                             .count = static_cast<uint32_t>(1 + random.below(2)),
                             .routes = {hardships.limits ? 3000u : 50u, 10'000, 0.6},
                             .sessions = {3, 5},
                             .ipv6 = 0.2,
                             .md5 = 0.3,
                             .bfd = hardships.fast_bfd ? 0.8 : 0.3,
                             .bfd_ms = hardships.fast_bfd ? draw_bfd_ms(random) : 300});
  scenario.load = {.pps = kPps, .size_bytes = 128, .framing = lab::LoadFraming::plain, .churn_per_s = 30};
  scenario.lab.longest_hold = 425ms;  // a handover's 400 ms, by a slow clock
  return scenario;
}

class HardDrains {
 public:
  HardDrains(uint64_t seed, Hardships hardships)
      : hardships_(hardships),
        stage_(seed, draw_shape({mix(seed)}), draw_scenario({mix(seed + 1)}, hardships)),
        damage_(stage_),
        switches_(stage_.timeline, stage_.underlay) {
    stage_.underlay.set_filter(std::bind_front(&SlowSwitches::diverts, &switches_));
  }

  Outcome run() {
    if (!stage_.start() || !tighten_config()) return stage_.finish({}, {});
    stage_.timeline.run_for(3s);
    if (hardships_.slow_switches) {
      const Duration lag = 10ms * (1 << stage_.random.below(10));
      narrate(stage_.timeline, fmt::format("the switches lag by {} ms", lag / 1ms));
      switches_.set_lag(lag);
    }
    if (stage_.random.chance(0.7)) stage_.saboteur.slow_down_handovers();
    for (int drains = 0; drains < kDrains; ++drains) {
      if (hardships_.cuts && drains < 2)
        stage_.saboteur.sometime([this](Machine& party) { cut_a_link(party); });
      if (!patch(stage_.any(stage_.random.chance(0.5) ? stage_.site.io_nodes() : stage_.site.hosts()))) break;
    }
    return stage_.finish({.first_fault = {}}, {.loss_window = kNoLoss, .keeps_sessions = true});
  }

 private:
  bool tighten_config() {
    stage_.timeline.run_for(2s);
    Json document;
    for (const lab::CustomerPlan& customer : stage_.plan.customers()) {
      Json config = lab::customer_config(stage_.plan, stage_.outside.addresses(), customer.index, 0, false);
      if (hardships_.limits) {
        const uint64_t bytes = stage_.get("customers/" + customer.local_name).at("memory_bytes");
        config["limits"] = {{"data_pps", kPps * 5 / 4}, {"memory_mb", (bytes * 5 / 4 >> 20) + 1}};
        for (Json& circuit : config["circuits"]) circuit["rate_kbps"] = kPps * 2;  // of 1,000 bits each
      }
      for (Json& neighbour : config["neighbours"]) {
        if (hardships_.fast_bfd && stage_.random.chance(0.5) && neighbour.contains("bfd"))
          neighbour["bfd"] = {{"interval_ms", draw_bfd_ms(stage_.random)},
                              {"multiplier", 2 + stage_.random.below(4)}};
      }
      narrate(stage_.timeline, config.value("limits", Json()).dump() + config["neighbours"].dump());
      document["customers"].push_back(std::move(config));
    }
    return stage_.insist("apply", document);
  }

  void cut_a_link(const Machine& party) {
    const Site& site = stage_.site;
    const Site::Machines& others = stage_.random.chance(0.2)                          ? site.controllers()
                                   : std::ranges::count(site.io_nodes(), &party) != 0 ? site.io_nodes()
                                                                                      : site.hosts();
    const Machine* other = &party;
    while (other == &party) other = &stage_.any(others);
    // An old gate has no other way to pass on what a slow switch still sends it.
    if (hardships_.slow_switches && &others == &site.io_nodes()) return;
    damage_.spoil_link(party, *other, Damage::Way::cut);
  }

  // Only a lack of sound links can be in the way here.
  bool is_rightly_blocked(const Machine& node, const Json& drain) {
    const Json blocked = drain.value("blocked", Json::array());
    const auto is_stuck = [&](const Json& one) {
      const Json customer = stage_.get("customers/" + one.value("customer", ""));
      return customer.contains("owner") && customer["owner"].is_string() &&
             !damage_.reaches_its_kind(stage_.machine(customer["owner"]), node);
    };
    return drain.value("state", "") == "blocked" && !blocked.empty() &&
           (!damage_.leaves(2, &node) || !damage_.reaches_its_kind(node, node) ||
            std::ranges::all_of(blocked, is_stuck));
  }

  bool patch(Machine& node) {
    const Json names{{"nodes", {node.name()}}};
    narrate(stage_.timeline, "drain " + node.name());
    if (!stage_.insist("drain", names)) return false;
    Json drain;
    const auto is_safe = [&] {
      return drain.value("state", "") == "done" && !drain.contains("lost_sessions");
    };
    const auto has_ended = [&] {
      const Json answer = stage_.get("nodes/" + node.name());
      drain = answer.contains("drain") ? answer["drain"] : Json::object();
      return is_safe() || is_rightly_blocked(node, drain);
    };
    if (!stage_.timeline.run_until(kDrainLimit, has_ended)) {
      stage_.violate(fmt::format("a drain neither ended nor gave a true reason, after: {}. {}",
                                 fmt::join(damage_.story(), ", "), drain.dump()));
      return false;
    }
    if (is_safe()) {
      narrate(stage_.timeline, "switch off " + node.name());
      node.power_off();
      stage_.timeline.run_for(1s);
      node.start();
    }
    const bool undrained = stage_.insist("undrain", names);
    stage_.timeline.run_for(3s);
    return undrained;
  }

  Hardships hardships_;
  Stage stage_;
  Damage damage_;
  SlowSwitches switches_;
};

}  // namespace

Outcome drain_within_limits(uint64_t seed) { return HardDrains(seed, {.limits = true}).run(); }
Outcome drain_with_fast_bfd(uint64_t seed) { return HardDrains(seed, {.fast_bfd = true}).run(); }
Outcome drain_behind_slow_switches(uint64_t seed) { return HardDrains(seed, {.slow_switches = true}).run(); }
Outcome drain_across_cuts(uint64_t seed) { return HardDrains(seed, {.cuts = true}).run(); }

Outcome drain_with_all_hardships(uint64_t seed) {
  Random random{mix(seed + 2)};
  return HardDrains(seed, {random.chance(0.7), random.chance(0.7), random.chance(0.5), random.chance(0.7)})
      .run();
}

}  // namespace perch::sim

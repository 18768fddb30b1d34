#include "lasting.h"

#include "damage.h"
#include "hard_drains.h"

namespace perch::sim {
namespace {

using Json = nlohmann::json;
using Way = Damage::Way;

// The leader leaves a node alone for a minute after something has failed there.
constexpr Duration kRepairLimit = 150s;
constexpr Duration kBeforeFencing = 20s;

// A loss is known after two seconds, and a session may take its hold time to fail.
constexpr Duration kCalm = 15s;

Shape draw_shape(Random random) {
  return {.controllers = random.chance(0.25) ? 5 : 3,
          .io_nodes = static_cast<int>(3 + random.below(2)),
          .hosts = static_cast<int>(4 + random.below(2)),
          .drift = 0.04,
          .copy_bytes_per_s = random.chance(0.5) ? 50'000u : 5'000'000u};
}

lab::Scenario draw_scenario(Random random, double bfd) {
  lab::Scenario scenario{.name = "lasting", .seed = random.next()};
  scenario.groups.push_back({.name = "c",
                             .count = static_cast<uint32_t>(1 + random.below(3)),
                             .routes = {50, 3000, 0.6},
                             .sessions = {3, 5},
                             .ipv6 = 0.2,
                             .graceful_restart = 0.8,
                             .md5 = 0.3,
                             .bfd = bfd});
  scenario.load = {.pps = 100, .size_bytes = 128, .churn_per_s = 10};
  return scenario;
}

class Lasting {
 public:
  Lasting(uint64_t seed, double bfd)
      : stage_(seed, draw_shape({mix(seed)}), draw_scenario({mix(seed + 1)}, bfd)), damage_(stage_) {
    stage_.underlay.set_filter([this](Ipv4Address from, const Datagram& datagram) {
      return damage_.drops(from, datagram.peer.address);
    });
  }

  using Fault = void (Lasting::*)(Machine& victim);

  // Each further fault comes while the site is getting over the one before.
  Outcome with_operator(Fault fault, int count, const Limits& limits) {
    if (!stage_.start()) return stage_.finish({}, {});
    // Moves would often take the customers off a fault, so in half of the runs there are none.
    if (stage_.random.chance(0.5))
      stage_.admin.start({.mean_gap = from_seconds(0.1 + 0.5 * stage_.random.unit()), .gate_moves = 0.35});
    else
      aim_at_a_customer();
    stage_.saboteur.sometime(
        [=, this](Machine& party) { strike(fault, seats_.empty() ? party : any_forwarder(), count); });
    stage_.timeline.run_for(10s);
    stage_.admin.stop();
    return judge(limits);
  }

  Outcome without_controllers() {
    if (!stage_.start()) return stage_.finish({}, {});
    stage_.timeline.run_for(2s);
    aim_at_a_customer();
    harm_.first_fault = stage_.elapsed();
    const Site::Machines& controllers = stage_.site.controllers();
    while (damage_.has_majority()) {
      if (Machine& victim = stage_.any(controllers); damage_.takes_orders(victim)) damage_.take_out(victim);
    }
    stage_.timeline.run_for(from_seconds(5 * stage_.random.unit()));
    Machine& victim = any_forwarder();
    stage_.random.chance(0.5) ? lose_node(victim) : spoil_data_path(victim, Way::cut);
    return judge({.keeps_sessions = true});
  }

  void lose_node(Machine& victim) { damage_.take_out(victim); }
  void lose_packets(Machine& victim) { spoil_data_path(victim, Way::lossy); }
  void flap_link(Machine& victim) { spoil_data_path(victim, Way::flapping); }

  void cut_link(Machine& victim) {
    if (stage_.random.chance(0.6)) return spoil_data_path(victim, Way::cut);
    // From some controllers, or all.
    const Machine& one = stage_.any(stage_.site.controllers());
    const double share = stage_.random.unit();
    for (const Machine* controller : stage_.site.controllers()) {
      if (controller == &one || stage_.random.chance(share))
        damage_.spoil_link(victim, *controller, Way::cut);
    }
  }

  void do_any_harm(Machine& victim) {
    const double draw = stage_.random.unit();
    if (draw < 0.15 && !std::exchange(lost_a_controller_, true))
      return damage_.take_out(stage_.any(stage_.site.controllers()));
    draw < 0.6 ? lose_node(victim) : cut_link(victim);
  }

 private:
  void aim_at_a_customer() {
    const Json customer = stage_.get("customers/" + stage_.plan.customer(0).local_name);
    for (const char* seat : {"gate", "gate", "owner", "owner", "standby", "shadow"})
      seats_.push_back(&stage_.machine(customer.at(seat)));
  }

  Machine& any_forwarder() {
    if (!seats_.empty() && stage_.random.chance(0.85)) return stage_.any(seats_);
    return stage_.any(stage_.random.chance(0.5) ? stage_.site.io_nodes() : stage_.site.hosts());
  }

  void spoil_data_path(Machine& victim, Way way) {
    if (std::ranges::count(stage_.site.io_nodes(), &victim) != 0 && stage_.random.chance(0.4))
      return damage_.spoil_uplink(victim, way);
    const Machine* other = &victim;
    while (other == &victim) other = &any_forwarder();
    damage_.spoil_link(victim, *other, way);
  }

  void strike(Fault fault, Machine& victim, int count) {
    harm_.first_fault = std::min(harm_.first_fault, stage_.elapsed());
    (this->*fault)(victim);
    if (count == 1) return;
    stage_.timeline.after(10ms * (1 << stage_.random.below(9)),
                          [=, this] { strike(fault, any_forwarder(), count - 1); });
  }

  // A gate and an owner that are both out of reach may be serving, and only the operator can rule that out.
  void fence_if_needed() {
    const auto is_lost = [this](const Machine* node) { return !damage_.takes_orders(*node); };
    if (std::ranges::none_of(stage_.site.io_nodes(), is_lost) ||
        std::ranges::none_of(stage_.site.hosts(), is_lost))
      return;
    Json names;
    for (const Site::Machines* role : {&stage_.site.io_nodes(), &stage_.site.hosts()}) {
      for (Machine* node : *role) {
        if (!is_lost(node)) continue;
        damage_.switch_off(*node);
        names.push_back(node->name());
      }
    }
    stage_.timeline.run_for(3s);
    (void)stage_.insist("fence", {{"nodes", names}});
  }

  // What the site lacks though its living nodes could provide it, or nothing.
  std::string shortfall(const lab::Progress& before) {
    const lab::Progress now = stage_.outside.shard().progress();
    if (!now.converged()) return "stays down: " + now.example;
    if (now.packets_lost != before.packets_lost) return "goes on losing packets";
    if (now.session_resets != before.session_resets) return "goes on losing sessions";
    if (!damage_.has_majority()) return "";
    if (now.configs_awaited != 0) return "stays on old config";
    const Json status = stage_.get("status");
    if (!status.contains("customers")) return "has no leader";
    if (status["customers"]["in_effect"] != stage_.plan.customers().size())
      return "is said to be on old config";
    if (damage_.leaves(2) && status["customers"]["protected"] != stage_.plan.customers().size())
      return "stays unprotected";
    return "";
  }

  Outcome judge(const Limits& limits) {
    const Time began = stage_.timeline.now();
    Time calm_since = began;
    std::string lack;
    for (bool fenced = !damage_.has_majority(); stage_.timeline.now() < calm_since + kCalm;) {
      const lab::Progress before = stage_.outside.shard().progress();
      stage_.timeline.run_for(1s);
      if (lack = shortfall(before); lack.empty()) continue;
      if (stage_.timeline.now() > began + kBeforeFencing && !std::exchange(fenced, true)) fence_if_needed();
      calm_since = stage_.timeline.now();
      if (calm_since > began + kRepairLimit) break;
    }
    if (lack.empty()) return stage_.finish(harm_, limits);
    if (damage_.has_majority() && !damage_.leaves(1)) return {};
    Json kinds = Json::array();
    if (const Json status = stage_.get("status"); status.contains("problems")) {
      narrate(stage_.timeline, status.dump() + stage_.get("customers").dump());
      for (const Json& problem : status["problems"]) kinds.push_back(problem["kind"]);
    }
    stage_.violate(fmt::format("a customer {}, after: {}. Problems: {}", lack,
                               fmt::join(damage_.story(), ", "), kinds.dump()));
    return stage_.finish(harm_, limits);
  }

  Stage stage_;
  Damage damage_;
  Harm harm_;
  Site::Machines seats_;  // as they were before the faults
  bool lost_a_controller_ = false;
};

template <Lasting::Fault kFault>
Outcome one_fault(uint64_t seed) {
  return Lasting(seed, /*bfd=*/0).with_operator(kFault, 1, {.keeps_sessions = true});
}

Outcome second_fault(uint64_t seed) {
  return Lasting(seed, /*bfd=*/0.3).with_operator(&Lasting::do_any_harm, seed % 4 == 0 ? 3 : 2, {});
}

Outcome no_controllers(uint64_t seed) { return Lasting(seed, /*bfd=*/0.3).without_controllers(); }

constexpr std::array kOrdeals{
    LastingOrdeal{"lost_node", one_fault<&Lasting::lose_node>},
    LastingOrdeal{"lost_link", one_fault<&Lasting::cut_link>},
    LastingOrdeal{"lossy_link", one_fault<&Lasting::lose_packets>},
    LastingOrdeal{"flapping_link", one_fault<&Lasting::flap_link>},
    LastingOrdeal{"second_fault", second_fault},
    LastingOrdeal{"lost_controllers", no_controllers},
    LastingOrdeal{"tight_drains", drain_within_limits},
    LastingOrdeal{"bfd_drains", drain_with_fast_bfd},
    LastingOrdeal{"slow_switch_drains", drain_behind_slow_switches},
    LastingOrdeal{"cut_drains", drain_across_cuts},
    LastingOrdeal{"hard_drains", drain_with_all_hardships},
};

}  // namespace

std::span<const LastingOrdeal> lasting_ordeals() { return kOrdeals; }

}  // namespace perch::sim

#include "claims.h"

#include <cmath>

#include "operator.h"

namespace perch::sim {
namespace {

using Json = nlohmann::json;

constexpr Duration kTimeToNotice = 1s;  // docs/api.md promises less
constexpr uint16_t kHoldS = 9;
constexpr Duration kAftermath = kHoldS * 1s + 4s;

lab::Scenario draw_scenario(Random& random) {
  lab::Scenario scenario{.name = "claims", .seed = random.next()};
  lab::Group& group =
      scenario.groups.emplace_back(lab::Group{.name = "c",
                                              .count = static_cast<uint32_t>(1 + random.below(3)),
                                              .routes = {50, 3000, 0.6},
                                              .sessions = {3, 5},
                                              .bfd = 0.3,
                                              .bfd_ms = 300});
  group.hold_s = kHoldS;
  scenario.load = {.pps = 30, .size_bytes = 128, .churn_per_s = random.chance(0.3) ? 0.0 : 30.0};
  return scenario;
}

class Trial {
 public:
  // Without the blow, the same seed shows what the older faults do by themselves.
  Trial(uint64_t seed, bool strikes)
      : strikes_(strikes),
        random_{seed},
        underlay_(timeline_, random_.next()),
        site_(timeline_, underlay_,
              {.io_nodes = static_cast<int>(2 + random_.below(3)),
               .hosts = static_cast<int>(3 + random_.below(3)),
               .drift = 0.04,
               .copy_bytes_per_s = random_.chance(0.5) ? 50'000u : 5'000'000u},
              random_.next()),
        plan_(draw_scenario(random_), 1),
        outside_(timeline_, underlay_, site_, plan_),
        operator_(timeline_, site_, outside_, plan_, random_.next()) {}

  Claim run() {
    operator_.apply_all();
    const auto has_settled = [this] { return operator_.is_content() && outside_.has_recovered(); };
    if (!timeline_.run_until(20s, has_settled, 100ms)) return {"", {"the site did not start"}};
    outside_.shard().start_load(zero_ = timeline_.now());
    const bool drains = random_.chance(0.25);
    if (random_.chance(drains ? 0.3 : 0.7))
      operator_.start({.mean_gap = from_seconds(0.1 + random_.unit()), .gate_moves = 0.35});
    for (uint64_t faults = random_.below(3); faults > 0; --faults) {
      timeline_.run_for(from_seconds(random_.unit()));
      begin_older_fault();
    }
    timeline_.run_for(kTimeToNotice + from_seconds(6 * std::pow(random_.unit(), 3)));
    drains ? switch_off_when_safe() : strike_when_protected();
    if (claim_.blow.empty()) return claim_;
    timeline_.run_for(kAftermath);
    find_resets();
    return claim_;
  }

 private:
  template <class T>
  const T& any(const std::vector<T>& choices) {
    return choices[random_.below(choices.size())];
  }
  Machine& any_member() { return *any(random_.chance(0.4) ? site_.io_nodes() : site_.hosts()); }
  Machine& machine(const Json& name) {
    return **std::ranges::find(site_.all(), name.get<std::string>(), &Machine::name);
  }
  [[nodiscard]] bool is_io_node(const Machine& node) const {
    return std::ranges::count(site_.io_nodes(), &node) != 0;
  }

  // Null if there is no answer.
  Json call(const std::string& method, const std::string& path, const Json& body = nullptr) {
    std::optional<Json> answer;
    site_.call(method, "/v1/" + path, body,
               [&](int status, const Json& given) { answer = status == 200 ? given : Json(); });
    timeline_.run_until(
        1min, [&] { return answer.has_value(); }, 1ms);
    return *answer;
  }

  // ---- Faults, none of which ends

  struct Fault {
    std::string what;
    std::function<void()> begin;
  };

  Fault stop(Machine& node) {
    switch (random_.below(3)) {
      case 0:
        return {"kill " + node.name(), [&node] { node.kill(); }};
      case 1:
        return {"switch off " + node.name(), [&node] { node.power_off(); }};
      default:
        return {"pause " + node.name(), [&node] { node.pause(); }};
    }
  }

  Fault cut(const Machine& node, const std::string& name, const std::vector<Ipv4Address>& others) {
    const uint64_t way = random_.below(4);
    return {fmt::format("cut {} {} {}", node.name(), std::array{"->", "<-", "<->", "<->"}[way], name),
            [=, this, here = node.address()] {
              for (const Ipv4Address there : others) {
                if (way != 1) underlay_.cut(here, there);
                if (way != 0) underlay_.cut(there, here);
              }
            }};
  }

  Fault cut(const Machine& node, const Machine& other) { return cut(node, other.name(), {other.address()}); }

  Fault cut_uplink(const Machine& io_node) {
    using enum lab::SwitchRole;
    if (random_.chance(0.3)) return cut(io_node, "the customers' switch", {switch_address(customers)});
    if (random_.chance(0.3)) return cut(io_node, "a core switch", {switch_address(reflector_0)});
    return cut(io_node, "the switches",
               {switch_address(customers), switch_address(reflector_0), switch_address(reflector_1)});
  }

  Fault draw_older_fault() {
    Machine& node = any_member();
    const double draw = random_.unit();
    if (draw < 0.2) return stop(node);
    if (draw < 0.3) return cut_uplink(*any(site_.io_nodes()));
    if (draw < 0.45) {
      std::vector<Ipv4Address> controllers;
      for (const Machine* each : site_.controllers()) controllers.push_back(each->address());
      return cut(node, "the controllers", controllers);
    }
    if (draw < 0.55) {
      const Duration delay = from_seconds(0.05 + random_.unit());
      const Machine& host = *any(site_.hosts());
      return {fmt::format("delay the journals to {} by {} ms", host.name(), delay / 1ms), [=, this, &host] {
                for (const Machine* from : site_.hosts())
                  underlay_.set_delay(from->address(), host.address(), delay);
              }};
    }
    const Machine* other = &node;
    while (other == &node) other = random_.chance(0.1) ? any(site_.controllers()) : &any_member();
    return cut(node, *other);
  }

  void begin_older_fault() {
    const Fault fault = draw_older_fault();
    narrate(timeline_, fault.what);
    has_cut_customers_switch_ |= fault.what.ends_with("customers' switch");
    has_delayed_journals_ |= fault.what.starts_with("delay");
    fault.begin();
  }

  // ---- The claims

  void strike(const Fault& blow) {
    claim_.blow = blow.what;
    struck_at_ = timeline_.now();
    operator_.rest();  // a drain after the blow would be a second blow
    narrate(timeline_, "BLOW " + blow.what);
    if (strikes_) blow.begin();
  }

  Fault draw_blow(const Json& customer) {
    std::vector<Machine*> members{&machine(customer["owner"]), &machine(customer["shadow"])};
    // In a site with one undrained I/O node, the claim is only about the hosts.
    if (customer["protected"] != true)
      return random_.chance(0.7) ? stop(*any(members)) : cut(*members[0], *members[1]);
    members.insert(members.end(), {&machine(customer["gate"]), &machine(customer["standby"])});
    // The owner and the gate have most to lose.
    Machine& victim = random_.chance(0.5) ? *members[2 * random_.below(2)] : *any(members);
    if (random_.chance(0.6)) return stop(victim);
    if (is_io_node(victim) && random_.chance(0.5)) return cut_uplink(victim);
    std::erase(members, &victim);
    return cut(victim, *any(members));
  }

  // Often at the very moment at which the claim is made again.
  void strike_when_protected() {
    const auto index = static_cast<lab::CustomerIndex>(random_.below(plan_.customers().size()));
    for (const Time end = timeline_.now() + 10s; timeline_.now() < end; timeline_.run_for(20ms)) {
      const Json customer = call("GET", "customers/" + plan_.customer(index).local_name + "?config=false");
      if (customer.is_null() || customer["protected_as_site_allows"] != true) continue;
      narrate(timeline_, customer.dump());
      promised_ = {index};
      return strike(draw_blow(customer));
    }
  }

  std::set<std::string> protected_customers() {
    std::set<std::string> names;
    const Json answer = call("GET", "customers");
    for (const Json& customer : answer.is_null() ? Json::array() : answer["customers"]) {
      if (customer["protected_as_site_allows"] == true) names.insert(customer["name"]);
    }
    return names;
  }

  void switch_off_when_safe() {
    operator_.stop();
    timeline_.run_for(500ms);
    Machine& node = any_member();
    const std::set<std::string> before = protected_customers();
    narrate(timeline_, "drain " + node.name());
    call("POST", "drain", {{"nodes", {node.name()}}});
    for (const Time end = timeline_.now() + 20s; timeline_.now() < end; timeline_.run_for(20ms)) {
      const Json view = call("GET", "nodes/" + node.name());
      if (view.is_null() || !view.contains("drain") || view["drain"]["state"] != "done") continue;
      for (const lab::CustomerPlan& customer : plan_.customers()) promised_.insert(customer.index);
      strike({"switch off the drained " + node.name(), [&node] { node.power_off(); }});
      // One customer's word alone condemns no I/O node, or that customer could hold up any drain.
      if (plan_.customers().size() == 1 && has_cut_customers_switch_) return;
      // A slow journal takes protection away by itself, whenever the next segment waits for it.
      if (has_delayed_journals_) return;
      return check_that_still_protected(before);
    }
  }

  // For an instant a move makes any customer look unprotected.
  void check_that_still_protected(std::set<std::string> customers) {
    for (const Time end = timeline_.now() + 2s; timeline_.now() < end && !customers.empty();
         timeline_.run_for(50ms)) {
      for (const std::string& name : protected_customers()) customers.erase(name);
    }
    for (const std::string& name : customers) claim_.violations.push_back(name + " has lost its protection");
  }

  void find_resets() {
    for (const lab::Incident& incident : outside_.shard().finish(timeline_.now()).incidents) {
      if (incident.kind != lab::Incident::Kind::session_reset || zero_ + incident.at < struck_at_ ||
          !promised_.contains(incident.customer))
        continue;
      narrate(timeline_, fmt::format("at {:.4f}: {}", to_seconds((zero_ + incident.at).time_since_epoch()),
                                     incident.evidence));
      promised_.erase(incident.customer);
      claim_.violations.push_back(plan_.customer(incident.customer).local_name + " had a session reset");
    }
  }

  bool strikes_;
  Random random_;
  Timeline timeline_;
  Underlay underlay_;
  Site site_;
  lab::Plan plan_;
  Outside outside_;
  Operator operator_;
  Time zero_{};
  Time struck_at_{};
  std::set<lab::CustomerIndex> promised_;
  bool has_cut_customers_switch_ = false;
  bool has_delayed_journals_ = false;
  Claim claim_;
};

}  // namespace

Claim test_a_claim(uint64_t seed) {
  Claim claim = Trial(seed, true).run();
  if (claim.violations.empty() || claim.blow.empty()) return claim;
  // A peer may be late to notice what an older fault has done.
  for (const std::string& anyway : Trial(seed, false).run().violations) {
    if (anyway.ends_with("reset")) std::erase(claim.violations, anyway);
  }
  for (std::string& violation : claim.violations) violation += " after: " + claim.blow;
  return claim;
}

}  // namespace perch::sim

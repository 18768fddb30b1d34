#include "lab/steps/patching.h"

#include "lab/steps/operations.h"

namespace perch::lab {
namespace {

constexpr Duration kLongestRestart = 60s;

// Never all the hosts or I/O nodes at once, nor a majority of the controllers.
std::vector<Nodes> batches_of(const FleetSpec& fleet, const step::PatchAll& patch, uint32_t site) {
  std::vector<Nodes> batches;
  for (const Role role : patch.roles) {
    const uint32_t count = count_of(fleet, role);
    const uint32_t spare = role == Role::controller ? (count - 1) / 2 : count - 1;
    const uint32_t at_once = std::max(1u, std::min(patch.at_once, spare));
    for (uint32_t number = 0; number < count; ++number) {
      if (number % at_once == 0) batches.emplace_back();
      batches.back().push_back({site, role, number});
    }
  }
  return batches;
}

// As `perch patch --by rack` does, but the leader's rack takes its turn like any other.
std::vector<Nodes> waves_of(const FleetSpec& fleet, const step::PatchAll& patch, uint32_t site) {
  std::vector<Nodes> waves((rack_count(fleet) + patch.at_once - 1) / patch.at_once);
  for (const Role role : patch.roles) {
    for (uint32_t number = 0; number < count_of(fleet, role); ++number) {
      const NodeName node{site, role, number};
      Nodes& wave = waves[rack_of(fleet, node) / patch.at_once];
      const bool goes_alone =
          role == Role::controller && std::ranges::count(wave, role, &NodeName::role) != 0;
      goes_alone ? waves.push_back({node}) : wave.push_back(node);
    }
  }
  return waves;
}

Nodes carriers_among(Nodes nodes) {
  std::erase_if(nodes, [](NodeName node) { return node.role == Role::controller; });
  return nodes;
}

class SitePatching {
 public:
  SitePatching(Desk& desk, uint32_t step, uint32_t site)
      : desk_(desk), step_(step), site_(site), probing_(desk) {}

  Result<> run() {
    const Duration began = desk_.clock.now();
    const auto& patch = std::get<step::PatchAll>(desk_.scenario().steps[step_].action);
    std::vector<Nodes> batches = (patch.by_rack ? waves_of : batches_of)(desk_.layout.fleet(), patch, site_);
    for (size_t turn = 0; turn < batches.size(); ++turn) {
      Nodes& batch = batches[turn];
      std::erase_if(batch, [&](NodeName node) { return desk_.is_down(node); });
      if (batch.empty()) continue;
      const Result<> done = patch_batch(batch, patch.by_rack ? hints_for(batches, turn) : Json::object());
      took = desk_.clock.now() - began;
      if (!done) return fail("{}: {}", to_string(batch.front()), done.error().message);
    }
    desk_.clock.sleep_until(last_drained_ + kProbeMargin);
    probing_.set({});
    return Ok{};
  }

  StepLog log;
  Duration took{};

 private:
  static Json hints_for(const std::vector<Nodes>& waves, size_t turn) {
    Json hints = Json::object();
    for (const Nodes& patched : std::span(waves).first(turn)) {
      for (const NodeName node : carriers_among(patched)) hints["toward"].push_back(local_name(node));
    }
    return hints;
  }

  Result<> patch_batch(const Nodes& batch, const Json& hints) {
    const Nodes nodes = carriers_among(batch);
    if (nodes.empty()) return restart(batch);
    const Customers customers = customers_on(desk_, nodes);
    log.touched.insert(log.touched.end(), customers.begin(), customers.end());
    probing_.add(customers);
    desk_.clock.sleep_until(std::max(desk_.clock.now() + 50ms, last_drained_ + kProbeMargin));
    probing_.set(customers);

    Result<> done = drain(desk_, nodes, log.drains, hints);
    last_drained_ = desk_.clock.now();
    if (done) done = restart(batch);
    const Result<> undrained = undrain(desk_, nodes);
    return done ? undrained : done;
  }

  Json describe(NodeName node) {
    return desk_.apis[site_].insist({.path = "/v1/nodes/" + local_name(node)}, patience_for(10s)).body;
  }

  bool is_back(NodeName node, const std::string& old_incarnation) {
    // Asked of the controller itself, the answer cannot be of its old process.
    if (node.role == Role::controller) {
      return field<bool>(
          desk_.apis[site_].ask_controller(node.number, {.path = "/v1/nodes/" + local_name(node)}).body,
          "voting");
    }
    const Json now = describe(node);
    return field<std::string>(now, "state") == "up" &&
           field<std::string>(now, "incarnation") != old_incarnation;
  }

  Result<> restart(const Nodes& nodes) {
    std::map<NodeName, std::string> incarnations;
    for (const NodeName node : nodes) incarnations[node] = field<std::string>(describe(node), "incarnation");
    desk_.give(cue::Drained{step_, nodes});
    desk_.clock.sleep_until(desk_.clock.now() +
                            std::get<step::PatchAll>(desk_.scenario().steps[step_].action).reboot);
    desk_.give(cue::Drained{step_, nodes, /*has_rebooted=*/true});
    for (const NodeName node : nodes) {
      if (!wait_for([&] { return is_back(node, incarnations[node]); }, kLongestRestart)) {
        return fail("{} did not come back", to_string(node));
      }
    }
    return Ok{};
  }

  Desk& desk_;
  uint32_t step_;
  uint32_t site_;
  Probing probing_;
  Duration last_drained_ = -kProbeMargin;
};

}  // namespace

Result<> patch_all(Desk& desk, uint32_t step, StepLog& log) {
  std::deque<SitePatching> sites;
  std::deque<Future<Result<>>> results;
  for (uint32_t site = 0; site < desk.apis.size(); ++site) {
    if (const uint32_t at_once = desk.scenario().lab.sites_at_once; site >= at_once)
      results[site - at_once].get();
    results.emplace_back(std::bind_front(&SitePatching::run, &sites.emplace_back(desk, step, site)));
  }
  Result<> outcome = Ok{};
  for (size_t site = 0; site < sites.size(); ++site) {
    if (Result<> result = results[site].get(); !result) outcome = result;
    log.patched_in.push_back(sites[site].took);
    const StepLog& part = sites[site].log;
    log.touched.insert(log.touched.end(), part.touched.begin(), part.touched.end());
    log.drains.insert(log.drains.end(), part.drains.begin(), part.drains.end());
  }
  return outcome;
}

}  // namespace perch::lab

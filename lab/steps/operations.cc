#include "lab/steps/operations.h"

namespace perch::lab {
namespace {

constexpr Duration kElection = 10s;  // for how long a request that meets no leader is repeated
constexpr Duration kStuck = 30s;
constexpr Duration kBlocked = 5s;
constexpr Duration kPollInterval = 20ms;
constexpr int kPollsPerDrain = 50;  // so a long one is timed to 2%

std::map<uint32_t, std::vector<std::string>> names_by_site(const Nodes& nodes) {
  std::map<uint32_t, std::vector<std::string>> names;
  for (const NodeName node : nodes) names[node.site].push_back(local_name(node));
  return names;
}

Result<> tell_sites(Desk& desk, const std::string& path, const Nodes& nodes,
                    const Json& hints = Json::object()) {
  for (const auto& [site, names] : names_by_site(nodes)) {
    Json body{{"nodes", names}};
    body.update(hints);
    if (path == "/v1/drain" && !desk.can_protect(site)) body["unprotected"] = true;
    const Answer answer = desk.apis[site].insist(post(path, body), patience_for(kElection));
    if (!answer.ok()) return Error{answer.problem};
  }
  return Ok{};
}

struct DrainState {
  Nodes busy;
  std::string summary;  // changes whenever there is progress
  std::string blocked_by;
};

DrainState ask_drains(Desk& desk, const Nodes& nodes) {
  const uint32_t site = nodes.front().site;
  std::map<NodeName, Json> drains;
  const Answer answer = desk.apis[site].get("/v1/drains");
  for (const Json& drain : list(answer.body, "drains")) {
    if (const auto node = parse_local_name(field<std::string>(drain, "node"), site)) drains[*node] = drain;
  }
  DrainState state;
  for (const NodeName node : nodes) {
    const Json& drain = drains[node];
    const auto word = field<std::string>(drain, "state");
    if (word == "done" || !desk.is_drained(node)) continue;
    state.busy.push_back(node);
    state.summary += drain.is_null()
                         ? fmt::format("no word of {}; ", to_string(node))
                         : fmt::format("{} has {} to go; ", to_string(node), field<int>(drain, "remaining"));
    if (word == "blocked")
      state.blocked_by = fmt::format("{}: {}", to_string(node), list(drain, "blocked").dump());
  }
  return state;
}

Result<> await_drained(Desk& desk, const Nodes& nodes) {
  Patience stuck(desk, kStuck);
  Patience blocked(desk, kBlocked);
  std::map<std::pair<std::string, std::string>, uint64_t> furthest;  // of each copy that leaves those nodes
  const Duration began = desk.clock.now();
  for (uint64_t round = 0;; ++round) {
    const DrainState state = ask_drains(desk, nodes);
    if (state.busy.empty()) return Ok{};
    if (!blocked.lasts(state.blocked_by.empty() ? std::to_string(round) : state.summary) && !interrupted()) {
      return fail("blocked: {}", state.blocked_by.substr(0, 300));
    }
    const uint32_t site = nodes.front().site;
    for (const auto& [customer, from, bytes] : desk.observer.copies(site)) {
      if (std::ranges::count(nodes, parse_local_name(from, site)) == 0) continue;
      uint64_t& most = furthest[{customer, from}];
      most = std::max(most, bytes);
    }
    uint64_t copied = sum_of(desk.observer.totals(), site).bytes_copied;
    for (const auto& [copy, bytes] : furthest) copied += bytes;
    if (!stuck.lasts(state.summary + std::to_string(copied))) {
      return fail("{}it has stopped making progress", state.summary);
    }
    scheduler().sleep_for(
        std::clamp((desk.clock.now() - began) / kPollsPerDrain, kPollInterval, 5 * kPollInterval));
  }
}

// "Done" is the controller's word; its own list of customers must bear it out.
Result<> check_empty(Desk& desk, Nodes nodes) {
  if (!desk.observer.refresh(nodes.front().site)) return Ok{};
  std::erase_if(nodes, [&](NodeName node) { return !desk.is_drained(node); });
  const Customers left = customers_on(desk, nodes);
  if (left.empty()) return Ok{};
  return fail("it was called done while {} was still there", desk.plan.customer(left.front()).local_name);
}

Result<> drain_in_site(Desk& desk, DrainLog& log, const Json& hints) {
  log.customers = customers_on(desk, log.nodes);
  log.span.from = desk.clock.now();
  desk.set_drained(log.nodes, true);
  if (Result<> marked = tell_sites(desk, "/v1/drain", log.nodes, hints); !marked) {
    desk.set_drained(log.nodes, false);
    return marked;
  }
  const Result<> drained = await_drained(desk, log.nodes);
  log.span.until = desk.clock.now();
  return drained ? check_empty(desk, log.nodes) : drained;
}

}  // namespace

bool Patience::lasts(const std::string& state) {
  const Duration now = desk_.clock.now();
  if (std::exchange(state_, state) != state || desk_.awaits_end_of_fault()) since_ = now;
  return now - since_ < limit_ && !interrupted();
}

Customers customers_on(const Desk& desk, const Nodes& nodes) {
  return desk.observer.find(
      [&](uint32_t, const Placement& placement) { return placement.uses_any(nodes); },
      [&](uint32_t site) { return std::ranges::count(nodes, site, &NodeName::site) > 0; });
}

Result<> drain(Desk& desk, const Nodes& nodes, std::vector<DrainLog>& drains, const Json& hints) {
  std::map<uint32_t, DrainLog> logs;
  for (const NodeName node : nodes) logs[node.site].nodes.push_back(node);
  std::deque<Future<Result<>>> results;
  for (auto& [site, log] : logs)
    results.emplace_back(std::bind_front(drain_in_site, std::ref(desk), std::ref(log), hints));
  Result<> outcome = Ok{};
  for (Future<Result<>>& future : results) {
    if (Result<> result = future.get(); !result) outcome = result;
  }
  for (const auto& [site, log] : logs) {
    if (log.span.until != Span{}.until) drains.push_back(log);
  }
  return outcome;
}

Result<> undrain(Desk& desk, const Nodes& nodes) {
  desk.set_drained(nodes, false);
  return tell_sites(desk, "/v1/undrain", nodes);
}

Result<> fence(Desk& desk, const Nodes& nodes) {
  // A node that has only just been switched off still counts as reporting.
  Result<> fenced = Ok{};
  wait_for([&] { return static_cast<bool>(fenced = tell_sites(desk, "/v1/fence", nodes)); }, kBlocked, 100ms);
  return fenced;
}

Result<> move(Desk& desk, CustomerIndex index, std::optional<NodeName> to) {
  const CustomerPlan& customer = desk.plan.customer(index);
  Api& api = desk.apis[customer.name.site];
  const std::string path = "/v1/customers/" + customer.local_name;
  const Json wish = to ? Json{{"to", local_name(*to)}} : Json::object();
  const Answer accepted = api.insist(post(path + "/move", wish), patience_for(kElection));
  if (!accepted.ok()) return Error{accepted.problem};

  const auto target = field<std::string>(accepted.body, "to");
  for (Patience patience(desk, kStuck);; scheduler().sleep_for(kPollInterval)) {
    const Answer now = api.get(path + "?config=false");
    const auto move = field<Json>(now.body, "move");
    if (now.worth_repeating() || !move.is_null()) {
      if (patience.lasts(move.dump())) continue;
      return fail("the move has stopped making progress");
    }
    if (field<std::string>(now.body, "owner") == target || field<std::string>(now.body, "gate") == target)
      return Ok{};
    return fail("it did not reach {}. {}{}", target, field<std::string>(now.body, "problem"), now.problem);
  }
}

}  // namespace perch::lab

#include "lab/operator/configs.h"

namespace perch::lab {
namespace {

constexpr size_t kCustomersPerDocument = 500;
constexpr Duration kPatience = 30s;
constexpr Duration kDoubtOutlastsFaultsBy = 5s;
constexpr uint32_t kMostChangesInFlight = 16;  // in each site

// Each is of one site, and fits one document.
std::vector<std::span<const CustomerIndex>> batches_of(const Plan& plan,
                                                       std::span<const CustomerIndex> rest) {
  std::vector<std::span<const CustomerIndex>> batches;
  const auto site_of = [&](size_t i) { return plan.customer(rest[i]).name.site; };
  while (!rest.empty()) {
    size_t count = 1;
    while (count < std::min(rest.size(), kCustomersPerDocument) && site_of(count) == site_of(0)) ++count;
    batches.push_back(std::exchange(rest, rest.subspan(count)).first(count));
  }
  return batches;
}

bool is_in_effect(Api& api) {
  const Answer status = api.get("/v1/status");
  const Json customers = field<Json>(status.body, "customers");
  return status.ok() && field<size_t>(customers, "in_effect") == field<size_t>(customers, "desired");
}

}  // namespace

Configs::Configs(Desk& desk)
    : desk_(desk), acknowledgements_(desk.apis.size()), added_(desk.scenario().groups.size()) {
  for (const CustomerPlan& customer : desk.plan.customers())
    states_.push_back({.present = !customer.provisioned});
  for (uint32_t site = 0; site < desk.apis.size(); ++site) {
    streams_.push_back({Random{mix(desk.scenario().seed) ^ mix(~uint64_t{site})}});
  }
}

Customers Configs::select(const Wanted& wanted) const {
  const std::lock_guard lock(mutex_);
  Customers customers;
  for (const CustomerPlan& customer : desk_.plan.customers()) {
    if (wanted(customer, states_[customer.index])) customers.push_back(customer.index);
  }
  return customers;
}

Configs::State Configs::state_of(CustomerIndex customer) const {
  const std::lock_guard lock(mutex_);
  return states_[customer];
}

size_t Configs::present() const {
  return select([](const CustomerPlan&, const State& state) { return state.present; }).size();
}

// As text, since a tree of a fleet's configs would take gigabytes.
Request Configs::document(std::string path, std::span<const CustomerIndex> customers, bool held) const {
  std::vector<std::string> entries;
  for (const CustomerIndex customer : customers) {
    const ConfigVersion version = state_of(customer).version;
    entries.push_back(customer_config(desk_.plan, desk_.layout.underlay(), customer, version, held).dump());
  }
  return post_text(std::move(path), fmt::format(R"({{"customers":[{}]}})", fmt::join(entries, ",")));
}

Answer Configs::submit(CustomerIndex first, const Request& request, const std::function<bool()>& patient) {
  const uint32_t site = desk_.plan.customer(first).name.site;
  const uint64_t highest = acknowledgements_[site].highest_revision();
  Answer answer = desk_.apis[site].insist(request, patient);
  if (answer.ok()) acknowledgements_[site].check_revision(desk_.clock.now(), first, answer.body, highest);
  return answer;
}

void Configs::write_to(History& history) const {
  for (const Acknowledgements& site : acknowledgements_) site.write_to(history);
}

Result<> Configs::apply(const Customers& customers, bool held) {
  for (const auto batch : batches_of(desk_.plan, customers)) {
    const Answer answer = submit(batch.front(), document("/v1/apply", batch, held), patience_for(kPatience));
    if (!answer.ok()) return fail("the config was not accepted: {}", answer.problem);
  }
  return Ok{};
}

Result<> Configs::apply_site(uint32_t site) {
  const Json document{{"site", site_config(desk_.plan, desk_.layout.underlay(), site)}};
  const Answer answer = desk_.apis[site].insist(post("/v1/apply", document), patience_for(kPatience));
  if (!answer.ok()) return fail("the site's config was not accepted: {}", answer.problem);
  return apply(select([&](const CustomerPlan& customer, const State& state) {
                 return state.present && customer.name.site == site;
               }),
               true);
}

Result<> Configs::release_holds(uint32_t site) {
  const Customers held = select([&](const CustomerPlan& customer, const State& state) {
    return state.present && customer.name.site == site && !customer.preferred_host.empty();
  });
  if (held.empty()) return Ok{};
  if (Result<> applied = apply(held, false); !applied) return applied;
  // Or the first routes of the load would wait behind a change to every customer.
  for (const auto patient = patience_for(kPatience); !is_in_effect(desk_.apis[site]);) {
    if (!patient()) return fail("the config did not come into effect");
    scheduler().sleep_for(50ms);
  }
  return Ok{};
}

void Configs::start_changes() {
  const double rate = desk_.scenario().load.config_changes_per_s;
  const uint32_t in_flight = rate == 0 ? 0 : std::min<uint32_t>(kMostChangesInFlight, 2 + rate / 5);
  for (uint32_t site = 0; site < desk_.apis.size(); ++site) {
    for (uint32_t i = 0; i < in_flight; ++i)
      threads_.emplace_back([this, site](const std::stop_token&) { change_in_turn(site); });
  }
}

void Configs::finish_changes() { threads_.clear(); }

void Configs::change_in_turn(uint32_t site) {
  while (!desk_.load_ended) {
    if (const std::optional<CustomerIndex> customer = take_due_change(site)) {
      change(*customer);
    } else {
      scheduler().sleep_for(40ms);
    }
  }
}

std::optional<CustomerIndex> Configs::take_due_change(uint32_t site) {
  const std::lock_guard lock(mutex_);
  Stream& stream = streams_[site];
  const Duration now = desk_.clock.now();
  if (stream.issued > to_seconds(now) * desk_.scenario().load.config_changes_per_s) return std::nullopt;

  const uint32_t count = desk_.plan.customers_per_site();
  const uint32_t first = stream.random.below(count);
  for (uint32_t tried = 0; tried < count; ++tried) {
    const CustomerIndex customer = site * count + (first + tried) % count;
    State& state = states_[customer];
    if (!state.present || state.spoken_for) continue;
    if (state.in_doubt_since && (now < *state.in_doubt_since + kDoubtOutlastsFaultsBy ||
                                 desk_.any_fault_in({now - kDoubtOutlastsFaultsBy, now}))) {
      continue;
    }
    state = {.present = true, .spoken_for = true, .unsure = state.unsure, .version = state.version + 1};
    ++stream.issued;
    return customer;
  }
  return std::nullopt;
}

void Configs::change(CustomerIndex customer) {
  const State state = state_of(customer);
  const ConfigVersion version = state.version;
  desk_.give(cue::ConfigChanged{customer, version, false});
  Request request = document("/v1/apply?diff=true", {&customer, 1}, false);
  request.frequent = true;
  const Answer answer = submit(customer, request, [&] { return !desk_.load_ended; });
  if (answer.ok()) desk_.give(cue::ConfigChanged{customer, version, true});
  if (answer.ok() && !state.unsure) {
    acknowledgements_[desk_.plan.customer(customer).name.site].check_replaced(desk_.clock.now(), customer,
                                                                              answer.body, version - 1);
  }

  const std::lock_guard lock(mutex_);
  states_[customer].spoken_for = false;
  states_[customer].unsure = !answer.ok();
  if (answer.left_in_doubt) states_[customer].in_doubt_since = desk_.clock.now();
}

Customers Configs::next_to_add(uint32_t group, uint32_t count) {
  const std::lock_guard lock(mutex_);
  const uint32_t first = desk_.scenario().groups[group].count + added_[group];
  added_[group] += count;
  Customers customers;
  for (uint32_t site = 0; site < desk_.apis.size(); ++site) {
    for (uint32_t n = 0; n < count; ++n) customers.push_back(desk_.plan.index_of({site, group, first + n}));
  }
  return customers;
}

Customers Configs::next_to_remove(uint32_t group, uint32_t count) {
  Customers customers;
  for (uint32_t site = 0; site < desk_.apis.size(); ++site) {
    const Customers members = select([&](const CustomerPlan& customer, const State& state) {
      return state.present && customer.name.site == site && customer.name.group == group;
    });
    customers.insert(customers.end(), members.end() - std::min<size_t>(count, members.size()), members.end());
  }
  const std::lock_guard lock(mutex_);
  for (const CustomerIndex customer : customers) states_[customer].present = false;
  return customers;
}

Result<> Configs::add(const Customers& customers) {
  desk_.give(cue::Provisioned{customers, true});
  if (Result<> applied = apply(customers, false); !applied) {
    desk_.give(cue::Provisioned{customers, false});
    return applied;
  }
  const std::lock_guard lock(mutex_);
  for (const CustomerIndex customer : customers) states_[customer].present = true;
  return Ok{};
}

Result<> Configs::remove(const Customers& customers) {
  for (const CustomerIndex index : customers) {
    // A change that landed afterwards would bring it back.
    const auto idle = [&] { return !state_of(index).spoken_for; };
    if (!wait_for(idle, kPatience)) return fail("a change to it has not been acknowledged");
    const CustomerPlan& customer = desk_.plan.customer(index);
    desk_.give(cue::Provisioned{{index}, false});
    const Answer answer = desk_.apis[customer.name.site].insist(
        {Request::Method::remove, "/v1/customers/" + customer.local_name}, patience_for(kPatience));
    if (!answer.ok()) return fail("{} was not deleted: {}", customer.local_name, answer.problem);
  }
  return Ok{};
}

Result<Customers> Configs::not_stored(uint32_t site) {
  const Customers settled = select([&](const CustomerPlan& customer, const State& state) {
    return customer.name.site == site && state.present && !state.unsure;
  });
  std::set<std::string> differing;
  for (const auto batch : batches_of(desk_.plan, settled)) {
    const Answer answer =
        desk_.apis[site].insist(document("/v1/apply?dry_run=true", batch, false), patience_for(10s));
    if (!answer.ok()) return fail("{}", answer.problem);
    for (const char* key : {"created", "changed"}) {
      for (const Json& name : list(answer.body, key)) differing.insert(name.get<std::string>());
    }
  }
  return select([&](const CustomerPlan& customer, const State&) {
    return customer.name.site == site && differing.contains(customer.local_name);
  });
}

}  // namespace perch::lab

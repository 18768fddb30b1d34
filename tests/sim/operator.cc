#include "operator.h"

#include "config/borders.h"

namespace perch::sim {

void Operator::insist(std::string path, nlohmann::json body, std::function<void()> acknowledged) {
  ++insisting_;
  client_.change(path, body, [=, this](int status, const nlohmann::json& answer) {
    if (status != 200) status_ = answer;
    timeline_.after(status == 200 ? 0ms : 200ms, [=, this] {
      if (status != 200) insist(path, body, acknowledged);
      if (status == 200 && acknowledged) acknowledged();
      --insisting_;
    });
  });
}

void Operator::send_without_ticket(const std::string& path, const nlohmann::json& body) {
  site_.post_without_ticket(path, body, [this, path](int status, const nlohmann::json& /*answer*/) {
    if (status == 200) wrongly_accepted_ = fmt::format("POST {} was accepted without a ticket; ", path);
  });
}

void Operator::apply_all() {
  nlohmann::json document{{"site", lab::site_config(plan_, outside_.addresses(), 0)}};
  for (const lab::CustomerPlan& customer : plan_.customers()) {
    document["customers"].push_back(
        lab::customer_config(plan_, outside_.addresses(), customer.index, 0, false));
  }
  insist("/v1/apply", std::move(document));
}

void Operator::start(Habits habits) {
  habits_ = habits;
  make_next_change();
}

Machine& Operator::any_node() {
  const Site::Machines& nodes = random_.chance(habits_.gate_moves) ? site_.io_nodes() : site_.hosts();
  return *nodes[random_.below(nodes.size())];
}

void Operator::make_next_change() {
  timeline_.after(from_seconds(2 * to_seconds(habits_.mean_gap) * random_.unit()), [this] {
    if (stopped_) return;
    const double choice = random_.unit();
    choice < 0.5 ? move() : choice < 0.75 ? drain_or_undrain() : change_config();
    make_next_change();
  });
}

void Operator::move() {
  const size_t index = random_.below(configs_.size() + plan_.borders());
  const std::string customer = index < configs_.size() ? plan_.customer(index).local_name
                                                       : config::Borders::name_at(index - configs_.size());
  const std::string& to = any_node().name();
  narrate(timeline_, fmt::format("move {} to {}", customer, to));
  client_.change(fmt::format("/v1/customers/{}/move", customer), {{"to", to}});
}

void Operator::drain_or_undrain() {
  const std::string node = drained_.empty() ? any_node().name() : *drained_.begin();
  const bool drain = drained_.erase(node) == 0 && drained_.insert(node).second;
  narrate(timeline_, fmt::format("{} {}", drain ? "drain" : "undrain", node));
  client_.change(drain ? "/v1/drain" : "/v1/undrain", {{"nodes", {node}}});
  if (drain) send_without_ticket("/v1/undrain", {{"nodes", {node}}});
}

void Operator::change_config() {
  const auto customer = static_cast<lab::CustomerIndex>(random_.below(configs_.size()));
  if (std::exchange(configs_[customer].in_flight, true)) return;
  const lab::ConfigVersion version = ++configs_[customer].version;
  narrate(timeline_, fmt::format("config {} of {}", version, plan_.customer(customer).local_name));
  outside_.shard().config_of(customer).requested(version);
  insist("/v1/apply",
         {{"customers", {lab::customer_config(plan_, outside_.addresses(), customer, version, false)}}},
         [=, this] {
           configs_[customer].in_flight = false;
           outside_.shard().config_of(customer).acknowledged(timeline_.now(), version);
           const auto older = lab::customer_config(plan_, outside_.addresses(), customer, version - 1, false);
           send_without_ticket("/v1/apply", {{"customers", {older}}});
         });
}

void Operator::stop() {
  stopped_ = true;
  ++insisting_;
  undrain_all();
}

// A drain that is still running could take a later ticket than this.
void Operator::undrain_all() {
  if (!client_.is_idle()) return timeline_.after(10ms, [this] { undrain_all(); });
  nlohmann::json nodes;
  for (const Site::Machines* role : {&site_.io_nodes(), &site_.hosts()}) {
    for (const Machine* machine : *role) nodes.push_back(machine->name());
  }
  insist("/v1/undrain", {{"nodes", nodes}}, [this] {
    status_ = {};
    --insisting_;
  });
}

bool Operator::has_nothing_under_way() const {
  return insisting_ == 0 && wrongly_accepted_.empty() && status_.contains("moving") &&
         status_.at("moving") == 0 && status_.at("customers").at("protected") == configs_.size() &&
         status_.at("customers").at("in_effect") == configs_.size();
}

bool Operator::is_content_but_for_flapping() const {
  const auto is_flapping = [](const nlohmann::json& problem) {
    return problem.at("kind") == "backbone_flapping" || problem.at("kind") == "router_flapping";
  };
  return has_nothing_under_way() && status_.at("verdict") == "degraded" &&
         std::ranges::all_of(status_.at("problems"), is_flapping);
}

bool Operator::is_content() {
  if (insisting_ > 0 || !wrongly_accepted_.empty()) return false;
  const bool content = has_nothing_under_way() && status_.at("verdict") == "healthy";
  if (!std::exchange(asking_, true)) {
    site_.call("GET", "/v1/status", {}, [this](int /*status*/, const nlohmann::json& answer) {
      status_ = answer;
      asking_ = false;
    });
  }
  return content;
}

}  // namespace perch::sim

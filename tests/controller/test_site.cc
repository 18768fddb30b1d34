#include "test_site.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "../sim/cheap_credentials.h"
#include "controller/store/records.h"
#include "ownership/solo.h"
#include "security/token.h"

namespace perch::controller::test {

Json site_config() {
  return Json::parse(R"({"name": "ams", "number": 3, "asn": 64500, "reflectors": ["100.64.0.1", "100.64.0.2"],
    "core": {"vni": 100, "switches": ["192.0.2.10"], "subnet": "100.64.0.0/16",
             "sandbox_addresses": "100.64.128.0/17"}})");
}

Json customer_config(const std::string& name, uint32_t vni, const Json& more) {
  Json config = Json::parse(R"({
    "circuits": [{"name": "office", "switches": ["192.0.2.20"], "addresses": ["10.0.0.1/30"]}],
    "neighbours": [{"address": "10.0.0.2", "asn": 65001}]})");
  config["name"] = name;
  config["circuits"][0]["vni"] = vni;
  config.update(more);
  return config;
}

TestSite::TestSite(Shape shape)
    : underlay(timeline, shape.seed),
      etcd([this](Duration delay, support::Task task) { timeline.after(delay, std::move(task)); },
           shape.seed),
      stage{timeline, underlay},
      shape_(std::move(shape)),
      random_{shape_.seed} {
  spdlog::set_level(std::getenv("PERCH_LOG") ? spdlog::level::info : spdlog::level::off);
  stage.on_assign = [this](const proto::Assign& order) {
    if (!etcd.find(keys::customer(CustomerId{order.customer()}))) return;  // deleted meanwhile
    const std::string* stored = etcd.find(keys::term(CustomerId{order.customer()}));
    ASSERT_TRUE(stored);
    const Members committed = decode<TermRecord>(*stored)->term->members;
    const Members told = ownership::from_proto(order.term()).members;
    EXPECT_TRUE(told.epoch < committed.epoch || told == committed)
        << "a node heard of a term that is not committed";
  };
  for (int i = 0; i < shape_.controllers; ++i) {
    add_machine("controller", i, [this](sim::Machine& machine) { return boot_controller(machine); });
    const sim::Machine& added = machine(fmt::format("controller-{}", i));
    peers_.push_back({added.name(), added.address()});
  }
  for (int i = 0; i < shape_.io_nodes; ++i) {
    add_machine("io", i, [this, i](sim::Machine& machine) { return boot_node(machine, proto::ROLE_IO, i); });
  }
  for (int i = 0; i < shape_.hosts; ++i) {
    add_machine("host", i,
                [this, i](sim::Machine& machine) { return boot_node(machine, proto::ROLE_HOST, i); });
  }
  for (const auto& [name, machine] : machines_) machine->start();
  run_for(1s);
  EXPECT_EQ(call("POST", "/v1/apply", {{"site", site_config()}}).status, 200);
}

TestSite::~TestSite() {
  for (const auto& [name, machine] : machines_) machine->power_off();
}

void TestSite::add_machine(const std::string& role, int index, sim::Machine::Boot boot) {
  const std::string name = fmt::format("{}-{}", role, index);
  const Ipv4Address address{0x0a000001 + static_cast<uint32_t>(machines_.size())};
  const Duration offset(random_.below(Duration(100h).count()));
  machines_[name] =
      std::make_unique<sim::Machine>(name, address, timeline, underlay, offset, 0, std::move(boot));
}

void TestSite::start_namesake(const std::string& host) {
  const auto boot = [this](sim::Machine& machine) { return boot_node(machine, proto::ROLE_HOST, 0); };
  machines_["namesake"] =
      std::make_unique<sim::Machine>(host, Ipv4Address{0x0a00ffff}, timeline, underlay, 0s, 0, boot);
  machine("namesake").start();
}

std::unique_ptr<runtime::Node> TestSite::boot_controller(sim::Machine& machine) {
  auto& store = stores_[machine.name()];
  store = std::make_unique<support::MemoryStore>(
      etcd, [&machine](support::Task task) { machine.post(std::move(task)); },
      [this, &machine] { return has_quorum(machine); });
  Options options{.name = machine.name(),
                  .self = {machine.address(), sim::kFabricPort},
                  .incarnation = Incarnation{random_.next()},
                  .seed = random_.next(),
                  .controllers = peers_};
  options.introducer = std::make_shared<sim::CheapCredentials>(
      security::Identity{machine.name(), security::NodeRole::controller, machine.address()}, 0);
  options.resync_s = shape_.resync_s;
  options.wall_clock = [this] { return (timeline.now() + wall_clock_error).time_since_epoch() / 1s; };
  options.wall_clock_ms = [this] { return (timeline.now() + wall_clock_error).time_since_epoch() / 1ms; };
  options.is_clock_synchronised = [this] { return has_ntp; };
  if (!shape_.admin_token.empty())
    options.admin_token_hash = security::hash_token(token = shape_.admin_token);
  if (has_power_hook) {
    options.power_status = [this, &machine](const std::string& node, const std::function<void(bool)>& done) {
      machine.post([done, off = stage.unpowered.contains(node)] { done(off); });
    };
  }
  auto controller = std::make_unique<Controller>(std::move(options), machine, *store);
  controllers_[machine.name()] = controller.get();
  return controller;
}

std::unique_ptr<runtime::Node> TestSite::boot_node(sim::Machine& machine, proto::Role role, int index) {
  proto::Hello hello;
  to_proto(Process{machine.name(), Incarnation{random_.next()}, {machine.address(), sim::kFabricPort}},
           *hello.mutable_process());
  hello.set_role(role);
  hello.set_has_border_changes(!stage.of_0_2_0.contains(machine.name()));
  hello.set_rack(shape_.racks == 0 ? machine.name() : fmt::format("rack-{}", index % shape_.racks));
  const int per_machine = role == proto::ROLE_IO ? shape_.io_nodes_per_machine : shape_.hosts_per_machine;
  if (per_machine != 0) hello.set_machine(1 + index / per_machine);
  hello.set_memory_bytes(shape_.host_memory_mb << 20);
  for (const auto& [prefix, capacity] : shape_.capacity_pps) {
    if (machine.name().starts_with(prefix)) hello.set_capacity_pps(capacity);
  }
  const bool is_newer = std::ranges::count(shape_.newer_format, machine.name()) != 0;
  hello.set_oldest_format(raw(is_newer ? after(kFormats.newest) : kFormats.oldest));
  hello.set_newest_format(raw(is_newer ? after(kFormats.newest) : kFormats.newest));
  if (stage.of_0_2_1.contains(machine.name())) {
    hello.set_newest_format(raw(kTenantFormat));
    hello.set_build("0.2.0+af2ea8cd");
  }
  if (stage.of_0_3_0.contains(machine.name())) {
    hello.set_newest_format(raw(kPairsFormat));
    hello.set_build("0.3.0+2e35e728");
  }
  std::vector<Endpoint> endpoints;
  for (const Peer& peer : peers_) endpoints.push_back({peer.address, sim::kFabricPort});
  return std::make_unique<ScriptedNode>(std::move(hello), endpoints, machine, stage);
}

bool TestSite::connected(Ipv4Address a, Ipv4Address b) const {
  return !underlay.is_cut(a, b) && !underlay.is_cut(b, a);
}

bool TestSite::has_quorum(const sim::Machine& controller) const {
  return 2 * std::ranges::count_if(peers_,
                                   [&](const Peer& peer) {
                                     const sim::Machine& other = *machines_.at(peer.name);
                                     return other.is_up() && !(pauses_etcd && other.is_paused()) &&
                                            connected(controller.address(), peer.address);
                                   }) >
         shape_.controllers;
}

std::optional<Response> TestSite::ask(sim::Machine& controller, const Request& request) {
  const auto response = std::make_shared<std::optional<Response>>();
  controller.post([this, &controller, request, response] {
    controllers_.at(controller.name())->handle(request, [response](Response given) {
      EXPECT_FALSE(*response) << "answered twice";
      *response = std::move(given);
    });
  });
  const uint32_t life = controller.life();
  timeline.run_until(
      5s, [&] { return *response || !controller.is_up() || controller.is_paused(); }, 1ms);
  return controller.life() == life ? *response : std::nullopt;
}

Answer TestSite::call_at(const std::string& controller, const std::string& method, const std::string& target,
                         const Json& body) {
  return call_with_text(controller, method, target, body.is_null() ? "" : body.dump(1));
}

Answer TestSite::call_with_text(const std::string& controller, const std::string& method,
                                const std::string& target, const std::string& body) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(target, '?');
  Request request{.method = method, .path = parts.first, .body = body, .token = token};
  for (const auto argument : absl::StrSplit(parts.second, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> pair = absl::StrSplit(argument, '=');
    request.query.insert(pair);
  }
  if (takes_tickets && method != "GET" && !request.query.contains("ticket")) {
    Answer ticket = call_at(controller, "GET", "/v1/ticket");
    if (ticket.status == 200) request.query["ticket"] = ticket.body["ticket"];
    // A token that may have no ticket goes on, so that the change itself is judged.
    if (ticket.status != 200 && ticket.status != 401 && ticket.status != 403) return ticket;
  }
  auto response = ask(machine(controller), request);
  if (response && response->forward_to) {
    const Peer& leader = *std::ranges::find(peers_, *response->forward_to, &Peer::address);
    request.forwarded = true;
    const bool reachable =
        connected(machine(controller).address(), leader.address) && !machine(leader.name).is_paused();
    response = reachable ? ask(machine(leader.name), request) : std::nullopt;
  }
  if (!response) return {};
  return {response->status, Json::parse(response->render ? response->render() : response->body)};
}

// As the CLI does: every controller in turn, until one gives a definite answer.
Answer TestSite::call(const std::string& method, const std::string& target, const Json& body) {
  Answer answer;
  for (const Time end = timeline.now() + 10s; timeline.now() < end; run_for(50ms)) {
    for (const Peer& peer : peers_) {
      if (machine(peer.name).is_paused() || !has_quorum(machine(peer.name))) continue;
      answer = call_at(peer.name, method, target, body);
      if (answer.status != 0 && answer.status < 500 && answer.body.value("verdict", "") != "no_leader")
        return answer;
    }
  }
  return answer;
}

int64_t TestSite::metric(const std::string& controller, const std::string& name) {
  const std::string text = machine(controller).metrics();
  const size_t at = text.find("\nperch_" + name);
  return at == std::string::npos ? 0 : std::stoll(text.substr(text.find(' ', at)));
}

std::string TestSite::ticket() { return get("/v1/ticket")["ticket"]; }

Answer TestSite::move(const std::string& name, const std::string& to) {
  return call("POST", "/v1/customers/" + name + "/move", to.empty() ? Json() : Json{{"to", to}});
}

void TestSite::provision(const std::string& group, int count, const Json& more) {
  std::vector<Json> configs;
  for (int i = 0; i < count; ++i)
    configs.push_back(customer_config(fmt::format("{}-{}", group, i), next_vni_++, more));
  ASSERT_EQ(apply(configs).status, 200);
  ASSERT_TRUE(settles(30s)) << get("/v1/status").dump(1);
}

bool TestSite::settles(Duration limit) {
  return within(limit, [this] {
    const Json status = get("/v1/status");
    if (!status.contains("customers")) return false;
    const Json& counts = status["customers"];
    const auto has_shadow = [](const Json& customer) { return customer["protected_as_site_allows"] == true; };
    const bool is_protected = status.value("lacks", "").starts_with("standby gates")
                                  ? std::ranges::all_of(customers(), has_shadow)
                                  : counts["protected"] == counts["desired"];
    return is_protected && counts["in_effect"] == counts["desired"] && status["moving"] == 0 &&
           with_second_copy() ==
               counts["desired"].get<int>() + status.value("/borders/desired"_json_pointer, 0);
  });
}

bool TestSite::drain_becomes(const std::string& state, const Names& nodes, Duration limit) {
  return within(limit, [&] {
    return std::ranges::all_of(
        nodes, [&](const std::string& name) { return node(name)["drain"]["state"] == state; });
  });
}

runtime::Node& TestSite::process(const std::string& name) {
  if (controllers_.contains(name)) return *controllers_.at(name);
  return *stage.nodes.at(scripted(name)->self().incarnation);
}

void TestSite::power_off(const std::string& name) {
  stage.unpowered.insert(name);
  machine(name).power_off();
}

void TestSite::start(const std::string& name) {
  stage.unpowered.erase(name);
  machine(name).start();
}

void TestSite::isolate(const Names& side) {
  Names others = names();
  std::erase_if(others, [&](const std::string& name) { return std::ranges::count(side, name) != 0; });
  cut(side, others);
}

void TestSite::cut(const Names& one, const Names& other) {
  for (const std::string& a : one) {
    for (const std::string& b : other) {
      for (const auto& [from, to] : {std::pair(a, b), std::pair(b, a)}) {
        cuts_.emplace_back(machine(from).address(), machine(to).address());
        underlay.cut(cuts_.back().first, cuts_.back().second);
      }
    }
  }
}

void TestSite::set_etcd_back_to(const Listing& snapshot) {
  for (const std::string& name : names("controller")) power_off(name);
  run_for(1s);
  Transaction erasure;
  for (const Entry& entry : etcd.list("").entries) erasure.deletes.push_back(entry.key);
  etcd.apply(erasure);
  for (const Entry& entry : snapshot.entries) etcd.apply({.puts = {{entry.key, entry.value}}});
  if (!snapshot.entries.empty()) etcd.apply({.puts = {{keys::kHistoryLost, ""}}});
  for (const std::string& name : names("controller")) start(name);
  run_for(5s);
}

void TestSite::replace_leader() {
  const std::string before = leader();
  power_off(before);
  run_for(2s);
  start(before);
  EXPECT_NE(leader(), before);
}

void TestSite::heal() {
  for (const auto& [from, to] : std::exchange(cuts_, {})) underlay.mend(from, to);
}

Names TestSite::names(std::string_view prefix) const {
  Names found;
  for (const auto& [name, machine] : machines_) {
    if (name.starts_with(prefix)) found.push_back(name);
  }
  return found;
}

const ScriptedNode* TestSite::scripted(const std::string& name) const {
  for (const auto& [incarnation, node] : stage.nodes) {
    if (node->self().node == name) return node;
  }
  return nullptr;
}

bool TestSite::is_live(const Process& process, const Process& seen_from) const {
  return stage.nodes.contains(process.incarnation) &&
         !machines_.at(std::string(ownership::host_of(process.node)))->is_paused() &&
         connected(process.endpoint.address, seen_from.endpoint.address);
}

int TestSite::served() const {
  return static_cast<int>(std::ranges::count_if(stage.running, [this](const auto& entry) {
    const Stage::Running& running = entry.second;
    return is_live(running.owner(), running.members.gate) && is_live(running.members.gate, running.owner());
  }));
}

int TestSite::with_second_copy() const {
  return static_cast<int>(std::ranges::count_if(stage.running, [this](const auto& entry) {
    const Members& members = entry.second.members;
    if (entry.second.epoch != members.epoch || !members.shadow || !is_live(*members.shadow, members.gate) ||
        !is_live(members.owner, members.gate) || !is_live(members.gate, members.owner)) {
      return false;
    }
    const auto& held = stage.nodes.at(members.shadow->incarnation)->held();
    return held.contains(entry.first) && held.at(entry.first).has_copy;
  }));
}

}  // namespace perch::controller::test

#pragma once

// Real controllers over an etcd in memory, with scripted hosts and gates, in virtual time.

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "controller/controller.h"
#include "scripted_node.h"
#include "support/memory_etcd.h"

namespace perch::controller::test {

using Json = nlohmann::json;
using Names = std::vector<std::string>;

struct Shape {
  uint64_t seed = 1;
  int controllers = 3;
  int io_nodes = 2;
  int hosts = 4;
  int racks = 0;                 // node N is in rack N mod racks; with none, each is in its own
  int hosts_per_machine = 0;     // with none, they do not say where they are
  int io_nodes_per_machine = 0;  // likewise; they are on the hosts' machines
  uint64_t host_memory_mb = 4096;
  Names newer_format;
  std::string admin_token;                       // without one, the API asks for none
  std::map<std::string, uint64_t> capacity_pps;  // by the beginning of the nodes' names
  uint32_t resync_s = Options{}.resync_s;
};

struct Answer {
  int status = 0;  // zero if no answer came
  Json body;

  [[nodiscard]] std::string message() const { return body["error"]["message"]; }
};

Json site_config();

// Named `name`, with one circuit and a router on it.
Json customer_config(const std::string& name, uint32_t vni, const Json& more = Json::object());

class TestSite {
 public:
  explicit TestSite(Shape shape = {});
  ~TestSite();

  // ---- The operator

  Answer call(const std::string& method, const std::string& target, const Json& body = nullptr);
  Answer call_at(const std::string& controller, const std::string& method, const std::string& target,
                 const Json& body = nullptr);
  Answer call_with_text(const std::string& controller, const std::string& method, const std::string& target,
                        const std::string& body);
  Json get(const std::string& target) { return call("GET", target).body; }
  std::string ticket();
  Answer apply(const std::vector<Json>& customers) {
    return call("POST", "/v1/apply", {{"customers", customers}});
  }
  Answer post(const std::string& verb, const Names& nodes) {
    return call("POST", "/v1/" + verb, {{"nodes", nodes}});
  }
  Answer move(const std::string& name, const std::string& to);
  Json customer(const std::string& name) { return get("/v1/customers/" + name + "?config=false"); }
  Json customers() { return get("/v1/customers")["customers"]; }
  Json node(const std::string& name) { return get("/v1/nodes/" + name); }
  std::string leader() { return get("/v1/status").value("leader", Json("")).get<std::string>(); }
  int64_t metric(const std::string& controller, const std::string& name);  // zero if it has none

  // Adds GROUP-0, GROUP-1, ... and waits until all is well.
  void provision(const std::string& group, int count, const Json& more = Json::object());

  // ---- Time

  void run_for(Duration span) { timeline.run_for(span); }
  [[nodiscard]] bool within(Duration limit, const std::function<bool()>& done) {
    return timeline.run_until(limit, done, 20ms);
  }

  // Every customer is served and protected, with its config in effect, and nothing moves.
  [[nodiscard]] bool settles(Duration limit = 10s);
  [[nodiscard]] bool drain_becomes(const std::string& state, const Names& nodes, Duration limit = 10s);

  // ---- Faults

  sim::Machine& machine(const std::string& name) { return *machines_.at(name); }
  runtime::Node& process(const std::string& name);
  void power_off(const std::string& name);
  void start(const std::string& name);
  void isolate(const Names& side);  // from all the others
  void cut(const Names& one, const Names& other);
  void heal();
  void replace_leader();
  void start_namesake(const std::string& host);  // at another address, as the machine "namesake"

  // Restarts the controllers on what `etcd.list("")` gave, as docs/perchd.md says; or on empty disks.
  void set_etcd_back_to(const Listing& snapshot);

  // In each controller's file, and so from its next start.
  void name_admin_token(const std::string& named) { shape_.admin_token = named; }

  [[nodiscard]] Names names(std::string_view prefix = "") const;

  // ---- The truth

  [[nodiscard]] const ScriptedNode* scripted(const std::string& name) const;
  [[nodiscard]] int served() const;            // by an owner and a gate that can reach each other
  [[nodiscard]] int with_second_copy() const;  // and with a shadow that holds a copy

  sim::Timeline timeline;
  sim::Underlay underlay;
  support::MemoryEtcd etcd;
  Stage stage;
  std::string token;            // that the operator shows
  bool takes_tickets = true;    // for each try of a change whose target has none
  bool has_power_hook = false;  // for controllers that start from now on
  Duration wall_clock_error{};  // of every controller
  bool has_ntp = true;
  bool pauses_etcd = true;  // with its controller

 private:
  void add_machine(const std::string& role, int index, sim::Machine::Boot boot);
  std::unique_ptr<runtime::Node> boot_controller(sim::Machine& machine);
  std::unique_ptr<runtime::Node> boot_node(sim::Machine& machine, proto::Role role, int index);
  [[nodiscard]] bool has_quorum(const sim::Machine& controller) const;
  [[nodiscard]] bool connected(Ipv4Address a, Ipv4Address b) const;
  [[nodiscard]] bool is_live(const Process& process, const Process& seen_from) const;
  std::optional<Response> ask(sim::Machine& controller, const Request& request);

  Shape shape_;
  Random random_;
  uint32_t next_vni_ = 10'000;
  std::vector<Peer> peers_;
  std::vector<std::pair<Ipv4Address, Ipv4Address>> cuts_;
  std::map<std::string, std::unique_ptr<support::MemoryStore>> stores_;
  std::map<std::string, Controller*> controllers_;
  std::map<std::string, std::unique_ptr<sim::Machine>> machines_;
};

}  // namespace perch::controller::test

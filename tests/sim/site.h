#pragma once

// A whole site in one process: the real controllers, I/O nodes and hosts, on simulated machines.

#include <nlohmann/json.hpp>

#include "base/format.h"
#include "controller/controller.h"
#include "machine.h"
#include "node/settings.h"
#include "support/memory_etcd.h"

namespace perch::sim {

struct Shape {
  int controllers = 3;
  int io_nodes = 2;
  int hosts = 3;
  double drift = 0;  // each clock's is drawn from within this much either way
  uint64_t copy_bytes_per_s = 1'000'000;
  std::map<std::string, Formats> formats;    // of the nodes that do not speak all
  std::map<std::string, std::string> racks;  // of the nodes that have none of their own
  uint64_t memory_bytes = node::Settings{}.memory_bytes;
  Ipv4Address first_address{0x7f010001};  // of the controllers; the next two /24s have I/O nodes and hosts
  std::function<Core&()> next_core;       // asked once for each node; without it, nodes take no time
  size_t table_bytes = SIZE_MAX;     // that each I/O node has for forwarding tables in its kernel, at most
  size_t overflow_bytes = SIZE_MAX;  // and in user space
  std::map<std::string, std::string> builds;       // of the nodes whose builds have names
  std::map<std::string, bool> runs_other_release;  // see other_release.h
};

class Site {
 public:
  Site(Timeline& timeline, Underlay& underlay, Shape shape, uint64_t seed);

  using Machines = std::vector<Machine*>;
  [[nodiscard]] const Machines& controllers() const { return controllers_; }
  [[nodiscard]] const Machines& io_nodes() const { return io_nodes_; }
  [[nodiscard]] const Machines& hosts() const { return hosts_; }
  [[nodiscard]] const Machines& all() const { return all_; }
  [[nodiscard]] Machine* at(Ipv4Address address) const;
  support::MemoryEtcd& etcd() { return etcd_; }

  // From the node's next start on.
  void set_formats(const std::string& node, Formats formats) { shape_.formats[node] = formats; }
  void install(const std::string& node, bool is_other_release) {
    shape_.builds[node] = is_other_release ? "0.3.1+0" : "";
    shape_.runs_other_release[node] = is_other_release;
  }
  void set_build(const std::string& node, std::string build) { shape_.builds[node] = std::move(build); }

  // What a host finds when it looks at its own memory. It is zero until then.
  void set_resident_bytes(const std::string& host, uint64_t bytes) { resident_bytes_[host] = bytes; }

  // As an operator would: asks any controller, and gives up after a while with status 504. A change whose
  // path has no ticket first takes one at that controller.
  using Answer = std::function<void(int status, const nlohmann::json& body)>;
  void call(std::string method, const std::string& path, const nlohmann::json& body, Answer answer = {});

  // At that controller, with no ticket of its own and no time limit.
  void call_at(Machine& controller, std::string method, const std::string& path, std::string body,
               Answer answer);

  // As a careless script would, at each controller in turn.
  void post_without_ticket(std::string path, const nlohmann::json& body, Answer answer);

 private:
  Machine& add(std::string name, Ipv4Address address, const Profile& profile, Machine::Boot boot);
  std::unique_ptr<runtime::Node> boot_controller(Machine& machine);
  [[nodiscard]] bool has_quorum(const Machine& controller) const;
  std::shared_ptr<Answer> await(Answer answer);
  void ask(Machine& controller, controller::Request request, const std::shared_ptr<Answer>& answer);

  Timeline& timeline_;
  Underlay& underlay_;
  Shape shape_;
  Random random_;
  support::MemoryEtcd etcd_;
  std::vector<std::unique_ptr<Machine>> machines_;
  Machines controllers_;
  Machines io_nodes_;
  Machines hosts_;
  Machines all_;
  size_t posted_without_ticket_ = 0;
  std::map<Ipv4Address, controller::Controller*> running_;
  std::map<std::string, uint64_t> resident_bytes_;
};

}  // namespace perch::sim

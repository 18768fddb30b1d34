#pragma once

// Hosts and gates with no sandboxes and no fabric. They speak the control protocol for real, and act out the
// rest of docs/ownership.md by looking at the true state of the site, so a test can say exactly how long a
// copy takes or that a handover hangs.

#include "../sim/machine.h"
#include "config/site.h"
#include "io/label_log.h"
#include "node/controller_link.h"
#include "node/departure.h"
#include "node/report_filter.h"

namespace perch::controller::test {

using ownership::Members;
using ownership::Process;
using ownership::Term;

class ScriptedNode;

// The truth, which the controllers do not see.
struct Stage {
  struct Running {
    Members members;
    Epoch epoch{};
    std::optional<Duration> outage;  // as its gate was told
    bool recovering = false;
    [[nodiscard]] const Process& owner() const { return *members.host_at(epoch); }
  };

  sim::Timeline& timeline;
  sim::Underlay& underlay;
  std::function<void(const proto::Assign&)> on_assign;
  std::function<void(const proto::Lead&)> on_hosts_lead;

  std::map<Incarnation, ScriptedNode*> nodes;
  std::map<CustomerId, Running> running;
  std::set<std::string> hung_targets;    // hosts that never take over
  std::set<std::string> deaf_to_leader;  // nodes that go on reporting
  std::set<std::string> stuck_copies;    // hosts whose copies never finish
  std::set<std::string> slow_copies;     // hosts whose copies come at 10 kB/s
  std::set<std::string>
      other_release;  // hosts whose copies of other hosts' customers diverge, and the reverse
  std::set<std::string> slow_followers;  // hosts that say they are in step, and leave their owners alone
  std::map<std::string, proto::ReplicaReport::Sessions> session_states;  // by customer
  std::map<std::string, uint64_t> routes;  // by customer, in place of those that it expects
  std::set<std::string> of_0_2_1;
  std::set<std::string> of_0_3_0;
  std::set<std::string> deaf_to_assigns;
  bool gates_recall_terms = false;  // that etcd has lost, as real ones do
  std::set<std::string> unpowered;
  std::set<std::string> overloaded;
  std::set<std::string> behind;  // with their packets, but not for long enough to count as that
  std::map<std::string, uint64_t> measured_capacity_pps;
  std::set<std::string> measured_under_load;
  std::set<std::string> short_of_cpu;
  std::map<std::string, int64_t> cpu_percent;     // by node, for as long as time has run
  std::map<std::string, Time> strangers;          // nodes that the others have tried to meet since then
  std::set<std::string> claim_promotions;         // falsely
  std::map<std::string, uint32_t> packets_per_s;  // by customer
  std::map<std::string, uint32_t> cpu_us_per_s;   // by customer
  std::map<std::string, uint64_t> extra_bytes;    // by customer; they take no time to copy
  std::map<std::string, uint32_t> sessions_down;  // by customer
  std::map<std::string, int> solos_stopped;       // by host
  std::set<std::string> of_0_2_0;                 // hosts that have that release, from their next start
  bool holds_answers = false;
  std::vector<uint64_t> cancelled_queries;
  size_t answer_padding = 0;
  std::function<std::string(const proto::Query&)> answer_to;  // in place of an echo
  Duration recovery_takes = 2s;
  std::set<std::string> with_budget_to_spare;
  int copies = 0;
  int report_requests = 0;
  int entries_reported = 0;  // whole ones
  uint64_t table_capacity_bytes = 0;
  int cold_starts = 0;  // of customers that had been served before
};

class ScriptedNode final : public runtime::Node {
 public:
  static constexpr uint64_t kBytesPerRoute = 50;
  static constexpr double kCopyBytesPerS = 40e6;

  struct Holding {
    config::Router config;
    Term term;
    std::optional<Duration> outage;
    bool has_copy = false;
    bool keeps_pledge = false;
    std::optional<Epoch> follows;
    Time follows_since{};
    uint32_t divergences = 0;
    uint64_t bytes_copied = 0;
    std::optional<double> bytes_to_copy;
    Time recovering_until{};
    std::string reported;
  };

  ScriptedNode(proto::Hello hello, const std::vector<Endpoint>& controllers, sim::Machine& machine,
               Stage& stage);
  ~ScriptedNode() override { stage_.nodes.erase(self_.incarnation); }

  void on_message(runtime::StreamId stream, Bytes message) override;
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason) override;
  Time poll() override;
  void leave() override { departure_.emplace(machine_.now()); }
  [[nodiscard]] bool has_left() const override { return departure_ && departure_->is_over(); }

  void diverge(CustomerId id) { diverged_.push_back(id); }

  [[nodiscard]] const Process& self() const { return self_; }
  [[nodiscard]] const std::map<CustomerId, Holding>& held() const { return held_; }
  [[nodiscard]] uint32_t recovery_share() const { return recovery_share_; }

 private:
  void assign(const proto::Assign& order);
  void release(const proto::Release& order);
  void step();
  void act_as_host(CustomerId id, Holding& holding, double copy_bytes);
  void act_as_gate(CustomerId id, const Holding& holding);
  [[nodiscard]] bool may_start(CustomerId id, const Term& term) const;
  [[nodiscard]] bool may_fail_over(const Members& members) const;
  void report(bool complete);
  [[nodiscard]] proto::ReplicaReport replica_report(CustomerId id, const Holding& holding) const;
  [[nodiscard]] proto::GateReport gate_report(CustomerId id, const Holding& holding) const;

  [[nodiscard]] const ScriptedNode* reach(const Process& other) const;
  [[nodiscard]] const Holding* holding_at(const Process& other, CustomerId id) const;
  [[nodiscard]] const Process* partner_for(CustomerId id) const;
  [[nodiscard]] bool is_shadow_in_step(CustomerId id) const;
  [[nodiscard]] bool knows_gone(const Process& other) const;
  [[nodiscard]] Duration silence_of(const Process& other) const;

  Process self_;
  bool is_gate_;
  sim::Machine& machine_;
  Stage& stage_;
  node::ControllerLink link_;
  node::ReportFilter filter_;
  std::optional<node::Departure> departure_;
  std::map<CustomerId, Holding> held_;
  std::set<CustomerId> dropped_;
  io::LabelLog labels_;
  std::vector<CustomerId> diverged_;
  std::vector<proto::FromNode> held_answers_;
  std::map<Incarnation, Process> watched_;
  std::vector<Process> trials_;
  int answering_ = 0;  // peers, in its latest report
  std::map<Incarnation, Time> heard_at_;
  std::set<Incarnation> fenced_;
  uint32_t recovery_share_ = 0;
  int solos_ = 0;  // that it has been told to run
  Time step_at_{};
  Time report_at_{};
  Time figures_at_{};
};

}  // namespace perch::controller::test

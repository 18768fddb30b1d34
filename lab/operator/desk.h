#pragma once

#include <set>

#include "lab/fleet/keys.h"
#include "lab/operator/cue.h"
#include "lab/operator/observer.h"

namespace perch::lab {

// The operator's desk: its tools, and the books that the threads of all its steps share.
class Desk {
 public:
  Desk(const Plan& plan, const Layout& layout, const Contexts& sites, const Transport& transport,
       Stage& stage);

  const Plan& plan;
  const Layout& layout;
  Stage& stage;
  Clock clock;
  const Contexts sites;  // with the admin's tokens
  std::deque<Api> apis;  // by site
  Observer observer;
  std::atomic<bool> load_ended = false;

  [[nodiscard]] const Scenario& scenario() const { return plan.scenario(); }
  void give(const Cue& cue);

  // Starts a window of the record, and has the parts do their share of the step. Returns the window's number.
  uint32_t begin_step(uint32_t step, const std::vector<Nodes>& sides);

  // Calls nest.
  void probe(const Customers& customers, bool on);

  size_t open_fault(Fault fault, std::optional<Duration> lasts);
  void close_fault(size_t number);
  [[nodiscard]] bool any_fault_in(Span span) const;
  [[nodiscard]] std::optional<Duration> last_fault_began() const;
  [[nodiscard]] bool awaits_end_of_fault() const;
  [[nodiscard]] bool is_down(NodeName node) const;  // killed or paused

  // Whether two hosts are in service.
  [[nodiscard]] bool can_protect(uint32_t site) const;
  // Not served, or not protected though they could be. Borders are among them.
  [[nodiscard]] Customers unwell() const;

  void set_drained(const Nodes& nodes, bool drained);
  [[nodiscard]] bool is_drained(NodeName node) const;

  void write_to(History& history) const;

 private:
  [[nodiscard]] bool has_two(uint32_t site, Role role, uint32_t count) const;

  std::mutex window_mutex_;  // held while the cue goes out, so that all parts number the windows alike
  std::mutex probe_mutex_;
  std::vector<uint32_t> probes_;

  mutable std::mutex mutex_;
  std::vector<Duration> windows_;
  std::vector<std::vector<MoveTotals>> totals_;
  std::vector<Fault> faults_;
  Duration last_fault_ends_{};
  std::set<NodeName> drained_;
};

// Keeps customers probed for as long as it lives.
class Probing {
 public:
  explicit Probing(Desk& desk) : desk_(desk) {}
  Probing(const Probing&) = delete;
  ~Probing() { set({}); }

  void add(const Customers& customers);
  void set(const Customers& customers);

 private:
  [[nodiscard]] bool has_two(uint32_t site, Role role, uint32_t count) const;

  Desk& desk_;
  std::set<CustomerIndex> customers_;
};

}  // namespace perch::lab

#pragma once

// A site with its peers, an operator, and the checks that hold in every run, for ordeals whose faults never
// end.

#include "fence_check.h"
#include "operator.h"
#include "restart_watch.h"
#include "saboteur.h"
#include "simulation.h"
#include "verdict.h"

namespace perch::sim {

class Stage {
 public:
  Stage(uint64_t seed, const Shape& shape, lab::Scenario scenario);

  // Until every customer is served and protected. Then the load begins.
  [[nodiscard]] bool start();

  // Null unless some controller has a leader's answer.
  nlohmann::json get(const std::string& path);

  // Repeats the command until it is acknowledged, for half a minute at most.
  [[nodiscard]] bool insist(const std::string& path, const nlohmann::json& body);

  Machine& machine(const std::string& name) { return **std::ranges::find(site.all(), name, &Machine::name); }
  Machine& any(const Site::Machines& machines) { return *machines[random.below(machines.size())]; }
  [[nodiscard]] Duration elapsed() const { return timeline.now() - zero_; }

  void violate(std::string what);

  // Ends the load, and judges what the peers saw unless the run has failed already.
  Outcome finish(Harm harm, const Limits& limits);

  Random random;
  Timeline timeline;
  Underlay underlay;
  Site site;
  lab::Plan plan;
  Outside outside;
  Operator admin;
  Saboteur saboteur;

 private:
  void tap(bool is_gate, const Machine& machine, runtime::Socket socket, bool sent, const Datagram& datagram);
  void narrate_evidence(const lab::Record& record);

  Client client_;
  FenceCheck fence_;
  RestartWatch restarts_;
  Outcome outcome_;
  Time zero_;
};

}  // namespace perch::sim

#pragma once

// Connects to the port of every node that is not up. A refusal suggests that the process has ended even when
// no member is left to say so, and lets the leader act sooner.

#include "controller/site/fleet.h"

namespace perch::controller {

class Probes {
 public:
  Probes(runtime::Network& network, Fleet& fleet) : network_(network), fleet_(fleet) {}
  ~Probes();

  void tick();
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason);

 private:
  struct Probe {
    runtime::StreamId stream{};
    Time until{};
  };

  runtime::Network& network_;
  Fleet& fleet_;
  std::map<Incarnation, Probe> probes_;
};

}  // namespace perch::controller

#pragma once

// Knocks at the port of every node that is not up. A refusal proves the process gone even when no member is
// left to say so, as after a loss of power.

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

#pragma once

#include "lab/operator/configs.h"
#include "lab/steps/query_flood.h"

namespace perch::lab {

// Plays one step on a thread of its own:
//
//   probe the customers that it is about to touch, wait for its time and its phase, choose its nodes, act,
//   and keep probing until those customers are well again.
class StepPlayer {
 public:
  enum class State : uint8_t { waiting_for_time, waiting_for_phase, acting, finished };

  // Steps that are due together begin in the order of the file: this one waits for `before` to fire.
  StepPlayer(Desk& desk, Configs& configs, uint32_t number, const StepPlayer* before);

  void start();
  [[nodiscard]] State state() const { return state_; }

  // Once the load has ended. Ends a fault that had no `for_s`, unless it is a kill.
  StepLog join();

 private:
  void play();
  bool await_turn();
  bool await_phase();
  void touch(const std::vector<Nodes>& sides);
  void touch_likely();
  void touch(const Customers& customers);
  Result<> fire();
  Result<> act();
  Result<> provision(const step::Provision& provision);
  Result<> flood(const step::Flood& flood);
  void last_its_time();
  void hold_until(Duration moment);
  void end_fault();
  void conclude(const Result<>& result);
  void linger();

  Desk& desk_;
  Configs& configs_;
  uint32_t number_;
  const Step& step_;
  const StepPlayer* before_;
  std::atomic<State> state_ = State::waiting_for_time;
  StepLog log_;
  Probing probing_;
  std::unique_ptr<QueryFlood> queries_;
  std::optional<Thread> thread_;
};

}  // namespace perch::lab

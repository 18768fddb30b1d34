#pragma once

// A controller while it leads: its streams to the nodes, and the order in which work is done.

#include "controller/api/leader_state.h"
#include "controller/planning/balance.h"
#include "controller/planning/sweep.h"
#include "controller/site/event_store.h"
#include "controller/site/outages.h"
#include "controller/site/probes.h"
#include "controller/site/recovery_budget.h"
#include "controller/site/roster.h"
#include "controller/site/stall_claims.h"

namespace perch::controller {

class Leader : public LeaderState {
 public:
  Leader(const Options& options, uint64_t generation, runtime::Network& network, Ledger& ledger,
         Callers& callers, const Stored& stored);

  void greet(runtime::StreamId stream, const proto::Hello& hello);
  void on_report(runtime::StreamId stream, const proto::Hello& hello, const proto::Report& report);
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason);
  Time poll();
  void before_transaction() { event_store_.flush(); }

 private:
  Node* admit(runtime::StreamId stream, const proto::Hello& hello);
  bool keeps_its_name(const Node& node, const Process& rival);
  void note_rack(const std::string& controller, const std::string& rack);
  void note_lateness();
  Time work(Time now);
  void tick(Time now);
  void review_format();
  void replan_the_doubted();
  void plan_some();
  void dispatch_some();

  std::map<std::string, Ipv4Address> followers_;
  std::map<std::string, std::string> controllers_racks_;
  Probes probes_;
  EventStore event_store_;
  OutageLog outage_log_;
  StallClaims stall_claims_{cell};
  Balance balance_{cell};
  Sweep sweep_{cell, options.resync_s};
  RecoveryBudget budget_;
  Roster roster_{cell};
  Totals stored_totals_;
  std::map<std::string, Incarnation> cloned_;  // as last logged
  std::map<std::string, std::pair<Incarnation, Time>>
      namesakes_;                     // at other addresses, and their first calls
  std::vector<CustomerId> planning_;  // taken from cell.to_plan, the largest last
  std::set<CustomerId> backed_up_;
  size_t doubted_turn_ = 0;
  uint32_t ticks_ = 0;
  Time ticked_at_;
  Time tick_at_;
  Time lead_at_;
  std::optional<Time> admit_at_;
  Time admitted_at_{};
};

}  // namespace perch::controller

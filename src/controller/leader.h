#pragma once

// A controller while it leads: its parts, its streams to the nodes, and the order in which work is done.

#include "controller/api/audit.h"
#include "controller/api/patch_claim.h"
#include "controller/api/placements.h"
#include "controller/api/queries.h"
#include "controller/api/receipts.h"
#include "controller/api/tokens.h"
#include "controller/catalog/eras.h"
#include "controller/planning/balance.h"
#include "controller/planning/drains.h"
#include "controller/planning/quarantine.h"
#include "controller/planning/refills.h"
#include "controller/site/fences.h"
#include "controller/site/outages.h"
#include "controller/site/path_review.h"
#include "controller/site/probes.h"
#include "controller/site/recovery_budget.h"

namespace perch::controller {

// Whoever has opened a stream with Hello. Every controller keeps these, against the day that it leads.
struct Caller {
  proto::Hello hello;
  Time hello_at{};
};
using Callers = std::map<runtime::StreamId, Caller>;

struct ControllerState {
  Incarnation incarnation{};
  bool voting = false;
  Ipv4Address address;
  std::string build;
};

class Leader {
 public:
  Leader(const Options& options, uint64_t generation, runtime::Network& network, Ledger& ledger,
         Callers& callers, const Stored& stored);

  void greet(runtime::StreamId stream, const proto::Hello& hello);
  void on_report(runtime::StreamId stream, const proto::Hello& hello, const proto::Report& report);
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason);
  Time poll();

  [[nodiscard]] std::optional<ControllerState> heard_from(const Peer& controller) const;
  [[nodiscard]] bool hears(const Peer& controller) const { return heard_from(controller).has_value(); }

  const Options& options;
  const uint64_t generation;
  Cell cell;
  Catalog catalog;
  PathReview paths;
  Eras eras;
  Errands errands{cell};
  Drains drains;
  Refills refills;
  Fences fences;
  Quarantine quarantine;
  RateLimits rate_limits;
  Queries queries;
  Tokens tokens;
  Audit audit;
  Receipts receipts;
  PatchClaim patch;
  Placements placements{generation};
  Totals committed_totals;  // `cell.totals` is ahead by what etcd has yet to take, and may never

  // By node, of those that are connected: the seconds until its certificate expires, or since.
  [[nodiscard]] std::map<std::string, int64_t> certificates_left_s() const;

 private:
  std::optional<Incarnation> process_of(const std::string& name);  // see PatchClaim::ProcessOf
  Node* admit(runtime::StreamId stream, const proto::Hello& hello);
  void note_rack(const std::string& controller, const std::string& rack);
  void note_lateness();
  Time work(Time now);
  void tick(Time now);
  void review_format();
  void note_changes_of_state();
  void replan_the_doubted();
  void sweep();
  void plan_some();
  void dispatch_some();

  Callers& callers_;
  std::map<std::string, Ipv4Address> followers_;
  std::map<std::string, std::string> controllers_racks_;
  Probes probes_;
  OutageLog outage_log_;
  Balance balance_{cell};
  RecoveryBudget budget_;
  Totals stored_totals_;
  std::map<std::string, std::string_view> states_;  // as last logged
  std::map<std::string, Incarnation> cloned_;       // likewise
  std::vector<CustomerId> planning_;                // taken from cell.to_plan, the largest last
  std::set<CustomerId> backed_up_;
  CustomerId swept_to_{};
  size_t doubted_turn_ = 0;
  uint32_t ticks_ = 0;
  Time ticked_at_;
  Time tick_at_;
  Time lead_at_;
  std::optional<Time> admit_at_;
  Time admitted_at_{};
};

// "up", "silent", "gone" or "fenced".
std::string_view state_of(const Node& node, const Fleet& fleet);

}  // namespace perch::controller

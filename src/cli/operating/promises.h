#pragma once

// Watches a site while it is being patched, for what its customers were promised and for nodes that fail.

#include <chrono>
#include <set>

#include "cli/operating/patch_report.h"
#include "cli/operating/reset_counter.h"

namespace perch::cli {

// A process that a host runs for one quarantined customer. It comes and goes with its host.
inline bool is_solo(std::string_view node) { return node.find('+') != std::string_view::npos; }

class Promises {
 public:
  Promises(Client& client, uint64_t allowed_resets, PatchReport& report)
      : client_(client), report_(report), resets_left_(allowed_resets) {}

  // These nodes may be down, and come back as other processes.
  void excuse(const std::string& node) { excused_.insert(node); }
  void expect(const std::string& node);

  // Until expect(), its failure and the repairs that follow only keep all from being well. That is for nodes
  // that the patch has not touched, and so cannot have broken.
  void tolerate_failure_of(const std::string& node) { tolerated_.insert(node); }

  // Throws a Failure at a broken promise. Otherwise says whether all is well: a customer is unprotected for a
  // moment in a handover, and unheard of for a moment under a new leader, and neither is a time to take the
  // next step.
  bool check();

  // The same, but not more often than the figures change.
  void check_now_and_then();

  // Takes into the report what faults and handovers have cost since the patch began to watch.
  void note_interruptions();

  // Brings the report up to date, and judges nothing.
  void look_back();

 private:
  using Clock = std::chrono::steady_clock;
  using Doubts = std::map<std::string, Duration>;  // and how long each may last

  void note_resets(const std::string& customer, const ResetCounter::Resets& resets, Doubts& doubts);
  void note_pause(const std::string& customer, double pause_s);
  void note_incidents();
  void note_handovers();
  void check_customers(Doubts& doubts);
  void check_nodes(Doubts& doubts);

  Client& client_;
  PatchReport& report_;
  uint64_t resets_left_;
  std::set<std::string> tolerated_;
  bool is_recovering_ = false;  // from the failure of one of those
  std::set<std::string> excused_;
  std::map<std::string, std::string> incarnations_;
  ResetCounter reset_counter_{client_};
  std::map<std::string, Clock::time_point> doubted_since_;
  std::optional<Clock::time_point> checked_at_;
  Clock::time_point began_at_ = Clock::now();
  Clock::time_point handovers_read_at_ = began_at_;
};

}  // namespace perch::cli

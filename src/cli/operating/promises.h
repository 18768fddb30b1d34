#pragma once

// Watches a site while it is being patched, for what its customers were promised and for nodes that fail.

#include <chrono>
#include <set>

#include "cli/sites/client.h"

namespace perch::cli {

// A process that a host runs for one quarantined customer. It comes and goes with its host.
inline bool is_solo(std::string_view node) { return node.find('+') != std::string_view::npos; }

class Promises {
 public:
  Promises(Client& client, uint64_t allowed_resets) : client_(client), resets_left_(allowed_resets) {}

  // These nodes may be down, and come back as other processes.
  void excuse(const std::string& node) { excused_.insert(node); }
  void expect(const std::string& node);

  // Throws a Failure at a broken promise. Otherwise says whether all is well: a customer is unprotected for a
  // moment in a handover, and unheard of for a moment under a new leader, and neither is a time to take the
  // next step.
  bool check();

  // The same, but not more often than the figures change.
  void check_now_and_then();

 private:
  using Clock = std::chrono::steady_clock;
  using Doubts = std::map<std::string, Duration>;  // and how long each may last

  void check_customers(Doubts& doubts);
  void check_nodes(Doubts& doubts);

  Client& client_;
  uint64_t resets_left_;
  std::set<std::string> excused_;
  std::map<std::string, std::string> incarnations_;
  std::map<uint64_t, uint64_t> resets_;  // by the id of each customer that has been seen served
  std::map<std::string, Clock::time_point> doubted_since_;
  std::optional<Clock::time_point> checked_at_;
};

}  // namespace perch::cli

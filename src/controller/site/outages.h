#pragma once

// When a customer's outage began. A replacement sandbox counts the 120 s of promise 4 from then.
//
// The leader does not estimate when a fault happened. It keeps `Customer::healthy_at`, the latest time at
// which it has evidence that the customer was served and had recovered from every earlier fault. Missing or
// late evidence makes an outage look longer, never shorter. For a new customer it starts at the creation. See
// journal/dating-a-fault.md.
//
// One peer that stays away keeps a recovery going for two minutes. `Customer::told_at` is the same evidence
// for the other peers, and goes to the hosts, in case one must start without a copy (bgp/told_peers.h).

#include "controller/site/cell.h"
#include "controller/site/options.h"

namespace perch::controller {

// Takes the evidence in the latest reports of the customer's owner and gate.
void advance_healthy_at(Customer& customer, const Fleet& fleet);

// The longest that the customer can have been out at `time`.
Duration longest_outage(const Customer& customer, Time time);
// The same for the peers that are not `Customer::untold`, if that is less.
std::optional<Duration> outage_of_told_peers(const Customer& customer, Time time);

// When it last had a working gate and sandbox, even one that was recovering; if that is known.
std::optional<Time> last_served_at(const Cell& cell, const Customer& customer);

// Passes every `healthy_at` on to the next leader, through etcd. That leader needs it only for customers
// whose gate and owner can no longer report.
class OutageLog {
 public:
  // Gives the cell's customers what the last leader stored.
  OutageLog(Cell& cell, const Options& options, const OutagesRecord& stored);

  void tick();

  // Call before customers are planned: the record of a blank site would make the first ones overdue.
  void note_first_config();

 private:
  Cell& cell_;
  const Options& options_;
  Time write_at_;
  bool was_blank_ = cell_.is_blank();
};

}  // namespace perch::controller

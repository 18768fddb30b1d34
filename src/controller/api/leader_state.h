#pragma once

// The parts of a leader that the API reads and changes. leader.h drives them.

#include "controller/api/audit.h"
#include "controller/api/patch_claim.h"
#include "controller/api/placements.h"
#include "controller/api/public_claims.h"
#include "controller/api/queries.h"
#include "controller/api/receipts.h"
#include "controller/api/scrapes.h"
#include "controller/api/tokens.h"
#include "controller/catalog/eras.h"
#include "controller/catalog/fences.h"
#include "controller/planning/drains.h"
#include "controller/planning/node_watch.h"
#include "controller/planning/quarantine.h"
#include "controller/planning/refills.h"
#include "controller/site/path_review.h"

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
  std::string rack;
  Format newest_format = kFormats.newest;
};

class LeaderState {
 public:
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
  Scrapes scrapes{cell, rate_limits, queries, catalog.last_counts()};
  PublicClaims public_claims{cell, queries, generation};
  Tokens tokens;
  Audit audit;
  Receipts receipts;
  PatchClaim patch;
  Placements placements{generation};
  Totals committed_totals;         // `cell.totals` is ahead by what etcd has yet to take, and may never
  size_t uncommitted_changes = 0;  // that clients have asked for

  // By node, of those that are connected: the seconds until its certificate expires, or since.
  [[nodiscard]] std::map<std::string, int64_t> certificates_left_s() const;

 protected:
  LeaderState(const Options& options, uint64_t generation, runtime::Network& network, Ledger& ledger,
              Callers& callers, const Stored& stored);

  Callers& callers_;

 private:
  std::optional<Incarnation> process_of(const std::string& name);  // see PatchClaim::ProcessOf
};

}  // namespace perch::controller

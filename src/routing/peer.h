#pragma once

// What a table keeps for each peer. It is all saved, but for the backlog, which is copied as the routes are.

#include "routing/export_view.h"
#include "routing/import_rules.h"
#include "routing/prefix_map.h"
#include "routing/shared.h"

namespace perch::routing {

struct Tally {
  uint32_t received = 0;
  uint32_t accepted = 0;

  void add(Tally other) {
    received += other.received;
    accepted += other.accepted;
  }
  bool operator==(const Tally&) const = default;
};

// A peer's routes of one family. Each bears the generation in which it came, so marking all of them is one
// step.
struct Inbound {
  uint32_t generation = 0;   // older routes are stale
  uint32_t tag_below = 0;    // older routes are, or are about to be, tagged LLGR_STALE
  uint32_t flush_below = 0;  // older routes are about to be removed
  Tally current;
  Tally stale;
  Tally flushed;

  Tally& tally_of(uint32_t of_generation) {
    return of_generation < flush_below ? flushed : of_generation < generation ? stale : current;
  }
  [[nodiscard]] uint32_t held() const { return current.received + stale.received + flushed.received; }
  bool operator==(const Inbound&) const = default;
};

// A range of prefixes, up to the next one's start, over which the peer holds what one view lets it see.
struct Stretch {
  Prefix start;
  ByFamily<bool> resend;  // it asked for these again
  Shared<ExportView> view;
  uint64_t digest = 0;  // of what in the view affects rendering

  [[nodiscard]] bool sends_nothing() const { return view->families == ByFamily<bool>(); }

  template <class Archive>
  void fields(Archive& a) {
    a(start, resend);  // the Ledger saves the view
  }
};

// What a peer holds for a prefix is its stretch's view of one path: the one in the backlog; failing that, the
// one before the first change that it has not read; failing that, the table's offer. During a feed it
// holds nothing for prefixes that it has not been fed.
struct Outbound {
  // None while the session is down, and one when it is in step. A sweep grows the first at the others'
  // expense.
  absl::InlinedVector<Stretch, 1> stretches;
  std::unique_ptr<Stretch> waiting;  // only as loaded from release 0.2.1, which put off a ninth sweep
  uint64_t cursor = 0;               // in the change log
  uint64_t overtaken_by = 0;         // the logged prefixes that have gone before the present sweep or feed
  Prefix backlog_from;               // the backlog is served round and round, so that no prefix starves
  uint64_t revised_at = 0;           // where the log ended when the table had been through the last config
  uint8_t backlog_laps_owed = 0;     // until it is sure to have been sent all before that
  ByFamily<uint8_t> length_limit;    // no view accepts prefixes of this length or longer
  ByFamily<uint32_t> advertised;

  [[nodiscard]] bool active() const { return !stretches.empty(); }
  [[nodiscard]] bool sweeping() const { return stretches.size() > 1; }
  // Its first sweep or feed has moved.
  [[nodiscard]] bool has_begun() const {
    return active() && !(sweeping() && stretches[1].start == Prefix{} && stretches[1].sends_nothing());
  }
};

struct Peer {
  bool configured = false;
  bool revisit = false;  // its routes must go through import again
  bool feeding = false;  // saved with its Feed
  Protocol protocol = Protocol::ebgp;
  IpAddress address;
  Outbound out;
  ByFamily<Inbound> in;
  Shared<ImportRules> rules;
  std::vector<Prefix> addresses;  // of its circuit, while a revisit judges its next hops by them
  PrefixMap backlog;              // to the path that it last saw, for changes that it did not read in time

  template <class Archive>
  void fields(Archive& a) {
    a(configured, revisit, protocol, address, out, in, addresses);  // the Ledger saves the rules
  }
};

}  // namespace perch::routing

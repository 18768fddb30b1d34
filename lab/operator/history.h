#pragma once

// What the operator did and what the API told it, as plain data for base/archive.h.
// Moments count from time 0.

#include <map>

#include "lab/check/record.h"

namespace perch::lab {

using Nodes = std::vector<NodeName>;
using Customers = std::vector<CustomerIndex>;

struct Span {
  Duration from{};
  Duration until = Duration::max();

  [[nodiscard]] bool holds(Duration moment) const { return from <= moment && moment <= until; }
  [[nodiscard]] bool meets(Span other) const { return from <= other.until && other.from <= until; }
  [[nodiscard]] Span within(Span other) const {
    return {std::max(from, other.from), std::min(until, other.until)};
  }
  [[nodiscard]] Duration length() const { return until - from; }
};

// In order, with those that meet made one.
std::vector<Span> united(std::vector<Span> spans);

// Where a customer's sandbox is.
struct Placement {
  std::optional<NodeName> gate;
  std::optional<NodeName> owner;
  std::optional<NodeName> shadow;
  Nodes holders;  // every host but the owner that has any of its state
  uint64_t epoch = 0;
  bool serving = false;
  bool is_protected = false;        // as far as its site allows
  std::optional<NodeName> standby;  // the gate that would take over
  bool shadow_in_step = false;

  [[nodiscard]] bool uses(NodeName node) const;
  [[nodiscard]] bool uses_any(const Nodes& nodes) const;
  bool operator==(const Placement&) const = default;
};

struct Sighting {
  Duration at{};
  std::optional<Placement> placement;  // nothing while the customer does not exist
};

enum class Harm : uint8_t {
  none,
  backup,   // only its shadow, its standby gate or a link that its packets do not use is hit
  service,  // its gate, its owner, a host that it is moving to, or its peers
};

struct Fault {
  enum class Kind : uint8_t { kill, pause, partition, loss, slow };

  Kind kind{};
  std::vector<Nodes> sides;  // one, but in a partition
  Span span;
  uint32_t lost_ppm = 1'000'000;  // of a `loss`

  [[nodiscard]] bool stops_nodes() const { return kind == Kind::kill || kind == Kind::pause; }
  [[nodiscard]] bool leaves_nodes_working() const { return kind == Kind::loss || kind == Kind::slow; }
  [[nodiscard]] bool names(NodeName node) const;
  [[nodiscard]] bool reaches(uint32_t site) const;  // false if it can harm nobody there
  [[nodiscard]] Harm harm(uint32_t site, const Placement& placement) const;
};

// Nothing if the action is not a fault.
std::optional<Fault> fault_of(const Action& action, const std::vector<Nodes>& sides);

struct MoveTotals {
  uint64_t moves = 0;
  uint64_t moves_failed = 0;
  uint64_t bytes_copied = 0;
  uint64_t repairs = 0;
  uint64_t gate_failovers = 0;
  uint64_t copies_diverged = 0;
};

// Each has the same name in the API and in the report.
inline constexpr std::pair<const char*, uint64_t MoveTotals::*> kMoveCounters[]{
    {"moves", &MoveTotals::moves},
    {"moves_failed", &MoveTotals::moves_failed},
    {"bytes_copied", &MoveTotals::bytes_copied},
    {"repairs", &MoveTotals::repairs},
    {"gate_failovers", &MoveTotals::gate_failovers},
    {"copies_diverged", &MoveTotals::copies_diverged}};

// Of one site, or of all.
MoveTotals sum_of(const std::vector<MoveTotals>& by_site, std::optional<uint32_t> site = std::nullopt);

// In one site.
struct DrainLog {
  Span span;
  Customers customers;
  Nodes nodes;
};

struct StepLog {
  enum class Outcome : uint8_t { not_reached, done, refused, failed };

  Outcome outcome = Outcome::not_reached;
  std::string reason;
  Span span;
  std::optional<uint32_t> window;  // in Record::windows, if it fired
  std::optional<uint32_t> fault;   // in History::faults
  std::vector<Nodes> sides;        // what its selectors stood for
  Customers touched;
  std::vector<DrainLog> drains;
  std::vector<Duration> patched_in;  // by site, for a patch_all
};

// Of an acknowledged change.
struct BadRevision {
  Duration at{};
  CustomerIndex customer = 0;
  uint64_t revision = 0;
  bool repeated = false;  // otherwise it is below an earlier change's
};

// Before time 0.
struct ColdStart {
  Duration sessions_up{};  // from the first config being sent until all sessions were up at once
  uint64_t resets = 0;
  uint64_t hold_expiries = 0;
};

struct History {
  std::string broken_off;  // why the scenario was not played to its end
  bool reached_zero = false;
  Duration zero_since_1970{};
  Duration converge{};
  ColdStart cold_start;
  Duration load_end{};
  Duration end{};
  uint64_t routes_total = 0;

  std::vector<StepLog> steps;
  std::vector<Fault> faults;
  std::vector<Duration> windows;                 // when each began
  std::vector<std::vector<MoveTotals>> totals;   // at each of those moments and at the end, by site
  std::vector<std::vector<Sighting>> sightings;  // by customer; one for each change
  std::vector<std::vector<Span>> moving;         // by customer; when the API listed a move of it
  std::vector<std::vector<Span>> unanswered;     // by site; when its API did not say where the customers were
  std::vector<std::vector<Span>> healthy;  // by site; from the first to the last of answers that all said so
  std::vector<BadRevision> bad_revisions;
  std::vector<CoveredChange> never_stored;  // the next change found that the controllers did not hold it
  Customers not_stored;                     // whose last acknowledged config the API no longer had at the end
};

}  // namespace perch::lab

#pragma once

// What happened to one customer, read from the evidence: which faults hit it and until when, when it moved,
// and which of its losses nothing excuses.
//
// A fault excuses losses and resets only for the customers whose gate, owner, peers or move it hit, and only
// until they were served again by nodes that it had not hit. The loss of a shadow or a controller excuses
// nothing. Where the API had called the customer protected and one node was lost, a failover is due: no reset
// is excused, and losses only briefly. A lossy node excuses no more packets than it can have dropped.

#include "lab/report/evidence.h"

namespace perch::lab {

struct PlannedMove {
  Span span;
  std::optional<Span> lost;  // from the first to the last packet
  uint64_t packets_lost = 0;
};

// For lost packets.
struct Excuse {
  Span span;
  std::optional<Direction> direction{};  // nothing for both
  uint64_t most_packets = UINT64_MAX;
};

struct Story {
  // For each fault that hit it: the time until sessions, routes and protection were back.
  std::map<uint32_t, Duration> recoveries;
  std::vector<Excuse> excuses;  // by faults, and by its own floods
  std::vector<Span> reset_excuses;
  // For its session to one reflector alone, or through that one's border.
  std::array<std::vector<Span>, kReflectors> backbone_reset_excuses;
  // For one ASBR's session to the border of the other number.
  std::array<std::vector<Span>, kReflectors> second_session_excuses;
  std::vector<Span> joined_reset_excuses;             // by the faults of any site's borders
  std::vector<Span> failovers;                        // in which a reset would be put down to one
  std::map<ConfigVersion, Duration> changes_skipped;  // for no reason; with when each was acknowledged
  std::vector<PlannedMove> moves;
  std::vector<LossRun> other_losses;  // with no excuse, and no move near
  uint64_t relocations = 0;           // changes of owner or gate that no fault forced

  [[nodiscard]] bool is_excused(Duration moment) const;
  [[nodiscard]] bool is_reset_excused(Duration moment, std::optional<PeerIndex> peer = std::nullopt) const;
  [[nodiscard]] bool is_failing_over(Duration moment) const;
  [[nodiscard]] bool is_moving(Duration moment) const;
};

// By customer.
std::vector<Story> tell_stories(const Plan& plan, const Evidence& evidence);

}  // namespace perch::lab

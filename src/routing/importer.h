#pragma once

#include "config/internet.h"
#include "routing/import_rules.h"
#include "routing/known_pes.h"
#include "routing/next_hop_tracker.h"

namespace perch::routing {

struct TableState;

// Takes one set of attributes through a peer's import rules, for any number of prefixes of one validity.
// Those that are not to be validated have none.
class Importer {
 public:
  Importer(TableState& table, const ImportRules& rules, Family family, SourceId source, AttributesId received,
           const Attributes& attributes, std::optional<config::Validity> validity);

  // Accepted or filtered. The importer keeps it alive.
  PathId path_for(const Prefix& prefix) {
    if (prefix == config::presence_prefix() && !verdict_before_policy()) return path_for_presence();
    if (*by_drained_gateway_ != kNoPath && prefix.length != 0) return *by_drained_gateway_;
    return fixed_ != kNoPath ? fixed_ : decide(prefix);
  }
  // In its place, for a route from the Internet that is_inside_vpn().
  PathId path_inside_vpn();

 private:
  struct Outcome {
    Policy::Terms matched;
    Held<PathId> path;
  };

  [[nodiscard]] std::optional<Verdict::Kind> verdict_before_policy() const;
  [[nodiscard]] bool has_next_hop_in(const std::vector<Ipv4Address>& pes) const;
  PathId decide(const Prefix& prefix);
  PathId path_for_presence();
  Held<PathId> accept(config::Set edit);
  Held<PathId> reject(Verdict::Kind kind, uint16_t term = 0);

  Paths& paths_;
  const NextHopTracker& next_hops_;
  const ImportRules& rules_;
  SourceId source_;
  AttributesId received_;
  const Attributes& attributes_;
  config::Validity validity_;
  bool may_be_invalid_;
  Cost& spent_;
  Cost route_cost_;
  Policy::Terms narrowed_;
  absl::InlinedVector<Outcome, 2> outcomes_;
  Held<PathId> inside_vpn_;
  Held<PathId> presence_;
  Held<PathId> by_drained_gateway_;
  PathId fixed_ = kNoPath;  // if the prefix makes no difference
};

}  // namespace perch::routing

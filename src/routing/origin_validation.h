#pragma once

// Each path keeps the validity that it was last given. While there is no RPKI data it keeps that too, also if
// its peer sends it again with the same origin. When the data changes, a walk asks again for every path and
// imports those anew whose answer differs. See journal/origin-validation.md.
//
// A table that has left its data behind on another host goes on being given a digest, and `unverified`
// for every answer. That data may forbid a new route, so `reject_invalid` filters it.

#include "routing/state.h"

namespace perch::routing {

// If it is not, no condition on `rpki` rejects it.
bool is_validated(const ImportRules& rules, const Prefix& prefix);

// For the prefixes that a peer has sent with one set of attributes.
class OriginCheck {
 public:
  OriginCheck(TableState& table, PeerId peer, const Attributes& attributes);

  std::optional<config::Validity> validity_of(const Prefix& prefix) {
    return is_on_ && is_validated(rules_, prefix) ? validate(prefix) : std::nullopt;
  }

 private:
  std::optional<config::Validity> validate(const Prefix& prefix);
  [[nodiscard]] bool is_blackholed(const Prefix& prefix) const;
  [[nodiscard]] std::optional<config::Validity> last_validity_of(const Prefix& prefix) const;

  TableState& table_;
  PeerId peer_;
  const Attributes& attributes_;
  const ImportRules& rules_;
  bool is_on_;
  OriginQuery query_;
};

// One slice of the walk.
void run_revalidation(TableState& table);

}  // namespace perch::routing

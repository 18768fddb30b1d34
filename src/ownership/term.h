#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"

namespace perch::proto {
class Process;
class Term;
}  // namespace perch::proto

namespace perch::ownership {

// One run of one node.
struct Process {
  std::string node;
  Incarnation incarnation{};
  Endpoint endpoint;

  bool operator==(const Process&) const = default;
};

inline constexpr Epoch kFirstEpoch{2};

constexpr Epoch term_of(Epoch epoch) { return Epoch{raw(epoch) & ~1u}; }
constexpr Epoch promoted(Epoch term) { return Epoch{raw(term) | 1u}; }
constexpr Epoch next_term(Epoch epoch) { return Epoch{raw(term_of(epoch)) + 2}; }

struct Members {
  Epoch epoch{};  // the owner's, which also names the term
  Process gate;
  Process owner;
  std::optional<Process> shadow;

  [[nodiscard]] bool has_host(Incarnation host) const {
    return owner.incarnation == host || (shadow && shadow->incarnation == host);
  }

  // The host to which `e` belongs, if it is one of this term's two epochs.
  [[nodiscard]] const Process* host_at(Epoch e) const {
    if (e == epoch) return &owner;
    return e == promoted(epoch) && shadow ? &*shadow : nullptr;
  }

  void for_each_host(auto visit) const {
    visit(owner);
    if (shadow) visit(*shadow);
  }

  bool operator==(const Members&) const = default;
};

struct Term {
  Members members;

  // The terms that must be dead before this one starts, oldest first. The controller forgets them once it has
  // seen a host serve in this one.
  std::vector<Members> earlier;

  // The term, this or an earlier one, that holds `epoch`.
  [[nodiscard]] const Members* find(Epoch epoch) const;

  bool operator==(const Term&) const = default;
};

Process from_proto(const proto::Process& message);
Term from_proto(const proto::Term& message);
void to_proto(const Process& process, proto::Process& message);
void to_proto(const Term& term, proto::Term& message);

}  // namespace perch::ownership

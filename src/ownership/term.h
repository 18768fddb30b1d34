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
constexpr Epoch previous_term(Epoch epoch) { return Epoch{raw(term_of(epoch)) - 2}; }

struct Members {
  Epoch epoch{};  // the owner's, which also names the term
  Process gate;
  Process owner;
  std::optional<Process> shadow;
  std::optional<Process> standby;

  // The term in which the standby is the gate of the same hosts. It has the next two epochs (rule 6).
  [[nodiscard]] Members standby_term() const { return {next_term(epoch), standby.value(), owner, shadow}; }
  [[nodiscard]] bool has_standby_term(Epoch term) const { return standby && term == next_term(epoch); }

  // The first epoch that neither this term nor its standby term has.
  [[nodiscard]] Epoch end() const { return next_term(standby ? next_term(epoch) : epoch); }

  [[nodiscard]] bool has_host(Incarnation host) const {
    return owner.incarnation == host || (shadow && shadow->incarnation == host);
  }

  // As the gate or a host. The standby acts only in the standby term.
  [[nodiscard]] bool has_member(Incarnation process) const {
    return gate.incarnation == process || has_host(process);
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

  void for_each_io_node(auto visit) const {
    visit(gate);
    if (standby) visit(*standby);
  }

  bool operator==(const Members&) const = default;
};

struct Term {
  Members members;

  // The terms that must be dead before this one starts, oldest first. The controller forgets them once it has
  // seen a host serve in a later one, or has seen a later one start under a host that is now gone.
  std::vector<Members> earlier;

  // The term, this or an earlier one, that holds `epoch`.
  [[nodiscard]] const Members* find(Epoch epoch) const;

  // The term whose standby term holds `epoch`.
  [[nodiscard]] const Members* find_parent(Epoch epoch) const;

  // As find(), but standby terms count too.
  [[nodiscard]] std::optional<Members> resolve(Epoch epoch) const;

  // Lists the standby term that holds `epoch` as a term of its own, now that it has started. False if there
  // is no such term, or if it is listed already.
  bool adopt_standby_term(Epoch epoch);

  [[nodiscard]] const Members& oldest() const { return earlier.empty() ? members : earlier.front(); }

  // In this term or an earlier one.
  [[nodiscard]] bool has_host(Incarnation host) const;

  void for_each_term(auto visit) const {
    for (const Members& each : earlier) visit(each);
    visit(members);
  }

  bool operator==(const Term&) const = default;
};

Process from_proto(const proto::Process& message);
Term from_proto(const proto::Term& message);
void to_proto(const Process& process, proto::Process& message);
void to_proto(const Term& term, proto::Term& message);

}  // namespace perch::ownership

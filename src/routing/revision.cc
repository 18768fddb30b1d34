#include "routing/revision.h"

namespace perch::routing {
namespace {

// All sessions to the backbone import alike. Null if there is none.
const ImportRules* rules_of_backbone(const TableState& table) {
  const auto found = std::ranges::find_if(
      table.peers, [](const Peer& peer) { return peer.configured && peer.protocol == Protocol::ibgp; });
  return found != table.peers.end() ? &*found->rules : nullptr;
}

}  // namespace

std::optional<Admission> admission_of(TableState& table, const Prefix& prefix, PathId path) {
  const ImportRules* rules = rules_of_backbone(table);
  if (rules == nullptr) return std::nullopt;
  const Policy& policy = rules->policy;
  const Attributes attributes = table.paths.received(path);
  table.spent += policy.route_cost(table.paths.imported_weight(path)) + policy.prefix_cost();
  if (!policy.accepts(policy.decide(policy.narrow(prefix.family(), attributes), prefix))) return std::nullopt;
  Admission admission{.tenant_mark = table.paths.source_of(path).via.tenant_mark, .policy = policy.digest()};
  std::ranges::copy_if(
      attributes.extended_communities, std::back_inserter(admission.targets),
      [&](auto each) { return rules->targets && std::ranges::count(*rules->targets, each); });
  return admission;
}

void revoke_former_pes(TableState& table, const ImportRules& of_backbone) {
  const auto stands = [&](const Admission& admission) {
    return admission.policy == of_backbone.policy.digest() &&
           of_backbone.imports(admission.targets, *admission.tenant_mark);
  };
  for (const Ipv4Address pe : table.known_pes.revoke_unless(stands)) {
    if (table.fib_log != nullptr) table.fib_log->add_pe(pe);
  }
}

// Not before, as a PE whose first routes the walk removes may have others that it will admit.
void end_revision(TableState& table) {
  table.revision_laps = 0;
  table.dark_circuits = {};
  if (const ImportRules* rules = rules_of_backbone(table)) revoke_former_pes(table, *rules);
}

}  // namespace perch::routing

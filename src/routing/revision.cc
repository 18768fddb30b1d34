#include "routing/revision.h"

#include "config/asbrs.h"
#include "routing/claimed_tenant.h"

namespace perch::routing {
namespace {

// All sessions to the backbone import alike. Null if there is none.
const ImportRules* rules_of_backbone(const TableState& table) {
  const auto found = std::ranges::find_if(
      table.peers, [](const Peer& peer) { return peer.configured && peer.protocol == Protocol::ibgp; });
  return found != table.peers.end() ? &*found->rules : nullptr;
}

bool stands(TableState& table, const ImportRules& rules, Ipv4Address pe, const Admission& admission) {
  Attributes attributes;
  if (!PackedAttributes(admission.attributes).unpack(attributes)) return false;
  const Policy& policy = rules.policy;
  const Prefix& prefix = admission.prefix;
  table.spent += policy.route_cost(admission.attributes.size()) + policy.prefix_cost();
  const Via via{.next_hop = {NextHop::Kind::backbone, IpAddress::from(pe)},
                .tenant_mark = admission.tenant_mark};
  return rules.imports(attributes.extended_communities, *admission.tenant_mark) &&
         policy.accepts(policy.decide(
             narrow_import(rules, prefix.family(), attributes, {}, via, Protocol::ibgp), prefix));
}

}  // namespace

Admission admission_of(const TableState& table, const Prefix& prefix, PathId path) {
  const Paths& paths = table.paths;
  if (config::is_from_asbr(paths.source_of(path).via.rd)) return {};  // it has no tunnel to keep open
  return {prefix, copy_of(paths[paths[path].received].bytes()), paths.source_of(path).via.tenant_mark};
}

void revoke_former_pes(TableState& table, const ImportRules& of_backbone) {
  const auto is_accepted = [&](Ipv4Address pe, const Admission& admission) {
    return stands(table, of_backbone, pe, admission);
  };
  for (const Ipv4Address pe : table.known_pes.revoke_unless(is_accepted)) {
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

// The table keeps verdicts, not their reasons. These are worked out again, by the same policies.

#include "routing/backlog.h"
#include "routing/claimed_tenant.h"
#include "routing/stretches.h"

namespace perch::routing {
namespace {

std::vector<std::string> names_of(const Policy& policy, const Policy::Terms& matched) {
  std::vector<std::string> names;
  for (const uint16_t term : matched) {
    const std::string& name = policy.definition().terms[term].name;
    names.push_back(name.empty() ? std::to_string(term + 1) : name);
  }
  return names;
}

ExportReport through_policy(const ExportView& view, const Prefix& prefix, Protocol learned_by,
                            Attributes attributes) {
  const Policy& policy = view.policy;
  const Policy::Terms matched =
      policy.decide(policy.narrow(prefix.family(), attributes, {}, {}, learned_by), prefix);
  ExportReport report{.terms = names_of(policy, matched)};
  if (policy.accepts(matched)) {
    report.reason = policy == Policy::accept_all()
                        ? "nothing filters it"
                        : fmt::format("accepted by term {} of the export policy", report.terms.back());
    config::Set edit = policy.edit(matched, attributes);
    report.offer = {view.rewrite, learned_by, std::move(attributes), std::move(edit)};
  } else if (policy.rejecting_term(matched)) {
    report.reason = fmt::format("rejected by term {} of the export policy", report.terms.back());
  } else {
    report.reason =
        policy == Policy() ? "there is no export policy" : "no term of the export policy accepts it";
  }
  return report;
}

}  // namespace

std::vector<std::string> Table::import_terms(const Prefix& prefix, const PathReport& path) const {
  if (!has_peer(path.peer_id)) return {};
  const ImportRules& rules = *state_->peer(path.peer_id).rules;
  const Policy& policy = rules.policy;
  const Policy::Terms narrowed =
      narrow_import(rules, prefix.family(), path.received, path.validity, path.via, path.protocol);
  return names_of(policy, policy.decide(narrowed, prefix));
}

// In the order of Exporter::attributes().
ExportReport Table::explain_export(PeerId peer, const Prefix& prefix) const {
  const ExportView& view = *latest_view(state_->peer(peer).out);
  const Paths& paths = state_->paths;
  if (!view.families[prefix.family()]) return {"the session does not carry this family"};
  if (prefix.length == 0 && view.default_originate) {
    return {.reason = "default_originate", .offer = {{view.rewrite, Protocol::static_route}}};
  }
  const Entry entry(state_->entries.get(prefix));
  const PathId offer = paths.offer_of(entry);
  if (offer == kNoPath) {
    return {entry.hops().empty() ? "there is no best path" : "the best path is not to be advertised"};
  }
  if (seen_by(*state_, peer, offer) == kNoPath) return {"the best path came from this peer"};
  Attributes attributes = paths.imported(offer);
  if (view.site_of_origin && attributes.has(*view.site_of_origin))
    return {"it carries this peer's site of origin"};
  ExportReport report = through_policy(view, prefix, paths.source_of(offer).protocol, std::move(attributes));
  report.cost = view.policy.route_cost(paths.imported_weight(offer)) + view.policy.prefix_cost();
  return report;
}

}  // namespace perch::routing

#include "routing/importer.h"

#include "routing/claimed_tenant.h"
#include "routing/joined_terms.h"
#include "routing/state.h"

namespace perch::routing {
namespace {

bool is_drained(const ImportRules& rules, const KnownPes& pes, Ipv4Address gateway, Family family) {
  const auto serves = [&](Ipv4Address each) { return pes.leaving_family(each) != family; };
  return std::ranges::any_of(rules.preferred_gateways, serves) &&
         !(std::ranges::binary_search(rules.preferred_gateways, gateway) && serves(gateway));
}

}  // namespace

Importer::Importer(TableState& table, const ImportRules& rules, Family family, SourceId source,
                   AttributesId received, const Attributes& attributes,
                   std::optional<config::Validity> validity)
    : paths_(table.paths),
      next_hops_(table.next_hops),
      rules_(rules),
      source_(source),
      received_(received),
      attributes_(attributes),
      validity_(validity.value_or(config::Validity{})),
      may_be_invalid_(validity == config::Validity::invalid ||
                      (validity == config::Validity::unverified && table.revalidation.digest != 0)),
      spent_(table.spent),
      route_cost_(rules.policy.route_cost(paths_[received].bytes().size())) {
  spent_ += route_cost_;
  if (const auto kind = verdict_before_policy()) {
    fixed_ = *outcomes_.emplace_back(Outcome{{}, reject(*kind)}).path;
    return;
  }
  const NextHop next_hop = paths_[source].via.next_hop;
  if (next_hop.is_internet && is_drained(rules, table.known_pes, next_hop.address.v4(), family))
    by_drained_gateway_ = reject(Verdict::Kind::unreachable_next_hop);
  narrowed_ = narrow_import(rules, family, attributes, validity, paths_[source].via, paths_[source].protocol);
  if (!rules.policy.depends_on_prefix(narrowed_)) fixed_ = decide({});
}

std::optional<Verdict::Kind> Importer::verdict_before_policy() const {
  const Via& via = paths_[source_].via;
  if (via.unusable != Unusable::no) return Verdict::Kind::unusable;
  if (rules_.reachable_pes && !rules_.reachable_pes->contains(via.next_hop.address))
    return Verdict::Kind::unreachable_next_hop;  // RFC 4271, 9.1.2.1
  if (rules_.is_loop(attributes_)) return Verdict::Kind::as_loop;
  if (rules_.first_as && attributes_.as_path.neighbour() != rules_.first_as)
    return Verdict::Kind::wrong_first_as;
  if (may_be_invalid_ && rules_.origin_validation == config::OriginValidation::reject_invalid)
    return Verdict::Kind::invalid_origin;
  if (has_next_hop_in(rules_.lost_next_hops)) return Verdict::Kind::lost_next_hop;
  return std::nullopt;
}

bool Importer::has_next_hop_in(const std::vector<Ipv4Address>& pes) const {
  return !pes.empty() && std::ranges::binary_search(pes, paths_[source_].via.next_hop.address.v4());
}

PathId Importer::decide(const Prefix& prefix) {
  const Policy& policy = rules_.policy;
  Policy::Terms matched = policy.decide(narrowed_, prefix);
  spent_ += policy.prefix_cost() * (1 + static_cast<Cost>(std::ranges::count(narrowed_, kAndThen)));
  const auto known = std::ranges::find(outcomes_, matched, &Outcome::matched);
  if (known != outcomes_.end()) return *known->path;

  if (!outcomes_.empty()) spent_ += route_cost_;
  const auto term = policy.rejecting_term(matched);
  Held<PathId> path = policy.accepts(matched) ? accept(policy.edit(matched, attributes_))
                      : term                  ? reject(Verdict::Kind::rejected_by_term, *term)
                                              : reject(Verdict::Kind::no_term_accepts);
  return *outcomes_.emplace_back(Outcome{std::move(matched), std::move(path)}).path;
}

// No policy takes NO_EXPORT off it.
PathId Importer::path_for_presence() {
  const Policy::Terms matched = rules_.policy.decide(narrowed_, config::presence_prefix());
  if (!attributes_.has(kNoExport) || !rules_.policy.accepts(matched))
    return decide(config::presence_prefix());
  config::Set edit = rules_.policy.edit(matched, attributes_);
  compose(edit, {.add_communities = {.standard = {kNoExport}}});
  presence_ = accept(std::move(edit));
  return *presence_;
}

Held<PathId> Importer::accept(config::Set edit) {
  Verdict verdict{next_hops_.verdict_for(paths_[source_], rules_.bfd_down), validity_};
  // A silent router's route must lose at other PEs too, or they would never advertise their backups. A low
  // local preference alone would end at the next router, whose echo of the route would then beat it.
  const bool is_router_silent = verdict.kind == Verdict::Kind::silent_next_hop;
  if (has_next_hop_in(rules_.silent_next_hops)) verdict.kind = Verdict::Kind::silent_next_hop;
  if (rules_.site_of_origin) compose(edit, {.add_communities = {.extended = {*rules_.site_of_origin}}});
  // RFC 8326, 4.
  if (rules_.graceful_shutdown || is_router_silent)
    compose(edit, {.add_communities = {.standard = {kGracefulShutdown}}});
  if (carries(attributes_, edit, kGracefulShutdown)) edit.local_pref = 0;
  // RFC 7999, 3.2.
  if (rules_.blackhole && carries(attributes_, edit, kBlackhole)) {
    verdict.kind = Verdict::Kind::blackholed;
    compose(edit, {.add_communities = {.standard = {kNoExport}}});
  }
  const Held<EditId> edit_id = paths_.intern(Edit{std::move(edit)});
  return paths_.intern(Path{source_, received_, *edit_id, verdict}, attributes_);
}

PathId Importer::path_inside_vpn() {
  if (*inside_vpn_ == kNoPath) inside_vpn_ = reject(Verdict::Kind::inside_vpn);
  return *inside_vpn_;
}

Held<PathId> Importer::reject(Verdict::Kind kind, uint16_t term) {
  return paths_.intern(Path{source_, received_, EditId{}, {kind, validity_, term}}, attributes_);
}

}  // namespace perch::routing

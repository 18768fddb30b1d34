#include "routing/policy.h"

#include <forward_list>
#include <set>
#include <span>

#include "base/random.h"
#include "config/as_path_pattern.h"
#include "config/cost.h"
#include "config/route_targets.h"
#include "routing/digest.h"
#include "routing/interned.h"
#include "routing/joined_terms.h"
#include "routing/prefix_set.h"
#include "routing/tenancy.h"

namespace perch::routing {
namespace {

using config::Action;

constexpr size_t kMostTerms = kAndThen;

constexpr Cost kRouteCost = 300;
constexpr Cost kAttributeByteCost = 6;
constexpr Cost kTermCost = 15;
constexpr Cost kPatternByteCost = 6;  // a packed byte is up to four characters

const PrefixSet& empty_set() {
  static const PrefixSet set({});
  return set;
}

// What a term's conditions become, where the config's own form will not do.
struct Conditions {
  std::optional<config::AsPathPattern> as_path;
  absl::InlinedVector<const PrefixSet*, 2> prefix_sets;  // each must contain the prefix
};

bool matches(const config::Communities& wanted, const Attributes& attributes) {
  const auto any = [&](const auto& list) {
    return std::ranges::any_of(list, [&](const auto& community) { return attributes.has(community); });
  };
  const auto fits = [&](const config::CommunityWildcard& wildcard) {
    const auto is_match = [&](const auto& community) { return wildcard.matches(community); };
    return std::ranges::any_of(attributes.communities, is_match) ||
           std::ranges::any_of(attributes.large_communities, is_match);
  };
  return wanted.empty() || any(wanted.standard) || any(wanted.extended) || any(wanted.large) ||
         std::ranges::any_of(wanted.wildcards, fits);
}

}  // namespace

// An aggregate is the only route of the config's that has ATOMIC_AGGREGATE.
config::RouteProtocol protocol_of(Protocol learned_by, const Attributes& attributes) {
  using enum config::RouteProtocol;
  if (learned_by == Protocol::static_route) return attributes.atomic_aggregate ? aggregate : static_route;
  return learned_by == Protocol::connected ? connected : learned_by == Protocol::ebgp ? ebgp : ibgp;
}

struct Policy::Compiled {
  explicit Compiled(Definition definition)
      : source(std::move(definition)), size(config::size_of(source.terms)) {
    conditions.reserve(source.terms.size());
    const PrefixListsByName lists = index_by_name(source.prefix_lists);
    for (const config::Term& term : source.terms) conditions.push_back(compile(term.match, lists));
    for (const Family family : kFamilies) {
      for (size_t term = 0; term < conditions.size(); ++term) {
        if (action(term) != Action::accept) continue;
        length_limit[family] = std::max(length_limit[family], length_limit_of(term, family));
      }
    }
    allocated_bytes += allocated_size(sizeof(Compiled) + 16) + allocated_size_of(conditions) +
                       allocated_size_of(source.prefix_lists) + config::allocated_bytes(source.terms);
  }

  // A list that is unknown, or a pattern that is malformed, matches nothing.
  Conditions compile(const config::Match& match, const PrefixListsByName& lists) {
    Conditions compiled;
    if (!match.as_path.empty()) compile_pattern(match.as_path, compiled);
    if (!match.prefix_list.empty()) {
      const auto list = lists.find(match.prefix_list);
      compiled.prefix_sets.push_back(list != lists.end() ? &list->second->set() : &empty_set());
    }
    if (!match.prefixes.empty()) {
      compiled.prefix_sets.push_back(&unnamed_sets.emplace_front(match.prefixes));
      allocated_bytes += allocated_size(sizeof(PrefixSet) + 8) + unnamed_sets.front().allocated_bytes();
    }
    for (const PrefixSet* set : compiled.prefix_sets) prefix_cost += set->lookup_cost();
    return compiled;
  }

  void compile_pattern(std::string_view text, Conditions& into) {
    auto pattern = config::AsPathPattern::compile(text);
    if (!pattern) return into.prefix_sets.push_back(&empty_set());
    pattern_compile_cost += pattern->compile_cost();
    allocated_bytes += pattern->allocated_bytes();
    into.as_path = *std::move(pattern);
  }

  [[nodiscard]] Action action(size_t term) const { return source.terms[term].action; }

  [[nodiscard]] uint8_t length_limit_of(size_t term, Family family) const {
    if (source.terms[term].match.family.value_or(family) != family) return 0;
    uint8_t limit = address_bits(family) + 1;
    for (const PrefixSet* set : conditions[term].prefix_sets)
      limit = std::min(limit, set->length_limit(family));
    return limit;
  }

  Definition source;
  config::PolicySize size;
  std::forward_list<PrefixSet> unnamed_sets;
  std::vector<Conditions> conditions;  // for each term
  ByFamily<uint8_t> length_limit;
  Cost prefix_cost = 0;
  Cost pattern_compile_cost = 0;
  size_t allocated_bytes = 0;
};

Policy::Definition Policy::Definition::of(const config::Policy& policy,
                                          const PrefixListsByName& prefix_lists) {
  Definition definition{.terms = policy.terms};
  std::set<const PrefixList*> named;  // in the order of the config
  for (const config::Term& term : policy.terms) {
    const auto list = prefix_lists.find(term.match.prefix_list);
    if (list != prefix_lists.end()) named.insert(list->second);
  }
  for (const PrefixList* list : named) definition.prefix_lists.push_back(*list);
  return definition;
}

uint64_t Policy::Definition::digest() const {
  uint64_t digest = digest_of(terms);
  for (const PrefixList& list : prefix_lists) digest = mix(digest + list.digest());
  return digest;
}

Policy::Policy(Definition definition) {
  if (definition.terms.size() > kMostTerms) definition.terms.resize(kMostTerms);
  digest_ = definition.digest();
  compiled_ = interned<Compiled>(std::move(definition), digest_);
}

Policy Policy::accept_all() {
  static const Policy policy(Definition{.terms = {config::Term{.action = Action::accept}}});
  return policy;
}

Policy::Terms Policy::narrow(Family family, const Attributes& attributes,
                             std::optional<config::Validity> validity, std::string_view tenant,
                             Protocol learned_by) const {
  Terms narrowed;
  if (!compiled_) return narrowed;
  if (tenant == TenantMark::kAnyTenant) tenant = {};
  std::optional<std::string> as_path;
  for (size_t term = 0; term < compiled_->conditions.size(); ++term) {
    const Conditions& conditions = compiled_->conditions[term];
    if (compiled_->length_limit_of(term, family) == 0) continue;
    // A route that is not validated counts as unverified, but is not rejected for that.
    const auto& rpki = compiled_->source.terms[term].match.rpki;
    if (rpki && (rpki != validity.value_or(config::Validity::unverified) ||
                 (!validity && compiled_->action(term) == Action::reject)))
      continue;
    const config::Match& match = compiled_->source.terms[term].match;
    if (match.protocol && match.protocol != protocol_of(learned_by, attributes)) continue;
    if (match.local_pref && match.local_pref != attributes.local_pref.value_or(kDefaultLocalPref)) continue;
    if (!matches(match.communities, attributes)) continue;
    const auto& tenants = compiled_->source.terms[term].match.tenants;
    if (!tenants.empty() && !config::names_customer(tenants, tenant)) continue;
    if (conditions.as_path) {
      if (!as_path) as_path = to_string(attributes.as_path);
      if (!conditions.as_path->is_found_in(*as_path)) continue;
    }
    narrowed.push_back(term);
    if (conditions.prefix_sets.empty() && compiled_->action(term) != Action::next) break;
  }
  return narrowed;
}

bool Policy::depends_on_prefix(const Terms& narrowed) const {
  return std::ranges::any_of(narrowed, [&](uint16_t term) {
    return term != kAndThen && !compiled_->conditions[term].prefix_sets.empty();
  });
}

Policy::Terms Policy::decide(const Terms& narrowed, const Prefix& prefix) const {
  const auto contains_prefix = [&](const PrefixSet* set) { return set->contains(prefix); };
  Terms matched;
  for (auto first = narrowed.begin();;) {
    const auto last = std::find(first, narrowed.end(), kAndThen);
    for (const uint16_t term : std::span(first, last)) {
      if (!std::ranges::all_of(compiled_->conditions[term].prefix_sets, contains_prefix)) continue;
      matched.push_back(term);
      if (compiled_->action(term) != Action::next) break;
    }
    if (last == narrowed.end() || !accepts(matched)) return matched;
    matched.clear();
    first = last + 1;
  }
}

bool Policy::accepts(const Terms& matched) const {
  return !matched.empty() && compiled_->action(matched.back()) == Action::accept;
}

std::optional<uint16_t> Policy::rejecting_term(const Terms& matched) const {
  if (matched.empty() || compiled_->action(matched.back()) != Action::reject) return std::nullopt;
  return matched.back();
}

config::Set Policy::edit(const Terms& matched, const Attributes& attributes) const {
  config::Set edit;
  for (const uint16_t term : matched) {
    const config::Set& set = compiled_->source.terms[term].set;
    compose(edit, set);
    if (!set.local_pref_change) continue;
    const int64_t before = edit.local_pref.value_or(attributes.local_pref.value_or(kDefaultLocalPref));
    // Zero is for a line that is being drained, and a tie with that could leave the traffic there.
    const int64_t least = std::min<int64_t>(before, 1);
    edit.local_pref = std::clamp<int64_t>(before + *set.local_pref_change, least, UINT32_MAX);
  }
  return edit;
}

uint8_t Policy::length_limit(Family family) const { return compiled_ ? compiled_->length_limit[family] : 0; }

// A community is looked for by a scan of the route's, at about four bytes a nanosecond.
Cost Policy::route_cost(size_t attribute_bytes) const {
  const Cost plain = kRouteCost + kAttributeByteCost * attribute_bytes;
  if (!compiled_) return plain;
  const config::PolicySize& size = compiled_->size;
  const Cost searches = (size.patterns + (size.patterns > 0 ? 2 : 0)) * kPatternByteCost * attribute_bytes;
  const Cost scans = (size.matched_communities + size.edits) * (attribute_bytes / 4 + 4);
  return plain + kTermCost * compiled_->conditions.size() + searches + scans +
         size.edits * (40 + 3 * size.edits);
}

Cost Policy::prefix_cost() const {
  if (!compiled_ || compiled_->prefix_cost == 0) return 0;
  return compiled_->prefix_cost + kTermCost * compiled_->conditions.size();
}

Cost Policy::compile_cost() const { return compiled_ ? compiled_->pattern_compile_cost : 0; }

size_t Policy::allocated_bytes() const { return compiled_ ? compiled_->allocated_bytes : 0; }

const Policy::Definition& Policy::definition() const {
  static const Definition none;
  return compiled_ ? compiled_->source : none;
}

}  // namespace perch::routing

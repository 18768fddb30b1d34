#include "routing/policy.h"

#include <map>
#include <mutex>

#include <re2/re2.h>

#include "config/as_path_pattern.h"
#include "routing/digest.h"
#include "routing/prefix_set.h"

namespace perch::routing {
namespace {

using config::Action;

constexpr size_t kMostTerms = UINT16_MAX;

// What a term's conditions become, where the config's own form will not do.
struct Conditions {
  std::unique_ptr<RE2> as_path;
  absl::InlinedVector<uint32_t, 2> prefix_sets;  // each must contain the prefix
};

bool matches(const config::Communities& wanted, const Attributes& attributes) {
  const auto any = [&](const auto& list) {
    return std::ranges::any_of(list, [&](const auto& community) { return attributes.has(community); });
  };
  return wanted.empty() || any(wanted.standard) || any(wanted.extended) || any(wanted.large);
}

}  // namespace

struct Policy::Compiled {
  explicit Compiled(Definition source) : definition(std::move(source)) {
    for (const config::PrefixList& list : definition.prefix_lists) prefix_sets.emplace_back(list.prefixes);
    prefix_sets.emplace_back(std::vector<config::PrefixRange>());  // stands for any unknown list
    for (const config::Term& term : definition.terms) conditions.push_back(compile(term.match));
    for (const Family family : kFamilies) {
      for (size_t term = 0; term < conditions.size(); ++term) {
        if (action(term) != Action::accept) continue;
        length_limit[family] = std::max(length_limit[family], length_limit_of(term, family));
      }
    }
  }

  static std::shared_ptr<const Compiled> shared(Definition definition, uint64_t digest);

  Conditions compile(const config::Match& match) {
    Conditions compiled;
    if (!match.as_path.empty()) compiled.as_path = config::compile_as_path_pattern(match.as_path);
    if (!match.prefix_list.empty()) {
      const auto& lists = definition.prefix_lists;
      const auto list = std::ranges::find(lists, match.prefix_list, &config::PrefixList::name);
      compiled.prefix_sets.push_back(list - lists.begin());
    }
    if (!match.prefixes.empty()) {
      compiled.prefix_sets.push_back(prefix_sets.size());
      prefix_sets.emplace_back(match.prefixes);
    }
    return compiled;
  }

  [[nodiscard]] Action action(size_t term) const { return definition.terms[term].action; }

  [[nodiscard]] uint8_t length_limit_of(size_t term, Family family) const {
    if (definition.terms[term].match.family.value_or(family) != family) return 0;
    uint8_t limit = address_bits(family) + 1;
    for (const uint32_t set : conditions[term].prefix_sets) {
      limit = std::min(limit, prefix_sets[set].length_limit(family));
    }
    return limit;
  }

  Definition definition;
  std::vector<PrefixSet> prefix_sets;  // the named lists first
  std::vector<Conditions> conditions;  // for each term
  ByFamily<uint8_t> length_limit;
};

Policy::Definition Policy::Definition::of(const config::Policy& policy,
                                          std::span<const config::PrefixList> prefix_lists) {
  Definition definition{.terms = policy.terms};
  for (const config::PrefixList& list : prefix_lists) {
    const auto names_it = [&](const config::Term& term) { return term.match.prefix_list == list.name; };
    if (std::ranges::any_of(policy.terms, names_it)) definition.prefix_lists.push_back(list);
  }
  return definition;
}

uint64_t Policy::Definition::digest() const { return digest_of(*this); }

// The digest only finds a candidate: a customer who forges another's must not get that customer's policy.
std::shared_ptr<const Policy::Compiled> Policy::Compiled::shared(Definition definition, uint64_t digest) {
  struct Known {
    std::mutex mutex;
    std::map<uint64_t, std::weak_ptr<const Compiled>> by_digest;
    size_t sweep_at = 0;
  };
  static Known known;
  const std::scoped_lock lock(known.mutex);
  if (known.by_digest.size() >= known.sweep_at) {
    std::erase_if(known.by_digest, [](const auto& entry) { return entry.second.expired(); });
    known.sweep_at = 2 * known.by_digest.size() + 16;
  }
  std::weak_ptr<const Compiled>& candidate = known.by_digest[digest];
  auto compiled = candidate.lock();
  if (!compiled || compiled->definition != definition) {
    candidate = compiled = std::make_shared<const Compiled>(std::move(definition));
  }
  return compiled;
}

Policy::Policy(Definition definition) {
  if (definition.terms.size() > kMostTerms) definition.terms.resize(kMostTerms);
  digest_ = definition.digest();
  compiled_ = Compiled::shared(std::move(definition), digest_);
}

Policy Policy::accept_all() {
  static const Policy policy(Definition{.terms = {config::Term{.action = Action::accept}}});
  return policy;
}

Policy::Terms Policy::narrow(Family family, const Attributes& attributes) const {
  Terms narrowed;
  if (!compiled_) return narrowed;
  std::optional<std::string> as_path;
  for (size_t term = 0; term < compiled_->conditions.size(); ++term) {
    const Conditions& conditions = compiled_->conditions[term];
    if (compiled_->length_limit_of(term, family) == 0) continue;
    if (!matches(compiled_->definition.terms[term].match.communities, attributes)) continue;
    if (conditions.as_path) {
      if (!as_path) as_path = to_string(attributes.as_path);
      if (!RE2::PartialMatch(*as_path, *conditions.as_path)) continue;
    }
    narrowed.push_back(term);
    if (conditions.prefix_sets.empty() && compiled_->action(term) != Action::next) break;
  }
  return narrowed;
}

bool Policy::depends_on_prefix(const Terms& narrowed) const {
  return std::ranges::any_of(narrowed,
                             [&](uint16_t term) { return !compiled_->conditions[term].prefix_sets.empty(); });
}

Policy::Terms Policy::decide(const Terms& narrowed, const Prefix& prefix) const {
  const auto contains_prefix = [&](uint32_t set) { return compiled_->prefix_sets[set].contains(prefix); };
  Terms matched;
  for (const uint16_t term : narrowed) {
    if (!std::ranges::all_of(compiled_->conditions[term].prefix_sets, contains_prefix)) continue;
    matched.push_back(term);
    if (compiled_->action(term) != Action::next) break;
  }
  return matched;
}

bool Policy::accepts(const Terms& matched) const {
  return !matched.empty() && compiled_->action(matched.back()) == Action::accept;
}

std::optional<uint16_t> Policy::rejecting_term(const Terms& matched) const {
  if (matched.empty() || compiled_->action(matched.back()) != Action::reject) return std::nullopt;
  return matched.back();
}

config::Set Policy::edit(const Terms& matched) const {
  config::Set edit;
  for (const uint16_t term : matched) compose(edit, compiled_->definition.terms[term].set);
  return edit;
}

uint8_t Policy::length_limit(Family family) const { return compiled_ ? compiled_->length_limit[family] : 0; }

const Policy::Definition& Policy::definition() const {
  static const Definition none;
  return compiled_ ? compiled_->definition : none;
}

}  // namespace perch::routing

#include "controller/catalog/partners_prefixes.h"

#include <map>
#include <set>

#include <absl/container/flat_hash_map.h>

#include "config/chains.h"
#include "config/route_targets.h"
#include "config/text.h"

namespace perch::controller {
namespace {

using config::ExtendedCommunity;

using Party = std::set<std::string>;  // tenants, or patterns of them

// An address that a term lets a party announce by a target.
struct Grant {
  Prefix prefix;  // first, so that it precedes its parts
  const Party* party = nullptr;
  ExtendedCommunity target{};
  bool is_crowd = false;  // the party is several tenants, and nothing says that they are one
  bool is_new = true;     // the stored config lacks it

  bool operator<(const Grant& other) const {
    return std::tie(prefix, target, *party) < std::tie(other.prefix, other.target, *other.party);
  }
};

// The customer's own routes, and those that name no tenant, are no partner's.
Party party_of(const std::vector<std::string>& tenants, const config::Customer& customer) {
  Party party(tenants.begin(), tenants.end());
  party.erase(customer.tenant_or_name());
  party.erase("");
  return party;
}

// The members of an extranet are one VPN by their own word.
bool is_crowd(const Party& party, ExtendedCommunity target, const config::Vpn& vpn) {
  return (party.size() > 1 || party.begin()->ends_with('*')) &&
         !(vpn.extranet_targets && std::ranges::count(*vpn.extranet_targets, target) != 0);
}

template <class T>
const T* named(std::string_view name, const std::vector<T>& own, const std::vector<T>& shared) {
  const bool is_shared = name.starts_with(config::kSharedPrefix);
  if (is_shared) name.remove_prefix(config::kSharedPrefix.size());
  const std::vector<T>& list = is_shared ? shared : own;
  const auto found = std::ranges::find(list, name, &T::name);
  return found == list.end() ? nullptr : &*found;
}

// A partner's routers can set any other community, so only a target tells whose a route is.
bool may_match(const config::Communities& communities, ExtendedCommunity target, const config::Vpn& vpn) {
  const auto is_another_target = [&](ExtendedCommunity each) {
    return each != target && std::ranges::count(vpn.import_targets, each) != 0;
  };
  return communities.empty() ||
         std::cmp_less(std::ranges::count_if(communities.extended, is_another_target), communities.count());
}

using Ranges = std::vector<config::PrefixRange>;

const Ranges kAllAddresses{{Prefix{{Family::ipv4}}, 0, address_bits(Family::ipv4)},
                           {Prefix{{Family::ipv6}}, 0, address_bits(Family::ipv6)}};

// The ranges that a term matches. Many terms can name one long list, so a list is read once for them all.
struct Addresses {
  const Ranges* ranges = nullptr;
  std::optional<Family> family;

  [[nodiscard]] bool has(const config::PrefixRange& range) const {
    return family.value_or(range.prefix.family()) == range.prefix.family();
  }
  auto operator<=>(const Addresses&) const = default;
};

// A term of the import policy, with the list that it names.
struct Rule {
  const config::Term* term = nullptr;
  const Ranges* listed = nullptr;

  [[nodiscard]] const config::Match& match() const { return term->match; }
  // It matches no address outside these.
  [[nodiscard]] Addresses addresses() const {
    if (!match().prefixes.empty()) return {&match().prefixes, match().family};
    return {listed != nullptr ? listed : &kAllAddresses, match().family};
  }
};

// What one term accepts by one shared target.
struct Opening {
  size_t rule = 0;
  ExtendedCommunity target{};
  const Party* partners = nullptr;  // of the target
  const Party* party = nullptr;
  bool is_crowd = false;
};

class Imports {
 public:
  // A term that names its tenants opens the same to them by each target, so one shows all its overlaps.
  enum class Targets : uint8_t { all, one_for_named_tenants };

  Imports(const Service& service, Targets wanted) {
    static const config::Term kAcceptAll;
    const config::Customer& customer = service.customer;
    const config::Vpn& vpn = customer.vpn;
    const auto intern = [&](const auto& tenants) {
      return &*parties_.insert(party_of(tenants, customer)).first;
    };
    std::map<ExtendedCommunity, const Party*> partners;
    for (const auto& [target, with] : vpn.shared_targets) {
      if (std::ranges::count(vpn.import_targets, target) != 0) partners[target] = intern(with);
    }
    if (partners.empty()) return;
    for (const config::Term* term :
         vpn.import_policy.empty()
             ? std::vector{&kAcceptAll}
             : config::terms_of(vpn.import_policy, customer.policies, service.shared.policies)) {
      const config::Match& match = term->match;
      const auto* list = named(match.prefix_list, customer.prefix_lists, service.shared.prefix_lists);
      rules.push_back({term, list != nullptr ? &list->prefixes : nullptr});
      if (term->action != config::Action::accept) continue;
      const Party* named_party = match.tenants.empty() ? nullptr : intern(match.tenants);
      for (const auto& [target, with] : partners) {
        const Party* party = named_party != nullptr ? named_party : with;
        if (party->empty() || !may_match(match.communities, target, vpn)) continue;
        openings.push_back(
            {rules.size() - 1, target, with, party, named_party == nullptr && is_crowd(*party, target, vpn)});
        if (named_party != nullptr && wanted == Targets::one_for_named_tenants) break;
      }
    }
  }
  Imports(const Imports&) = delete;
  Imports& operator=(const Imports&) = delete;

  std::vector<Rule> rules;
  std::vector<Opening> openings;

 private:
  std::set<Party> parties_;
};

// Tells what a stored config lets in already. In doubt, it does not.
class Precedents {
 public:
  // The stored rules' Addresses are numbered. This has a flag for each number.
  using Accepted = std::vector<bool>;

  Precedents(const Imports& stored, const Imports& next) : stored_(stored), next_(next) {
    size_t first_guarded = 0;
    for (const Rule& rule : stored.rules) {
      first_guarded_.push_back(first_guarded);
      number_by_rule_.push_back(number_of(rule.addresses()));
      if (rule.term->action != config::Action::reject) continue;
      const auto kept = std::ranges::find_if(next.rules, [&](const Rule& each) {
        return each.term->action == config::Action::reject && each.match() == rule.match() &&
               have_same_list(each, rule);
      });
      first_guarded = std::max<size_t>(first_guarded, kept - next.rules.begin() + 1);
    }
    for (const Opening& each : stored.openings)
      rules_by_target_[each.target][{each.party, each.partners}].push_back(each.rule);
  }

  // The addresses that the same tenants could announce by that target, under no more conditions.
  const Accepted& of(const Opening& opening) {
    const std::vector<bool>& is_no_stricter = no_stricter_than(opening.rule);
    Accepted accepted(numbers_.size());
    for (const auto& [who, rules] : rules_by_target_[opening.target]) {
      const auto [party, partners] = who;
      if (!is_within(*opening.party, *party) ||
          !(is_within(*opening.partners, *partners) || is_within(*opening.party, *partners)))
        continue;
      for (const size_t rule : rules) {
        if (is_no_stricter[rule]) accepted[number_by_rule_[rule]] = true;
      }
    }
    return *accepted_.insert(std::move(accepted)).first;
  }

  // The numbers of the stored Addresses that cover the range.
  [[nodiscard]] std::set<size_t> around(const config::PrefixRange& range) const {
    std::set<size_t> numbers;
    for (const uint8_t length : lengths_) {
      if (length > range.prefix.length) break;
      const auto found = ranges_.find(Prefix{range.prefix.address, length}.network());
      if (found == ranges_.end()) continue;
      for (const auto& [least, most, number] : found->second) {
        if (least <= range.min_length && range.max_length <= most) numbers.insert(number);
      }
    }
    return numbers;
  }

 private:
  size_t number_of(const Addresses& addresses) {
    const auto [entry, is_new] = numbers_.try_emplace(addresses, numbers_.size());
    if (!is_new) return entry->second;
    for (const config::PrefixRange& range : *addresses.ranges) {
      if (!addresses.has(range)) continue;
      ranges_[range.prefix.network()].emplace(range.min_length, range.max_length, entry->second);
      lengths_.insert(range.prefix.length);
    }
    return entry->second;
  }

  // A flag for each stored rule. It leaves tenants and addresses() aside.
  const std::vector<bool>& no_stricter_than(size_t next_rule) {
    std::vector<bool>& flags = no_stricter_[next_rule];
    const Rule& rule = next_.rules[next_rule];
    const config::Match& now = rule.match();
    for (size_t i = flags.size(); i < stored_.rules.size(); ++i) {
      const Rule& stored = stored_.rules[i];
      const config::Match& was = stored.match();
      flags.push_back(next_rule >= first_guarded_[i] && (was.as_path.empty() || was.as_path == now.as_path) &&
                      (was.communities.empty() || was.communities == now.communities) &&
                      (!was.protocol || was.protocol == now.protocol) &&
                      (!was.local_pref || was.local_pref == now.local_pref) &&
                      (was.prefixes.empty() || stored.listed == nullptr || have_same_list(rule, stored)));
    }
    return flags;
  }

  bool have_same_list(const Rule& a, const Rule& b) {
    if (a.listed == nullptr || b.listed == nullptr) return a.listed == b.listed;
    const auto [known, is_new] = are_same_.try_emplace({a.listed, b.listed});
    if (is_new) known->second = *a.listed == *b.listed;
    return known->second;
  }

  bool is_within(const Party& inner, const Party& outer) {
    const auto [known, is_new] = is_within_.try_emplace({&inner, &outer});
    if (!is_new) return known->second;
    const std::vector<std::string> patterns(outer.begin(), outer.end());
    const auto is_named = [&](const std::string& each) { return config::names_customer(patterns, each); };
    return known->second = std::ranges::all_of(inner, is_named);
  }

  using Parties = std::pair<const Party*, const Party*>;

  const Imports& stored_;
  const Imports& next_;
  // By stored rule: the first of the next rules that follows all the rejections which it followed.
  std::vector<size_t> first_guarded_;
  std::vector<size_t> number_by_rule_;
  std::map<Addresses, size_t> numbers_;
  std::map<Prefix, std::set<std::tuple<uint8_t, uint8_t, size_t>>> ranges_;  // their lengths, and the number
  std::set<uint8_t> lengths_;                                                // of those prefixes
  std::map<ExtendedCommunity, std::map<Parties, std::vector<size_t>>> rules_by_target_;

  // Answers that are needed many times.
  std::set<Accepted> accepted_;
  std::map<size_t, std::vector<bool>> no_stricter_;
  absl::flat_hash_map<std::pair<const Ranges*, const Ranges*>, bool> are_same_;
  absl::flat_hash_map<Parties, bool> is_within_;
};

// An opening, with what the stored config accepts in its place, if there is one.
struct Claim {
  const Opening* opening = nullptr;
  const Precedents::Accepted* before = nullptr;
};

// Of the grants that the claims make of one range, a few that show the same overlaps. Two parties of each
// kind will do, as one of them differs from any rival. The grants have no prefix yet.
std::vector<Grant> sample_of(const std::vector<Claim>& claims, const std::set<size_t>& stored_around) {
  std::vector<Grant> sample;
  for (const Claim& claim : claims) {
    const Opening& opening = *claim.opening;
    const bool is_new =
        std::ranges::none_of(stored_around, [&](size_t each) { return (*claim.before)[each]; });
    const auto is_alike = [&](const Grant& each) {
      return each.is_crowd == opening.is_crowd && each.is_new == is_new;
    };
    const auto alike = std::ranges::count_if(sample, is_alike);
    if (alike == 0 || (alike == 1 && std::ranges::find_if(sample, is_alike)->party != opening.party))
      sample.push_back({{}, opening.party, opening.target, opening.is_crowd, is_new});
  }
  return sample;
}

// To each Addresses, in the order of the terms, so that a file always gets the same answer.
using Claims = std::vector<std::pair<Addresses, std::vector<Claim>>>;

Claims claims_of(const Imports& imports, Precedents* precedents) {
  // Most who share a target are the customers of one service, and thousands of them may use one long list.
  const auto has_no_rival = [&](const Opening& each) {
    return !each.is_crowd && each.party == imports.openings.front().party;
  };
  if (std::ranges::all_of(imports.openings, has_no_rival)) return {};
  Claims claims;
  std::map<Addresses, size_t> places;
  std::set<std::tuple<size_t, const Party*, bool, const Precedents::Accepted*>> seen;
  for (const Opening& opening : imports.openings) {
    const Addresses addresses = imports.rules[opening.rule].addresses();
    const size_t place = places.try_emplace(addresses, claims.size()).first->second;
    if (place == claims.size()) claims.emplace_back().first = addresses;
    const Claim claim{&opening, precedents != nullptr ? &precedents->of(opening) : nullptr};
    if (seen.emplace(place, opening.party, opening.is_crowd, claim.before).second)
      claims[place].second.push_back(claim);
  }
  return claims;
}

std::vector<Grant> grants_of(const Claims& all, const Precedents* precedents) {
  std::vector<Grant> grants;
  for (const auto& [addresses, claims] : all) {
    std::map<std::set<size_t>, std::vector<Grant>> samples;
    for (const config::PrefixRange& range : *addresses.ranges) {
      if (!addresses.has(range)) continue;
      const auto [sample, is_new] =
          samples.try_emplace(precedents != nullptr ? precedents->around(range) : std::set<size_t>());
      if (is_new) sample->second = sample_of(claims, sample->first);
      for (const Grant& each : sample->second) grants.emplace_back(each).prefix = range.prefix.network();
    }
  }
  std::sort(grants.begin(), grants.end());
  return grants;
}

// Of any number of grants, enough to find one of another party than a given one.
class Rivals {
 public:
  void add(const Grant& grant) {
    if (first_ == nullptr) first_ = &grant;
    if (second_ == nullptr && grant.party != first_->party) second_ = &grant;
  }
  [[nodiscard]] const Grant* of(const Grant& grant) const {
    return first_ != nullptr && first_->party != grant.party ? first_ : second_;
  }

 private:
  const Grant* first_ = nullptr;
  const Grant* second_ = nullptr;
};

config::Problem problem_of(const std::string& who, const Prefix& prefix, std::string_view condition) {
  return {"vpn.import_policy",
          fmt::format(
              "lets {} announce {}, so one could draw the packets for another; accept each one's routes in "
              "a term that matches {} and its own prefixes",
              who, prefix, condition)};
}

config::Problem problem_of(const Grant& outer, const Grant& inner) {
  if (outer.target != inner.target) {
    return problem_of(fmt::format("the partners of both {} and {}", config::to_string(outer.target),
                                  config::to_string(inner.target)),
                      inner.prefix, "its target");
  }
  return problem_of(fmt::format("both {} and {}", *outer.party->begin(), *inner.party->begin()), inner.prefix,
                    "its name in `tenants`");
}

// The first in which a new grant has a part.
std::optional<config::Problem> find_overlap(const std::vector<Grant>& grants) {
  struct Around {
    Prefix prefix;
    Rivals all;  // the grants of that prefix, and of those around it
    Rivals new_ones;
  };
  std::vector<Around> stack;
  for (const Grant& each : grants) {
    if (each.is_crowd && each.is_new)
      return problem_of("all partners of " + config::to_string(each.target), each.prefix,
                        "its name in `tenants`");
    while (!stack.empty() && !stack.back().prefix.contains(each.prefix)) stack.pop_back();
    Around around = stack.empty() ? Around() : stack.back();
    if (const Grant* outer = (each.is_new ? around.all : around.new_ones).of(each))
      return problem_of(*outer, each);
    around.prefix = each.prefix;
    around.all.add(each);
    if (each.is_new) around.new_ones.add(each);
    stack.push_back(around);
  }
  return std::nullopt;
}

// In the order in which they are asked for. Whether grants overlap does not depend on the parties' names.
class PartyNumbers {
 public:
  size_t of(const Party* party) { return numbers_.try_emplace(party, numbers_.size()).first->second; }

 private:
  absl::flat_hash_map<const Party*, size_t> numbers_;
};

// Whose each address is, by sorted grants in which no two parties overlap.
class Owners {
 public:
  Owners(const std::vector<Grant>& grants, PartyNumbers& numbers) {
    for (const Grant& each : grants) {
      if (!blocks_.empty() && blocks_.back().prefix.contains(each.prefix)) continue;
      const size_t party = numbers.of(each.party);
      const bool goes_on = !blocks_.empty() && blocks_.back().party == party;
      blocks_.push_back({each.prefix, party, goes_on ? blocks_.back().run : blocks_.size()});
    }
  }

  [[nodiscard]] bool has_rival(const Prefix& prefix, size_t party) const {
    const auto first = std::partition_point(blocks_.begin(), blocks_.end(),
                                            [&](const Block& each) { return each.prefix < prefix; });
    if (first != blocks_.begin() && std::prev(first)->prefix.contains(prefix))
      return std::prev(first)->party != party;
    const auto end = std::partition_point(first, blocks_.end(),
                                          [&](const Block& each) { return prefix.contains(each.prefix); });
    return first != end && (first->party != party || first->run != std::prev(end)->run);
  }

  [[nodiscard]] size_t size() const { return blocks_.size(); }

 private:
  struct Block {
    Prefix prefix;
    size_t party = 0;
    size_t run = 0;  // the same for neighbours of one party
  };

  std::vector<Block> blocks_;  // in order, and none contains another
};

}  // namespace

class PartnersChecker::SharedLists {
 public:
  // A service's own lists are read each time, and looked up in what is kept of the shared ones.
  bool has_overlap(const Claims& claims, const config::Shared& shared) {
    note_lists_of(shared);
    Claims of_shared;
    Claims of_own;
    PartyNumbers numbers;
    Use use;
    for (const auto& [addresses, list] : claims) {
      const bool is_shared = lists_.contains(addresses.ranges);
      (is_shared ? of_shared : of_own).emplace_back(addresses, list);
      if (!is_shared) continue;
      for (const Claim& each : list)
        use.emplace_back(addresses, numbers.of(each.opening->party), each.opening->is_crowd);
    }
    auto known = owners_.find(use);
    if (known == owners_.end()) {
      const std::vector<Grant> grants = grants_of(of_shared, nullptr);
      if (find_overlap(grants)) return true;
      if (kept_ > kMostKept) {
        owners_.clear();
        kept_ = 0;
      }
      known = owners_.try_emplace(std::move(use), grants, numbers).first;
      kept_ += known->first.size() + known->second.size();
    }
    const std::vector<Grant> own = grants_of(of_own, nullptr);
    return find_overlap(own) || std::ranges::any_of(own, [&](const Grant& each) {
             return known->second.has_rival(each.prefix, numbers.of(each.party));
           });
  }

 private:
  // The claims to shared lists: each with its party's number, and whether that is a crowd.
  using Use = std::vector<std::tuple<Addresses, size_t, bool>>;

  // Claims and blocks. Services that each use the lists in another way must not fill the memory.
  static constexpr size_t kMostKept = 1'000'000;

  void note_lists_of(const config::Shared& shared) {
    if (!sites_.insert(&shared).second) return;
    for (const auto& list : shared.prefix_lists) lists_.insert(&list.prefixes);
    for (const auto& policy : shared.policies) {
      for (const config::Term& term : policy.terms) lists_.insert(&term.match.prefixes);
    }
  }

  std::set<const config::Shared*> sites_;
  std::set<const Ranges*> lists_;
  std::map<Use, Owners> owners_;
  size_t kept_ = 0;
};

PartnersChecker::PartnersChecker() : lists_(std::make_unique<SharedLists>()) {}
PartnersChecker::~PartnersChecker() = default;

std::optional<config::Problem> PartnersChecker::check(const Service& service) {
  const Imports imports(service, Imports::Targets::one_for_named_tenants);
  const Claims claims = claims_of(imports, nullptr);
  if (claims.empty() || !lists_->has_overlap(claims, service.shared)) return std::nullopt;
  return find_overlap(grants_of(claims, nullptr));
}

std::optional<config::Problem> check_partners_prefixes(const Service& service) {
  return PartnersChecker().check(service);
}

std::optional<config::Problem> check_opens_no_further(const Service& stored, const Service& next) {
  const Imports before(stored, Imports::Targets::all);
  const Imports after(next, Imports::Targets::all);
  Precedents precedents(before, after);
  auto problem = find_overlap(grants_of(claims_of(after, &precedents), &precedents));
  if (problem) problem->message += " (what is stored may stay, but cannot be opened further)";
  return problem;
}

}  // namespace perch::controller

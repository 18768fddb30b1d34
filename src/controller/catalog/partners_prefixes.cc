#include "controller/catalog/partners_prefixes.h"

#include <map>
#include <set>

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

// A term of the import policy, with the list that it names.
struct Rule {
  const config::Term* term = nullptr;
  const Ranges* listed = nullptr;

  [[nodiscard]] const config::Match& match() const { return term->match; }
  // It matches no address outside these.
  [[nodiscard]] const Ranges& ranges() const {
    return !match().prefixes.empty() ? match().prefixes : listed != nullptr ? *listed : kAllAddresses;
  }
  [[nodiscard]] bool has_list_of(const Rule& other) const {
    return listed != nullptr && other.listed != nullptr ? *listed == *other.listed : listed == other.listed;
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
  explicit Imports(const Service& service) {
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

bool is_within(const Party& inner, const Party& outer) {
  const std::vector<std::string> patterns(outer.begin(), outer.end());
  return std::ranges::all_of(inner, [&](const auto& each) { return config::names_customer(patterns, each); });
}

// Apart from tenants and ranges().
bool asks_no_less(const Rule& rule, const Rule& stored) {
  const config::Match& now = rule.match();
  const config::Match& was = stored.match();
  return (was.as_path.empty() || was.as_path == now.as_path) &&
         (was.communities.empty() || was.communities == now.communities) &&
         (!was.protocol || was.protocol == now.protocol) &&
         (!was.local_pref || was.local_pref == now.local_pref) &&
         (was.prefixes.empty() || stored.listed == nullptr || rule.has_list_of(stored));
}

// The addresses that some of a stored config's rules accept.
class Accepted {
 public:
  void add(const Rule& rule) {
    for (const config::PrefixRange& range : rule.ranges()) {
      if (rule.match().family.value_or(range.prefix.family()) == range.prefix.family())
        ranges_.emplace(range.prefix.network(), range);
    }
  }

  [[nodiscard]] bool covers(const config::PrefixRange& range) const {
    for (int length = ranges_.empty() ? -1 : range.prefix.length; length >= 0; --length) {
      const auto [first, last] =
          ranges_.equal_range(Prefix{range.prefix.address, static_cast<uint8_t>(length)}.network());
      const auto is_around = [&](const auto& each) {
        return each.second.min_length <= range.min_length && range.max_length <= each.second.max_length;
      };
      if (std::any_of(first, last, is_around)) return true;
    }
    return false;
  }

 private:
  std::multimap<Prefix, config::PrefixRange> ranges_;
};

// Tells what a stored config lets in already. In doubt, it does not.
class Precedents {
 public:
  Precedents(const Imports& stored, const Imports& next) : stored_(stored), next_(next) {
    size_t first_guarded = 0;
    for (const Rule& rule : stored.rules) {
      first_guarded_.push_back(first_guarded);
      if (rule.term->action != config::Action::reject) continue;
      const auto kept = std::ranges::find_if(next.rules, [&](const Rule& each) {
        return each.term->action == config::Action::reject && each.match() == rule.match() &&
               each.has_list_of(rule);
      });
      first_guarded = std::max<size_t>(first_guarded, kept - next.rules.begin() + 1);
    }
    for (const Opening& opening : stored.openings) by_target_[opening.target].push_back(&opening);
  }

  // The addresses that the same tenants could announce by that target, under no more conditions.
  const Accepted& of(const Opening& opening) {
    std::vector<size_t> rules;
    for (const Opening* was : by_target_[opening.target]) {
      if (opening.rule >= first_guarded_[was->rule] &&
          asks_no_less(next_.rules[opening.rule], stored_.rules[was->rule]) &&
          is_within(*opening.party, *was->party) &&
          (is_within(*opening.partners, *was->partners) || is_within(*opening.party, *was->partners)))
        rules.push_back(was->rule);
    }
    const auto [entry, is_new] = accepted_.try_emplace(rules);
    for (size_t i = 0; is_new && i < rules.size(); ++i) entry->second.add(stored_.rules[rules[i]]);
    return entry->second;
  }

 private:
  const Imports& stored_;
  const Imports& next_;
  // By stored rule: the first of the next rules that follows all the rejections which it followed.
  std::vector<size_t> first_guarded_;
  std::map<ExtendedCommunity, std::vector<const Opening*>> by_target_;
  std::map<std::vector<size_t>, Accepted> accepted_;
};

std::vector<Grant> grants_of(const Imports& imports, Precedents* precedents) {
  std::vector<Grant> grants;
  std::set<std::tuple<const Ranges*, std::optional<Family>, const Party*, bool, const Accepted*>> seen;
  for (const Opening& opening : imports.openings) {
    const Rule& rule = imports.rules[opening.rule];
    const std::optional<Family> family = rule.match().family;
    const Accepted* before = precedents != nullptr ? &precedents->of(opening) : nullptr;
    if (!seen.emplace(&rule.ranges(), family, opening.party, opening.is_crowd, before).second) continue;
    for (const config::PrefixRange& range : rule.ranges()) {
      if (family.value_or(range.prefix.family()) != range.prefix.family()) continue;
      grants.push_back({range.prefix.network(), opening.party, opening.target, opening.is_crowd,
                        before == nullptr || !before->covers(range)});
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

}  // namespace

std::optional<config::Problem> check_partners_prefixes(const Service& service) {
  const Imports imports(service);
  return find_overlap(grants_of(imports, nullptr));
}

std::optional<config::Problem> check_opens_no_further(const Service& stored, const Service& next) {
  const Imports before(stored);
  const Imports after(next);
  Precedents precedents(before, after);
  auto problem = find_overlap(grants_of(after, &precedents));
  if (problem) problem->message += " (what is stored may stay, but cannot be opened further)";
  return problem;
}

}  // namespace perch::controller

#include "config/chains.h"

#include <set>

#include <fmt/format.h>

#include "config/text.h"

namespace perch::config {
namespace {

const Policy* find_policy(std::string_view name, const std::vector<Policy>& policies) {
  const auto found = std::ranges::find(policies, name, &Policy::name);
  return found != policies.end() ? &*found : nullptr;
}

std::set<std::string> chains_of(const Customer& customer) {
  std::set<std::string> chains;
  const auto add = [&](const auto& session) {
    if (is_chain(session.import_policy)) chains.insert(session.import_policy);
    if (is_chain(session.export_policy)) chains.insert(session.export_policy);
  };
  add(customer.vpn);
  std::ranges::for_each(customer.neighbours, add);
  return chains;
}

}  // namespace

std::vector<std::string_view> policies_in(std::string_view chain) {
  std::vector<std::string_view> names;
  for (size_t start = 0; !chain.empty() && start <= chain.size(); start += names.back().size() + 1)
    names.push_back(chain.substr(start, chain.find(kChainSeparator, start) - start));
  return names;
}

std::vector<const Term*> terms_of(std::string_view chain, const std::vector<Policy>& own,
                                  const std::vector<Policy>& shared) {
  std::vector<const Term*> terms;
  for (const std::string_view name : policies_in(chain)) {
    const Policy* policy = name.starts_with(kSharedPrefix)
                               ? find_policy(name.substr(kSharedPrefix.size()), shared)
                               : find_policy(name, own);
    if (policy == nullptr) continue;
    for (const Term& term : policy->terms) terms.push_back(&term);
  }
  return terms;
}

// A term is named after its policy too, for `perch explain`.
void write_out_chains(Customer& customer) {
  for (const std::string& chain : chains_of(customer)) {
    Policy whole{.name = chain};
    for (const std::string_view name : policies_in(chain)) {
      const Policy* part = find_policy(name, customer.policies);
      if (part == nullptr) continue;
      for (size_t number = 1; const Term& term : part->terms) {
        whole.terms.emplace_back(term).name =
            fmt::format("{}/{}", name, term.name.empty() ? std::to_string(number) : term.name);
        ++number;
      }
    }
    customer.policies.push_back(std::move(whole));
  }
}

}  // namespace perch::config

#include "routing/ledger.h"

#include <map>

namespace perch::routing {
namespace {

using Policies = std::map<uint64_t, Policy>;  // by digest

void fields(Ledger& ledger, auto& archive) {
  archive(ledger.peers, ledger.policies, ledger.local_routes, ledger.max_paths, ledger.upkeep, ledger.untidy);
}

void for_each_user_of_a_policy(Ledger& ledger, auto&& action) {
  for (Peer& peer : ledger.peers) {
    action(peer.rules);
    for (Stretch& stretch : peer.out.stretches) action(stretch.view);
    if (peer.out.waiting) action(peer.out.waiting->view);
  }
}

}  // namespace

Shared<ImportRules> Ledger::share(ImportRules rules) const {
  for (const Peer& peer : peers) {
    if (*peer.rules == rules) return peer.rules;
  }
  return Shared(std::move(rules));
}

Shared<ExportView> Ledger::share(ExportView view) const {
  for (const Peer& peer : peers) {
    if (peer.out.active() && *peer.out.stretches.front().view == view) return peer.out.stretches.front().view;
  }
  return Shared(std::move(view));
}

void Ledger::save(Saver& out) {
  Policies used;
  for (const auto& [name, policy] : policies) used.emplace(policy.digest(), policy);
  for_each_user_of_a_policy(*this,
                            [&](const auto& user) { used.emplace(user->policy.digest(), user->policy); });
  used.erase(Policy().digest());
  out(used.size());
  for (const auto& [digest, policy] : used) out(policy.definition());
  fields(*this, out);
}

void Ledger::load(Loader& in) {
  Policies used{{Policy().digest(), Policy()}};
  for (auto count = in.get<size_t>(); count > 0 && in.ok(); --count) {
    const Policy policy(in.get<Policy::Definition>());
    used.emplace(policy.digest(), policy);
  }
  fields(*this, in);
  peers.shrink_to_fit();

  const auto link = [&](Policy& policy) {
    in.require(used.contains(policy.digest()));
    policy = used[policy.digest()];
  };
  for (auto& [name, policy] : policies) link(policy);
  for_each_user_of_a_policy(*this, [&](auto& user) {
    auto value = *user;
    link(value.policy);
    user = Shared(std::move(value));
  });
  for_each_user_of_a_policy(*this, [&](auto& user) { user = share(*user); });
}

}  // namespace perch::routing

#include "routing/ledger.h"

#include "base/tagged_archive.h"
#include "routing/stretches.h"

namespace perch::routing {
namespace {

// Sharing only saves memory, and a config may ask for it for every peer. So of many peers a sample is
// searched.
size_t search_step(const std::vector<Peer>& peers) { return 1 + peers.size() / 64; }

void for_each_user_of_a_policy(Ledger& ledger, auto&& action) {
  for (Peer& peer : ledger.peers) {
    action(peer.rules);
    for (Stretch& stretch : peer.out.stretches) action(stretch.view);
    if (peer.out.waiting) action(peer.out.waiting->view);
  }
}

}  // namespace

Shared<ImportRules> Ledger::share(ImportRules rules) const {
  for (size_t index = 0; index < peers.size(); index += search_step(peers)) {
    const Peer& peer = peers[index];
    if (*peer.rules == rules) return peer.rules;
  }
  return Shared(std::move(rules));
}

Shared<ExportView> Ledger::share(ExportView view) const {
  for (size_t index = 0; index < peers.size(); index += search_step(peers)) {
    const Peer& peer = peers[index];
    if (peer.out.active() && *peer.out.stretches.front().view == view) return peer.out.stretches.front().view;
  }
  return Shared(std::move(view));
}

Policies Ledger::policies_in_use() {
  Policies used;
  for (const auto& [name, policy] : policies) used.try_emplace(policy.digest(), policy);
  for_each_user_of_a_policy(*this,
                            [&](const auto& user) { used.try_emplace(user->policy.digest(), user->policy); });
  used.erase(Policy().digest());
  return used;
}

void Ledger::load(TaggedLoader& in, const Policies& known) {
  fields(in);
  peers.shrink_to_fit();

  const auto link = [&](Policy& policy) {
    const auto found = known.find(policy.digest());
    in.require(found != known.end() || policy == Policy());
    policy = found != known.end() ? found->second : Policy();
  };
  for (auto& [name, policy] : policies) link(policy);
  for_each_user_of_a_policy(*this, [&](auto& user) {
    auto value = *user;
    link(value.policy);
    user = Shared(std::move(value));
  });
  for_each_user_of_a_policy(*this, [&](auto& user) { user = share(*user); });
  for (Peer& peer : peers) renew_digests(peer.out);
}

}  // namespace perch::routing

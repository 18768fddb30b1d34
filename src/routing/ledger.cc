#include "routing/ledger.h"

#include <absl/container/flat_hash_map.h>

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

auto& list_for(PeerSettings& settings, const Shared<ImportRules>& /*rules*/) { return settings.rules; }
auto& list_for(PeerSettings& settings, const Shared<ExportView>& /*view*/) { return settings.views; }

void feign_revisit_of_borders(Ledger& ledger) {
  TrueUpkeep& truth = ledger.true_upkeep.emplace_back(
      TrueUpkeep{.walk = std::exchange(ledger.upkeep, Upkeep{.thorough = true})});
  for (size_t index = 0; index < ledger.peers.size(); ++index) {
    const auto id = static_cast<PeerId>(index);
    if (ledger.border_pair.has(id) && !std::exchange(ledger.peer(id).revisit, true))
      truth.not_revisited.push_back(id);
  }
}

// False if it names a peer that there is not.
bool restore_true_upkeep(Ledger& ledger) {
  for (const TrueUpkeep& truth : std::exchange(ledger.true_upkeep, {})) {
    ledger.upkeep = truth.walk;
    for (const PeerId id : truth.not_revisited) {
      if (raw(id) >= ledger.peers.size()) return false;
      ledger.peer(id).revisit = false;
    }
  }
  return true;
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

void Ledger::save(TaggedSaver& out) {
  PeerSettings settings;
  absl::flat_hash_map<const void*, uint32_t> places;
  for_each_user_of_a_policy(*this, [&](const auto& user) {
    auto& list = list_for(settings, user);
    const auto [entry, is_new] = places.try_emplace(&*user, list.size());
    if (is_new) list.push_back(user);
    settings.places.push_back(entry->second);
  });
  if (border_pair.may_have_holds()) feign_revisit_of_borders(*this);
  out(settings, *this);
  restore_true_upkeep(*this);
}

void Ledger::load(TaggedLoader& in, const Policies& known) {
  PeerSettings settings;
  in(settings, *this);
  in.require(restore_true_upkeep(*this));
  peers.shrink_to_fit();

  const auto link = [&](Policy& policy) {
    const auto found = known.find(policy.digest());
    in.require(found != known.end() || policy == Policy());
    policy = found != known.end() ? found->second : Policy();
  };
  for (auto& [name, policy] : policies) link(policy);
  const auto link_within = [&](auto& shared) {
    auto value = *shared;
    link(value.policy);
    shared = Shared(std::move(value));
  };
  std::ranges::for_each(settings.rules, link_within);
  std::ranges::for_each(settings.views, link_within);

  size_t next = 0;
  for_each_user_of_a_policy(*this, [&](auto& user) {
    const auto& list = list_for(settings, user);
    in.require(next < settings.places.size() && settings.places[next] < list.size());
    if (in.ok()) user = list[settings.places[next++]];
  });
  for (Peer& peer : peers) finish_loading(peer.out);
}

}  // namespace perch::routing

#include "daemon/etcd/whole_state.h"

#include "controller/store/staging.h"
#include "controller/store/state_digest.h"

namespace perch::daemon::etcd {
namespace {

namespace keys = controller::keys;

bool is_state(const controller::Entry& entry) { return entry.key.starts_with(keys::kState); }

// Where no controller puts one. This needs no digest, and names the record.
bool is_misplaced_record(const controller::Entry& entry) {
  return !is_state(entry) && entry.key != keys::kLeader && controller::unpack(entry.value);
}

Result<std::optional<uint64_t>> recorded_digest(const controller::Listing& all) {
  const auto entry = std::ranges::find(all.entries, keys::kLeader, &controller::Entry::key);
  if (entry == all.entries.end()) return fail("etcd's database is damaged: {} is missing", keys::kLeader);
  const auto leader = controller::decode<controller::LeaderRecord>(entry->value);
  if (!leader) return controller::unreadable(*entry);
  return leader->state_digest;
}

}  // namespace

Result<controller::Stored> whole_state_in(const controller::Listing& all) {
  controller::Listing state;
  std::ranges::copy_if(all.entries, std::back_inserter(state.entries), is_state);
  const controller::StateDigest digest(state);
  const auto finished = controller::finish_staging(state);
  auto stored = finished ? controller::decode_state(state) : finished.error();
  if (!stored || state.entries.empty()) return stored;

  const auto recorded = recorded_digest(all);
  if (!recorded) return recorded.error();
  const auto misplaced = std::ranges::find_if(all.entries, is_misplaced_record);
  if (*recorded != digest.value() && misplaced != all.entries.end())
    return fail("the key {:?} is damaged", misplaced->key);
  if (const auto whole = digest.check(*recorded); !whole) return whole.error();
  return stored;
}

}  // namespace perch::daemon::etcd

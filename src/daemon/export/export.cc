#include "daemon/export/export.h"

#include "config/borders.h"
#include "controller/api/backup.h"
#include "controller/store/staging.h"
#include "controller/store/state_digest.h"
#include "daemon/etcd/command.h"
#include "daemon/export/replay.h"
#include "daemon/files.h"

namespace perch::daemon {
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

// As a new leader would load it.
Result<controller::Stored> state_in(const controller::Listing& all) {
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

size_t count_customers(const controller::Stored& stored) {
  return static_cast<size_t>(std::ranges::count_if(
      stored.customers, [](const auto& entry) { return !config::is_border_name(entry.second.config.name); }));
}

}  // namespace

Result<> export_disk(const std::filesystem::path& data_dir, const std::filesystem::path& file) {
  const std::filesystem::path folder = etcd::etcd_folder(data_dir);
  if (std::error_code error; !exists(folder, error) && !error)
    return fail("there is no {}; give a controller's data_dir, or a set-aside-N in it", folder.string());
  const auto claim = claim_folder(data_dir);
  if (!claim) return fail("{}; stop its controller, and run this as the same user", claim.error().message);
  auto replayed = replay(folder);
  if (!replayed) return replayed.error();
  const auto stored = state_in(replayed->keys);
  if (!stored) return stored.error();
  if (!stored->catalog.site) return fail("{} holds no site's config", data_dir.string());

  if (const auto written = create_file(file, controller::backup_text(*stored) + "\n"); !written)
    return written.error();
  fmt::print(
      "site {} and {} customers, as of revision {} (etcd's entry {}), are in {}; it holds their passwords\n",
      stored->catalog.site->name, count_customers(*stored), raw(stored->catalog.revision),
      replayed->raft_index, file.string());
  if (!replayed->damage.empty())
    fmt::print(stderr, "perchd: later changes may be missing, as {}\n", replayed->damage);
  if (!stored->revisions.empty() && stored->revisions.rbegin()->second.trial == controller::Trial::open)
    fmt::print(stderr, "perchd: the latest revision was not confirmed, and a restore makes it final\n");
  return Ok{};
}

}  // namespace perch::daemon

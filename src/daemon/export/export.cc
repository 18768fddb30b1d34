#include "daemon/export/export.h"

#include "config/borders.h"
#include "controller/api/backup.h"
#include "daemon/etcd/command.h"
#include "daemon/etcd/whole_state.h"
#include "daemon/export/replay.h"
#include "daemon/files.h"

namespace perch::daemon {
namespace {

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
  const auto stored = etcd::whole_state_in(replayed->keys);
  if (!stored) return stored.error();
  if (!stored->catalog.site) return fail("{} holds no site's config", data_dir.string());

  const auto text = controller::backup_text(*stored);
  if (!text) return text.error();
  if (const auto written = create_file(file, *text + "\n"); !written) return written.error();
  fmt::print(
      "site {} and {} customers, as of revision {} (etcd's entry {}), are in {}; it holds their passwords\n",
      stored->catalog.site->name, count_customers(*stored), raw(stored->catalog.revision),
      replayed->raft_index, file.string());
  if (!replayed->damage.empty())
    fmt::print(stderr, "perchd: later changes may be missing, as {}\n", replayed->damage);
  if (!stored->trials.open.empty()) {
    fmt::print(stderr, "perchd: some revisions were not confirmed, and their trials go on after a restore\n");
  } else if (!stored->revisions.empty() &&
             stored->revisions.rbegin()->second.trial == controller::Trial::open)
    fmt::print(stderr,
               "perchd: the latest revision was not confirmed, and its trial goes on after a restore\n");
  return Ok{};
}

}  // namespace perch::daemon

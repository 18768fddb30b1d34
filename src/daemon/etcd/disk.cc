#include "daemon/etcd/disk.h"

#include <spdlog/spdlog.h>

#include "daemon/etcd/command.h"
#include "daemon/export/wal.h"
#include "daemon/files.h"

namespace perch::daemon::etcd {
namespace {

constexpr const char* kRecordFile = "record.json";

}  // namespace

Result<Disk> Disk::open(const NodeConfig& config) {
  auto claim = claim_folder(config.data_dir);
  if (!claim) return claim.error();
  Disk disk;
  disk.claim_ = *std::move(claim);
  disk.folder_ = config.data_dir;
  disk.etcd_folder_ = etcd_folder(config.data_dir);

  const std::filesystem::path file = disk.folder_ / kRecordFile;
  std::error_code error;
  if (std::filesystem::exists(file, error) || error) {
    const auto text = read_file(file);
    if (!text) return text.error();
    if (const auto record = parse_record(*text)) {
      disk.record_ = *record;
      return disk;
    }
    spdlog::error("event=etcd_record_damaged file={}", file.string());
    if (const auto kept = replace_file(file.string() + ".damaged", *text); !kept) return kept.error();
  }
  // Nothing tells how old a log without a record is.
  disk.record_.outdated = disk.has_log();
  if (const auto saved = replace_file(file, to_json(disk.record_)); !saved) return saved.error();
  return disk;
}

Result<> Disk::save(const Record& record) {
  if (record == record_) return Ok{};
  auto saved = replace_file(folder_ / kRecordFile, to_json(record));
  if (saved) record_ = record;
  return saved;
}

bool Disk::has_log() const {
  std::error_code error;
  return !std::filesystem::is_empty(etcd_folder_ / "member" / "wal", error) && !error;
}

LogEnd Disk::read_log_end() const {
  std::error_code error;
  const std::set<std::filesystem::path> files = files_in(etcd_folder_ / "member" / "wal", ".wal", error);
  wal::Entries entries;
  for (auto file = files.rbegin(); file != files.rend() && entries.empty(); ++file) {
    if (const auto bytes = read_file(*file)) (void)wal::read_entries(*bytes, 0, entries);
  }
  return entries.empty() ? LogEnd{} : LogEnd{entries.rbegin()->second.term(), entries.rbegin()->first};
}

Result<> Disk::set_log_aside() {
  std::error_code error;
  if (!std::filesystem::exists(etcd_folder_, error) && !error) return Ok{};
  const auto folder = [this](int number) { return folder_ / fmt::format("set-aside-{}", number); };
  int number = 1;
  while (std::filesystem::exists(etcd_folder(folder(number)), error)) ++number;
  std::filesystem::create_directory(folder(number), error);
  if (!error) std::filesystem::rename(etcd_folder_, etcd_folder(folder(number)), error);
  if (error) return fail("cannot set {} aside: {}", etcd_folder_.string(), error.message());
  spdlog::warn("event=etcd_log_set_aside folder={}", folder(number).string());
  return Ok{};
}

// Renamed first, so that a crash cannot leave half a log for etcd to start on.
Result<> Disk::discard_learners_copy() {
  const std::filesystem::path discarded = etcd_folder_.string() + ".discarded";
  std::error_code error;
  std::filesystem::remove_all(discarded, error);
  if (!error && std::filesystem::exists(etcd_folder_, error))
    std::filesystem::rename(etcd_folder_, discarded, error);
  if (!error) std::filesystem::remove_all(discarded, error);
  if (error) return fail("cannot erase {}: {}", etcd_folder_.string(), error.message());
  return Ok{};
}

}  // namespace perch::daemon::etcd

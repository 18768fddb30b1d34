#include "daemon/etcd/disk.h"

#include "daemon/etcd/command.h"
#include "daemon/files.h"

namespace perch::daemon::etcd {
namespace {

constexpr const char* kRecordFile = "record.json";
constexpr const char* kSoleSurvivorFile = "sole-survivor";

}  // namespace

Result<Disk> Disk::open(const NodeConfig& config) {
  auto claim = claim_folder(config.data_dir);
  if (!claim) return claim.error();
  Disk disk;
  disk.claim_ = *std::move(claim);
  disk.folder_ = config.data_dir;
  disk.etcd_folder_ = etcd_folder(config);

  const std::filesystem::path file = disk.folder_ / kRecordFile;
  std::error_code error;
  if (!std::filesystem::exists(file, error) && !error) return disk;
  const auto text = read_file(file);
  if (!text) return text.error();
  const auto record = parse_record(*text);
  if (!record)
    return fail("{} is damaged; if the other controllers are well, empty this folder", file.string());
  disk.record_ = *record;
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

bool Disk::has_snapshot() const {
  std::error_code error;
  for (std::filesystem::directory_iterator file(etcd_folder_ / "member" / "snap", error);
       file != std::filesystem::directory_iterator(); file.increment(error)) {
    if (file->path().extension() == ".snap") return true;
  }
  return false;
}

// Renamed first, so that a crash cannot leave half a log for etcd to start on.
Result<> Disk::erase_log() {
  const std::filesystem::path discarded = etcd_folder_.string() + ".discarded";
  std::error_code error;
  std::filesystem::remove_all(discarded, error);
  if (!error && std::filesystem::exists(etcd_folder_, error))
    std::filesystem::rename(etcd_folder_, discarded, error);
  if (!error) std::filesystem::remove_all(discarded, error);
  if (error) return fail("cannot erase {}: {}", etcd_folder_.string(), error.message());
  return Ok{};
}

bool Disk::has_sole_survivor_mark() const {
  std::error_code error;
  return std::filesystem::exists(folder_ / kSoleSurvivorFile, error);
}

bool Disk::was_marked_within(Duration span) const {
  std::error_code error;
  const auto marked_at = std::filesystem::last_write_time(folder_ / kSoleSurvivorFile, error);
  const auto now = std::filesystem::file_time_type::clock::now();
  return !error && marked_at > now - span && marked_at < now + span;
}

void Disk::remove_sole_survivor_mark() {
  std::error_code error;
  std::filesystem::remove(folder_ / kSoleSurvivorFile, error);
}

}  // namespace perch::daemon::etcd

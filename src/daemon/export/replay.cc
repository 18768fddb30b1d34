#include "daemon/export/replay.h"

#include <set>

#include "base/ids.h"
#include "base/reader.h"
#include "daemon/export/bolt.h"
#include "daemon/export/wal.h"
#include "daemon/files.h"

namespace perch::daemon {
namespace {

namespace fs = std::filesystem;
namespace pb = etcdserverpb;
using controller::StoreRevision;

// etcd's state machine, for the requests that Perch makes. It uses no leases and no nested transactions.
struct Database {
  std::map<std::string, controller::Entry> keys;
  int64_t revision = 1;
  uint64_t raft_index = 0;
  std::set<uint64_t> full_members;  // while any has raised NOSPACE, etcd logs puts but does not apply them
  std::string outrun_key;           // of which the log knows a later version than the database has

  [[nodiscard]] int64_t revision_of(const std::string& key) const {
    const auto found = keys.find(key);
    return found == keys.end() ? 0 : raw(found->second.modified);
  }

  [[nodiscard]] bool holds(const pb::Compare& compare) const {
    const auto found = keys.find(compare.key());
    if (compare.target() == pb::Compare::VALUE)
      return found != keys.end() && found->second.value == compare.value();
    return compare.mod_revision() == revision_of(compare.key());
  }

  // Whether there was anything to erase.
  bool erase(const pb::DeleteRangeRequest& range) {
    if (range.range_end().empty()) return keys.erase(range.key()) > 0;
    const bool is_open = range.range_end() == std::string{'\0'};
    return std::erase_if(keys, [&](const auto& entry) {
             return entry.first >= range.key() && (is_open || entry.first < range.range_end());
           }) > 0;
  }

  void apply(const pb::TxnRequest& transaction) {
    for (const pb::Compare& compare : transaction.compare()) {
      if (compare.mod_revision() > revision_of(compare.key())) outrun_key = compare.key();
    }
    const bool succeeds =
        std::ranges::all_of(transaction.compare(), [this](const auto& each) { return holds(each); });
    const auto& operations = succeeds ? transaction.success() : transaction.failure();
    if (!full_members.empty() && std::ranges::any_of(operations, &pb::RequestOp::has_request_put)) return;
    const int64_t next = revision + 1;
    for (const pb::RequestOp& operation : operations) {
      if (operation.has_request_put()) {
        const pb::PutRequest& put = operation.request_put();
        keys[put.key()] = {put.key(), put.value(), StoreRevision{next}};
        revision = next;
      }
      if (operation.has_request_delete_range() && erase(operation.request_delete_range())) revision = next;
    }
  }

  void apply(const wal::Entry& entry) {
    raft_index = entry.index();
    wal::Request request;
    // What does not parse is for etcd's v2 store, which has only the members' names and versions.
    if (entry.type() != 0 || !request.ParseFromString(entry.data())) return;
    if (const pb::AlarmRequest& alarm = request.alarm(); alarm.alarm() == pb::NOSPACE) {
      if (alarm.action() == pb::AlarmRequest::ACTIVATE) full_members.insert(alarm.memberid());
      if (alarm.action() == pb::AlarmRequest::DEACTIVATE) full_members.erase(alarm.memberid());
    }
    pb::TxnRequest& transaction = *request.mutable_txn();
    if (request.has_put()) *transaction.add_success()->mutable_request_put() = request.put();
    if (request.has_delete_range())
      *transaction.add_success()->mutable_request_delete_range() = request.delete_range();
    apply(transaction);
  }
};

// A revision is stored as 17 bytes that begin with its number. One more marks a deletion.
constexpr size_t kRevisionBytes = 17;

uint64_t leading_number(std::string_view bytes) { return Reader(bytes_of(bytes)).u64(); }

Result<Database> parse_database(std::string_view file) {
  const auto changes = bolt::read_bucket(file, "key");
  const auto meta = bolt::read_bucket(file, "meta");
  const auto alarms = bolt::read_bucket(file, "alarm");
  for (const auto* bucket : {&changes, &meta, &alarms}) {
    if (!*bucket) return bucket->error();
  }
  Database database;
  for (const auto& [revision, value] : *changes) {
    mvccpb::KeyValue change;
    database.revision = static_cast<int64_t>(leading_number(revision));
    if (!change.ParseFromString(std::string(value))) return fail("revision {} is damaged", database.revision);
    database.keys[change.key()] = {change.key(), change.value(), StoreRevision{database.revision}};
    if (revision.size() > kRevisionBytes) database.keys.erase(change.key());
  }
  for (const auto& [name, value] : *meta) {
    if (name == "consistent_index") database.raft_index = leading_number(value);
    // The latest revision is compacted away if it only deleted keys.
    if (name == "scheduledCompactRev")
      database.revision = std::max(database.revision, static_cast<int64_t>(leading_number(value)));
  }
  for (const bolt::Pair& stored : *alarms) {
    pb::AlarmMember alarm;
    if (alarm.ParseFromString(std::string(stored.key)) && alarm.alarm() == pb::NOSPACE)
      database.full_members.insert(alarm.memberid());
  }
  return database;
}

// A member that was being sent a snapshot has a newer database beside its own.
Result<Database> read_latest_database(const fs::path& folder) {
  std::error_code error;
  std::set<fs::path> files = files_in(folder, ".db", error);
  if (error) return fail("cannot read {}: {}", folder.string(), error.message());
  files.insert(folder / "db");
  Database latest;
  for (const fs::path& file : files) {
    const auto bytes = read_file(file);
    if (!bytes) return bytes.error();
    auto database = parse_database(*bytes);
    if (!database) return fail("cannot read {}: {}", file.string(), database.error().message);
    if (database->raft_index >= latest.raft_index) latest = *std::move(database);
  }
  return latest;
}

}  // namespace

Result<Replayed> replay(const fs::path& etcd_folder) {
  auto database = read_latest_database(etcd_folder / "member" / "snap");
  if (!database) return database.error();

  Replayed replayed;
  std::error_code error;
  const fs::path log_folder = etcd_folder / "member" / "wal";
  const std::set<fs::path> files = files_in(log_folder, ".wal", error);
  if (files.empty() || error) replayed.damage = "there is no readable log in " + log_folder.string();
  wal::Entries entries;
  for (const fs::path& file : files) {
    const auto bytes = read_file(file);
    if (!bytes) return bytes.error();
    if (!wal::read_entries(*bytes, database->raft_index, entries))
      replayed.damage = file.string() + " has a torn or damaged record";
  }
  for (const auto& [index, entry] : entries) {
    if (index != database->raft_index + 1) {
      replayed.damage = fmt::format("the log lacks entry {}", database->raft_index + 1);
      break;
    }
    database->apply(entry);
  }
  if (!database->outrun_key.empty())
    replayed.damage =
        fmt::format("the database lacks a version of {:?} that the log builds on", database->outrun_key);

  replayed.raft_index = database->raft_index;
  replayed.keys.revision = StoreRevision{database->revision};
  for (auto& [key, entry] : database->keys) replayed.keys.entries.push_back(std::move(entry));
  return replayed;
}

}  // namespace perch::daemon

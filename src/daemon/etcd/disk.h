#pragma once

#include "daemon/etcd/standing.h"
#include "daemon/node_config.h"
#include "runtime/descriptor.h"

namespace perch::daemon::etcd {

// A controller's data folder: etcd's own files, and the Record beside them.
class Disk {
 public:
  static Result<Disk> open(const NodeConfig& config);

  [[nodiscard]] const Record& record() const { return record_; }
  Result<> save(const Record& record);

  [[nodiscard]] bool has_log() const;
  [[nodiscard]] bool has_snapshot() const;
  Result<> erase_log();

  // Whether the operator has declared this the only disk left.
  [[nodiscard]] bool has_sole_survivor_mark() const;
  [[nodiscard]] bool was_marked_within(Duration span) const;
  void remove_sole_survivor_mark();

 private:
  Disk() = default;

  runtime::Descriptor claim_;
  std::filesystem::path folder_;
  std::filesystem::path etcd_folder_;
  Record record_;
};

}  // namespace perch::daemon::etcd

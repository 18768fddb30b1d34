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
  [[nodiscard]] LogEnd read_log_end() const;  // as far as the log can be read; only while no member runs

  // Makes room for a new member. etcd's files go into a new folder, set-aside-N, which `perchd export` can
  // read and only the operator deletes.
  Result<> set_log_aside();

  // Only for a learner that has never asked to vote: all that it has is a copy of what the voters hold.
  Result<> discard_learners_copy();

 private:
  Disk() = default;

  runtime::Descriptor claim_;
  std::filesystem::path folder_;
  std::filesystem::path etcd_folder_;
  Record record_;
};

}  // namespace perch::daemon::etcd

#pragma once

// An etcd cluster that the operator runs. Perch changes nothing about it, and only checks that it will do
// and that the prefix is this site's.

#include <mutex>
#include <thread>

#include "daemon/node_config.h"

namespace perch::daemon::etcd {

// Passes if some endpoint has a quorum, and none that answers would refuse Perch's largest transaction.
// Fails if another site has claimed the prefix. Writes nothing.
Result<> check_external(const NodeConfig& config);

// Empty unless etcd is seen to keep its history for hours. It fills in weeks, so this stops no controller.
std::string compaction_warning(const EtcdCluster& cluster);

// Repeats check_external() until it passes, and claims the prefix. After a loss of power, etcd may start
// later than the controllers.
class ExternalCheck {
 public:
  explicit ExternalCheck(const NodeConfig& config);

  // Empty once it has passed, unless this controller has been revoked. From any thread.
  [[nodiscard]] std::string problem() const;
  [[nodiscard]] std::string warning() const;  // the latest compaction_warning()

 private:
  void report(const std::string& problem);
  void watch_compaction(const EtcdCluster& cluster);

  mutable std::mutex mutex_;
  std::string problem_ = "etcd has not answered yet";
  std::string warning_;
  std::jthread thread_;
};

}  // namespace perch::daemon::etcd

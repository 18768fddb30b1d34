#pragma once

// An etcd cluster that the operator runs. Perch changes nothing about it, and only checks that it will do.

#include <mutex>
#include <thread>

#include "daemon/node_config.h"

namespace perch::daemon::etcd {

// Passes if some endpoint has a quorum, and none that answers would refuse Perch's largest transaction.
Result<> check_external(const EtcdCluster& cluster);

// Repeats that check until it passes. After a loss of power, etcd may start later than the controllers.
class ExternalCheck {
 public:
  explicit ExternalCheck(const EtcdCluster& cluster);

  // Empty once it has passed. From any thread.
  [[nodiscard]] std::string problem() const;

 private:
  mutable std::mutex mutex_;
  std::string problem_ = "etcd has not answered yet";
  std::jthread thread_;
};

}  // namespace perch::daemon::etcd

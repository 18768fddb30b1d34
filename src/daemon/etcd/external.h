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

// Repeats that check until it passes, and claims the prefix. After a loss of power, etcd may start later than
// the controllers.
class ExternalCheck {
 public:
  explicit ExternalCheck(const NodeConfig& config);

  // Empty once it has passed, unless this controller has been revoked. From any thread.
  [[nodiscard]] std::string problem() const;

 private:
  void report(const std::string& problem);

  mutable std::mutex mutex_;
  std::string problem_ = "etcd has not answered yet";
  std::jthread thread_;
};

}  // namespace perch::daemon::etcd

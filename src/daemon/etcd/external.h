#pragma once

// An etcd cluster that the operator runs. Perch changes nothing about it. It only checks that the cluster
// will do, that the prefix is this site's, and which of the endpoints belong to it.

#include <mutex>
#include <thread>

#include "daemon/etcd/cluster_identity.h"
#include "daemon/node_config.h"

namespace perch::daemon::etcd {

// By their kind in the status. None of them stops a controller.
using Warnings = std::map<std::string, std::string>;

// Passes if the site's cluster has a quorum, and no member that answers would refuse Perch's largest
// transaction. Fails if another site has claimed the prefix. Writes nothing.
Result<Warnings> check_external(const NodeConfig& config);

// Repeats check_external() until it passes, and claims the prefix. After a loss of power, etcd may start
// later than the controllers.
class ExternalCheck {
 public:
  explicit ExternalCheck(const NodeConfig& config);

  // All from any thread. The problem is empty once it has passed, unless this controller has been revoked.
  [[nodiscard]] std::string problem() const;
  [[nodiscard]] ClusterIdentity identity() const;  // once it has passed, and then for good
  [[nodiscard]] Warnings warnings() const;
  [[nodiscard]] std::string strangers() const;  // the warning of endpoints of other clusters, if any

 private:
  void run(const NodeConfig& config, const std::stop_token& stop);
  void report(const std::string& problem);

  mutable std::mutex mutex_;
  std::string problem_ = "etcd has not answered yet";
  ClusterIdentity identity_;
  Warnings warnings_;
  std::jthread thread_;
};

}  // namespace perch::daemon::etcd

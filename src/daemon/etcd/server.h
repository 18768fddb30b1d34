#pragma once

// The processes of this controller's member: etcd, and with TLS its proxy. Both end when this is destroyed.

#include "daemon/child.h"
#include "daemon/node_config.h"

namespace perch::daemon::etcd {

struct Server {
  // `flags` say how it comes by its cluster.
  static Result<Server> start(const NodeConfig& config, const std::filesystem::path& program,
                              std::vector<std::string> flags);

  [[nodiscard]] bool has_lost_proxy() const { return proxy && proxy->wait(); }

  std::unique_ptr<Child> proxy;
  std::unique_ptr<Child> etcd;
};

// Fails while an earlier member, which may have been killed a moment ago, or anything else is in the way.
Result<> check_ports_are_free(const NodeConfig& config);

}  // namespace perch::daemon::etcd

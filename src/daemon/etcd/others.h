#pragma once

#include <vector>

#include "daemon/etcd/client.h"
#include "daemon/etcd/standing.h"
#include "daemon/node_config.h"
#include "security/api_connections.h"

namespace perch::daemon::etcd {

// Where on the API's port a controller gives its Standing.
inline constexpr const char* kStandingPath = "/v1/etcd";

// The site's other controllers. Each call asks them all at once, and returns within a second or so.
class Others {
 public:
  explicit Others(const NodeConfig& config);

  // Of those that answer.
  std::vector<Standing> standings();

  // A member that is part of a quorum, or null.
  Client* find_quorum();

 private:
  struct Other {
    controller::Peer peer;
    Client etcd;
  };

  [[nodiscard]] std::optional<Standing> standing_of(const controller::Peer& peer);

  const NodeConfig& config_;
  security::ApiConnections api_;
  std::vector<Other> others_;
};

}  // namespace perch::daemon::etcd

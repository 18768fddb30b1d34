#pragma once

#include <vector>

#include "daemon/etcd/client.h"
#include "daemon/etcd/standing.h"
#include "daemon/node_config.h"
#include "security/api_connections.h"

namespace perch::daemon::etcd {

// Where on the API's port a controller gives its Standing.
inline constexpr const char* kStandingPath = "/v1/etcd";

// The site's other controllers, at the addresses that `record` has for them or else node.yaml.
class Others {
 public:
  Others(const NodeConfig& config, const Record& record) : config_(config), record_(record) {}

  // Of those that answer. With `files_are_new`, one that is not where `record` has it is sought at its
  // address in node.yaml.
  std::vector<Standing> standings(bool files_are_new);

  // Of whichever controller is there. Only after standings().
  std::optional<Standing> standing_at(Ipv4Address address);

  // A member that has just committed an entry. So every earlier write is now on a quorum of the members that
  // are running, and its list of members is up to date.
  [[nodiscard]] std::optional<Client> find_quorum(const std::vector<Standing>& standings) const;

 private:
  [[nodiscard]] Ipv4Address address_of(const std::string& name) const;
  std::optional<Standing> standing_of(const controller::Peer& peer, bool files_are_new);

  const NodeConfig& config_;
  const Record& record_;
  std::optional<security::ApiConnections> api_;
  size_t revoked_ = 0;  // when its connections were made
};

}  // namespace perch::daemon::etcd

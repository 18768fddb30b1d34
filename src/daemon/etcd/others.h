#pragma once

#include <functional>
#include <vector>

#include "daemon/etcd/client.h"
#include "daemon/etcd/standing.h"
#include "daemon/etcd/version.h"
#include "daemon/node_config.h"
#include "security/api_connections.h"

namespace perch::daemon::etcd {

// Where on the API's port a controller gives its Standing.
inline constexpr const char* kStandingPath = "/v1/etcd";

// The site's other controllers, at the addresses that `record` has for them or else node.yaml.
class Others {
 public:
  Others(const NodeConfig& config, const Record& record) : config_(config), record_(record) {}

  // Whether this controller's files are newer than its record of that controller at that address.
  using IsFormer = std::function<bool(const std::string&, Ipv4Address)>;

  // Of those that answer. One that does not at a former address is sought at that in node.yaml.
  std::vector<Standing> standings(const IsFormer& is_former);

  // Of whichever controller is there. Only after standings().
  std::optional<Standing> standing_at(Ipv4Address address);

  // A member that has just committed an entry. So every earlier write is now on a quorum of the members that
  // are running, and its list of members is up to date.
  [[nodiscard]] std::optional<Client> find_quorum(const std::vector<Standing>& standings) const;

  // Among the etcd members of those that vote.
  [[nodiscard]] Result<Version> oldest_version(const std::vector<Standing>& standings) const;

  // Where a controller last gave its standing.
  [[nodiscard]] Ipv4Address found_at(const Standing& other) const { return found_at_.at(other.name); }

 private:
  [[nodiscard]] Ipv4Address address_of(const std::string& name) const;
  std::optional<std::pair<Standing, Ipv4Address>> standing_of(const controller::Peer& peer,
                                                              const IsFormer& is_former);

  const NodeConfig& config_;
  const Record& record_;
  std::optional<security::ApiConnections> api_;
  std::map<std::string, Ipv4Address> found_at_;  // by the last standings()
  size_t revoked_ = 0;                           // when its connections were made
};

}  // namespace perch::daemon::etcd

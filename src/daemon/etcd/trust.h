#pragma once

// Which machines may be members of etcd, once a controller's certificate has been revoked.
//
// etcd's proxy reads the revocation list only when a connection is made. Those that exist stay, and
// a member that cannot be reached still counts toward the quorum. The list has only serial numbers, so the
// controllers pass their certificates around in their Records. Each is signed, so it does not matter who
// tells of it.

#include <mutex>
#include <set>

#include "daemon/etcd/standing.h"
#include "daemon/node_config.h"

namespace perch::daemon::etcd {

class Trust {
 public:
  Trust(const NodeConfig& config, const std::set<std::string>& certificates);

  // Keeps those that are a controller's of this site.
  void learn(const std::set<std::string>& certificates);
  [[nodiscard]] std::set<std::string> certificates() const;

  // Takes up their revocation lists. Returns whether those have revoked anything new.
  bool learn_revocations(const std::vector<Standing>& others);

  // How many of the certificates are revoked.
  [[nodiscard]] size_t revoked() const;

  // Whether the address has a certificate that is not revoked, or nobody's is. With `name`, only that
  // controller's counts. From any thread.
  [[nodiscard]] bool admits(Ipv4Address address, std::optional<std::string_view> name = {}) const;

  // Whether a majority of the voters have this controller's certificate on disk, or none is revoked. If they
  // have not, they would take it for a thief as soon as it fell silent.
  [[nodiscard]] bool is_known_to_most(const std::vector<Standing>& others, size_t voters) const;

  // Brings the proxy's copy of the list up to date.
  Result<> save_list();

 private:
  const NodeConfig& config_;
  mutable std::mutex mutex_;
  std::map<std::string, security::Acquaintance> known_;  // by PEM
  std::optional<std::string> saved_list_;
};

}  // namespace perch::daemon::etcd

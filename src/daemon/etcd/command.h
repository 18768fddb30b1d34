#pragma once

#include <string>
#include <vector>

#include "daemon/child.h"
#include "daemon/node_config.h"

namespace perch::daemon::etcd {

// A transaction at its largest, with 64 bytes to encode each operation.
inline constexpr size_t kMaxRequestBytes =
    controller::kMaxTransactionBytes + controller::kMaxTransactionOps * 64;

inline constexpr int64_t kQuotaBytes = int64_t{2} << 30;

inline std::string_view url_scheme(const NodeConfig& config) {
  return config.insecure ? "http://" : "https://";
}

std::string peer_url(const NodeConfig& config, Ipv4Address controller);

std::filesystem::path etcd_folder(const std::filesystem::path& data_dir);
std::filesystem::path revocations_file(const NodeConfig& config);  // the proxy's copy of the list

// Where a member with TLS listens, behind tls_proxy.h. etcd wants each name to look like a host and a port.
std::filesystem::path sockets_folder(const NodeConfig& config);
inline constexpr std::string_view kPeerSocket = "peer:0";
inline constexpr std::string_view kClientSocket = "client:0";

// Runs this controller's member. `start` are the flags that say how it comes by its cluster.
Command etcd_command(const NodeConfig& config, const std::filesystem::path& program,
                     std::vector<std::string> start);

}  // namespace perch::daemon::etcd

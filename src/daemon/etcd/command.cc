#include "daemon/etcd/command.h"

#include "security/authority.h"

namespace perch::daemon::etcd {
namespace {

// An election starts after one to two timeouts of silence. With pre-vote a needless one changes nothing.
constexpr int kHeartbeatMillis = 50;
constexpr int kElectionMillis = 500;

// These are for the connections that the member makes. Those that it takes come through the proxy.
void add_tls_flags(const NodeConfig& config, std::vector<std::string>& flags) {
  const std::string key = absolute(config.key_file);
  flags.insert(flags.end(), {"--peer-cert-file=" + key, "--peer-key-file=" + key,
                             "--peer-trusted-ca-file=" + absolute(config.ca_file).string(),
                             fmt::format("--peer-cert-allowed-hostname={}", security::kControllerHostname)});
}

}  // namespace

std::string peer_url(const NodeConfig& config, Ipv4Address controller) {
  return fmt::format("{}{}:{}", url_scheme(config), controller, config.etcd_peer_port);
}

std::filesystem::path etcd_folder(const std::filesystem::path& data_dir) { return data_dir / "etcd"; }

std::filesystem::path revocations_file(const NodeConfig& config) { return config.data_dir / "revoked.pem"; }

std::filesystem::path sockets_folder(const NodeConfig& config) { return config.data_dir / "sockets"; }

Command etcd_command(const NodeConfig& config, const std::filesystem::path& program,
                     std::vector<std::string> start) {
  const std::string client_url =
      fmt::format("{}{}:{}", url_scheme(config), config.address, config.etcd_client_port);
  const auto listen_at = [&](const std::string& url, std::string_view socket) {
    return config.insecure ? url : fmt::format("unix://{}", socket);
  };
  std::vector<std::string> flags{
      "--name=" + config.name,
      "--data-dir=" + absolute(etcd_folder(config.data_dir)).string(),
      "--listen-peer-urls=" + listen_at(peer_url(config, config.address), kPeerSocket),
      "--initial-advertise-peer-urls=" + peer_url(config, config.address),
      "--listen-client-urls=" + listen_at(client_url, kClientSocket),
      "--advertise-client-urls=" + client_url,
      "--enable-grpc-gateway=false",
      "--pre-vote",
      fmt::format("--heartbeat-interval={}", kHeartbeatMillis),
      fmt::format("--election-timeout={}", kElectionMillis),
      // The check would refuse a learner while any voter is down. membership.h has our own rule.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      fmt::format("--quota-backend-bytes={}", kQuotaBytes),
      "--snapshot-count=10000",
      fmt::format("--max-txn-ops={}", controller::kMaxTransactionOps),
      fmt::format("--max-request-bytes={}", kMaxRequestBytes),
      "--logger=zap",
      "--log-outputs=stderr",
      config.log_level <= spdlog::level::debug ? "--log-level=info" : "--log-level=error",
  };
  if (!config.insecure) add_tls_flags(config, flags);
  flags.insert(flags.end(), start.begin(), start.end());
  // None of our environment: an ETCD_ variable or a proxy there would change what it does.
  return {.program = absolute(program),
          .arguments = std::move(flags),
          .environment = std::vector<std::string>{"GOMAXPROCS=2"},
          .folder = config.insecure ? "" : sockets_folder(config)};
}

}  // namespace perch::daemon::etcd

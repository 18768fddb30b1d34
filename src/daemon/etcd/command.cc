#include "daemon/etcd/command.h"

#include "security/authority.h"

namespace perch::daemon::etcd {
namespace {

// An election starts after one to two timeouts of silence. With pre-vote a needless one changes nothing.
constexpr int kHeartbeatMillis = 50;
constexpr int kElectionMillis = 500;

// Only a controller's certificate gets in, as a client or as a member.
void add_tls_flags(const NodeConfig& config, std::vector<std::string>& flags) {
  for (const std::string side : {"--", "--peer-"}) {
    flags.insert(
        flags.end(),
        {side + "cert-file=" + config.key_file.string(), side + "key-file=" + config.key_file.string(),
         side + "trusted-ca-file=" + config.ca_file.string(), side + "client-cert-auth"});
  }
  flags.push_back(fmt::format("--client-cert-allowed-hostname={}", security::kControllerHostname));
  flags.push_back(fmt::format("--peer-cert-allowed-hostname={}", security::kControllerHostname));
  // etcd does not bind its own connections, so on a machine with several addresses they may come from any.
  flags.emplace_back("--experimental-peer-skip-client-san-verification");
  flags.push_back("--client-crl-file=" + revocations_file(config).string());
  flags.push_back("--peer-crl-file=" + revocations_file(config).string());
}

}  // namespace

std::string peer_url(const NodeConfig& config, Ipv4Address controller) {
  return fmt::format("{}{}:{}", url_scheme(config), controller, config.etcd_peer_port);
}

std::filesystem::path etcd_folder(const NodeConfig& config) { return config.data_dir / "etcd"; }

std::filesystem::path revocations_file(const NodeConfig& config) { return config.data_dir / "revoked.pem"; }

Command etcd_command(const NodeConfig& config, std::filesystem::path program,
                     std::vector<std::string> start) {
  const std::string client_url =
      fmt::format("{}{}:{}", url_scheme(config), config.address, config.etcd_client_port);
  std::vector<std::string> flags{
      "--name=" + config.name,
      "--data-dir=" + etcd_folder(config).string(),
      "--listen-peer-urls=" + peer_url(config, config.address),
      "--initial-advertise-peer-urls=" + peer_url(config, config.address),
      "--listen-client-urls=" + client_url,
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
  return {std::move(program), std::move(flags), std::vector<std::string>{"GOMAXPROCS=2"}};
}

}  // namespace perch::daemon::etcd

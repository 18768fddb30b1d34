#include "daemon/etcd/client.h"

#include <mutex>

#include <grpcpp/create_channel.h>
#include <netinet/in.h>

#include "daemon/etcd/dial_screen.h"

namespace perch::daemon::etcd {
namespace {

// One for the process, as a call may outlive its channel. If it cannot listen, nothing connects.
Endpoint screen_for(const std::shared_ptr<const security::Credentials>& credentials) {
  static std::mutex mutex;
  static std::optional<DialScreen> screen;
  static Endpoint endpoint{{INADDR_LOOPBACK}, 0};
  const std::scoped_lock lock(mutex);
  if (screen) return endpoint;
  if (auto listener = DialScreen::listen(credentials->identity().address)) {
    endpoint = listener->endpoint;
    screen.emplace(std::move(listener->socket), credentials);
  }
  return endpoint;
}

}  // namespace

std::shared_ptr<grpc::Channel> open_channel(const std::string& endpoint, const std::optional<EtcdTls>& tls) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  const auto credentials = tls ? grpc::SslCredentials({tls->authority, tls->key, tls->certificate})
                               : grpc::InsecureChannelCredentials();
  const std::optional<Endpoint> member = Endpoint::parse(endpoint);
  std::string target = (member ? "ipv4:" : "dns:///") + endpoint;
  if (member && tls && tls->site && member->address != tls->site->identity().address) {
    // Not by GRPC_ARG_HTTP_PROXY, which `no_proxy` in the environment would undo.
    arguments.SetString("grpc.http_connect_server", endpoint);
    arguments.SetSslTargetNameOverride(to_string(member->address));
    target = "ipv4:" + to_string(screen_for(tls->site));
  }
  return grpc::CreateCustomChannel(target, credentials, arguments);
}

std::optional<EtcdTls> own_tls(const NodeConfig& config) {
  const auto& own = config.credentials;
  return own ? std::optional(EtcdTls{own->authority_pem(), own->certificate_pem(), own->key_pem(), own})
             : std::nullopt;
}

gpr_timespec deadline_in(Duration timeout) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
}

void limit_call(grpc::ClientContext& context, Duration timeout) {
  context.set_deadline(deadline_in(timeout));
  context.AddMetadata("hasleader", "true");
}

pb::RangeRequest quorum_probe(const std::string& prefix) {
  pb::RangeRequest request;
  request.set_key(prefix + "probe");
  return request;
}

bool Client::commit_nothing() {
  pb::DeleteRangeRequest request;
  request.set_key(quorum_probe().key());
  return static_cast<bool>(call(&pb::KV::Stub::DeleteRange, request));
}

}  // namespace perch::daemon::etcd

#include "daemon/etcd/client.h"

#include <grpcpp/create_channel.h>

namespace perch::daemon::etcd {

std::shared_ptr<grpc::Channel> open_channel(const std::string& endpoint, const std::optional<EtcdTls>& tls) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  const auto credentials = tls ? grpc::SslCredentials({tls->authority, tls->key, tls->certificate})
                               : grpc::InsecureChannelCredentials();
  return grpc::CreateCustomChannel((Endpoint::parse(endpoint) ? "ipv4:" : "dns:///") + endpoint, credentials,
                                   arguments);
}

std::optional<EtcdTls> own_tls(const NodeConfig& config) {
  const auto& own = config.credentials;
  return own ? std::optional(EtcdTls{own->authority_pem(), own->certificate_pem(), own->key_pem()})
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

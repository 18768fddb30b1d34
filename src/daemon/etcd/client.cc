#include "daemon/etcd/client.h"

#include <grpcpp/create_channel.h>

namespace perch::daemon::etcd {
namespace {

constexpr Duration kReadTimeout = 500ms;
constexpr Duration kChangeTimeout = 2s;

std::shared_ptr<grpc::ChannelCredentials> channel_credentials(const security::Credentials* own) {
  if (own == nullptr) return grpc::InsecureChannelCredentials();
  return grpc::SslCredentials({own->authority_pem(), own->key_pem(), own->certificate_pem()});
}

}  // namespace

std::shared_ptr<grpc::Channel> open_channel(Endpoint member, const security::Credentials* credentials) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  return grpc::CreateCustomChannel("ipv4:" + to_string(member), channel_credentials(credentials), arguments);
}

gpr_timespec deadline_in(Duration timeout) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
}

void limit_call(grpc::ClientContext& context, Duration timeout, bool needs_leader) {
  context.set_deadline(deadline_in(timeout));
  if (needs_leader) context.AddMetadata("hasleader", "true");
}

pb::RangeRequest quorum_probe() {
  pb::RangeRequest request;
  request.set_key("probe");
  return request;
}

template <class Stub, class Request, class Response>
Result<Response> Client::call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                              const Request& request, Duration timeout, bool needs_leader) {
  if (!channel_) channel_ = open_channel(member_, credentials_);
  Stub stub(channel_);
  grpc::ClientContext context;
  limit_call(context, timeout, needs_leader);
  Response response;
  const grpc::Status status = (stub.*method)(&context, request, &response);
  if (status.ok()) return response;
  channel_.reset();
  return fail("etcd at {}: {}", member_, status.error_message());
}

bool Client::commit_nothing() {
  pb::DeleteRangeRequest request;
  request.set_key(quorum_probe().key());
  return static_cast<bool>(call(&pb::KV::Stub::DeleteRange, request, kChangeTimeout));
}

Result<pb::PutResponse> Client::put(const std::string& key) {
  pb::PutRequest request;
  request.set_key(key);
  return call(&pb::KV::Stub::Put, request, kChangeTimeout);
}

Result<pb::StatusResponse> Client::status() {
  return call(&pb::Maintenance::Stub::Status, pb::StatusRequest(), kReadTimeout, /*needs_leader=*/false);
}

Result<pb::MemberListResponse> Client::members() {
  return call(&pb::Cluster::Stub::MemberList, pb::MemberListRequest(), kReadTimeout);
}

Result<pb::MemberAddResponse> Client::add_learner(const std::string& peer_url) {
  pb::MemberAddRequest request;
  request.add_peerurls(peer_url);
  request.set_islearner(true);
  return call(&pb::Cluster::Stub::MemberAdd, request, kChangeTimeout);
}

Result<pb::MemberPromoteResponse> Client::promote(uint64_t id) {
  pb::MemberPromoteRequest request;
  request.set_id(id);
  return call(&pb::Cluster::Stub::MemberPromote, request, kChangeTimeout);
}

Result<pb::MemberUpdateResponse> Client::set_peer_url(uint64_t id, const std::string& peer_url) {
  pb::MemberUpdateRequest request;
  request.set_id(id);
  request.add_peerurls(peer_url);
  return call(&pb::Cluster::Stub::MemberUpdate, request, kChangeTimeout);
}

Result<pb::MemberRemoveResponse> Client::remove(uint64_t id) {
  pb::MemberRemoveRequest request;
  request.set_id(id);
  return call(&pb::Cluster::Stub::MemberRemove, request, kChangeTimeout);
}

}  // namespace perch::daemon::etcd

#pragma once

#include <memory>

#include <grpcpp/channel.h>

#include "daemon/node_config.h"
#include "etcd/rpc.grpc.pb.h"

namespace perch::daemon::etcd {

namespace pb = etcdserverpb;

// The error of a member that knows of no leader. It has done nothing with the request.
inline constexpr std::string_view kNoLeader = "etcdserver: no leader";

// How the error of a read at a revision that is gone ends.
inline constexpr std::string_view kCompacted = "revision has been compacted";

// A connection of its own, made at the first call, and so free of any backoff that an earlier one ran into.
std::shared_ptr<grpc::Channel> open_channel(const std::string& endpoint, const std::optional<EtcdTls>& tls);

// For the members that controllers run.
std::optional<EtcdTls> own_tls(const NodeConfig& config);

gpr_timespec deadline_in(Duration timeout);

// Makes a call fail after `timeout`, and at once if the member has no leader.
void limit_call(grpc::ClientContext& context, Duration timeout);

// A read of nothing. Only a voter that is in touch with a quorum, and up to date, can answer it.
pb::RangeRequest quorum_probe(const std::string& prefix = "");

// Blocking calls to one member, for looking after the cluster.
class Client {
 public:
  Client(Ipv4Address controller, const NodeConfig& config)
      : member_(to_string(Endpoint{controller, config.etcd_client_port})), tls_(own_tls(config)) {}
  Client(std::string endpoint, std::optional<EtcdTls> tls)
      : member_(std::move(endpoint)), tls_(std::move(tls)) {}

  bool answers_probe() { return static_cast<bool>(call(&pb::KV::Stub::Range, quorum_probe())); }
  bool commit_nothing();  // an entry in the log that changes no key
  Result<pb::StatusResponse> status() { return call(&pb::Maintenance::Stub::Status, {}); }
  [[nodiscard]] const std::string& endpoint() const { return member_; }
  [[nodiscard]] bool is_connecting() const {
    return channel_ && channel_->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_CONNECTING;
  }
  [[nodiscard]] const grpc::Status& last_status() const { return status_; }

  template <class Stub, class Request, class Response>
  Result<Response> call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                        const std::type_identity_t<Request>& request, Duration timeout = 2s) {
    if (!channel_) channel_ = open_channel(member_, tls_);
    grpc::ClientContext context;
    limit_call(context, timeout);
    Response response;
    status_ = (Stub(channel_).*method)(&context, request, &response);
    if (status_.ok()) return response;
    // A connection is left to open, as it may take longer than a call: its first name server may be down.
    if (!is_connecting()) channel_.reset();
    return fail("etcd at {}: {}", member_, status_.error_message());
  }

 private:
  std::string member_;
  std::optional<EtcdTls> tls_;
  std::shared_ptr<grpc::Channel> channel_;
  grpc::Status status_;
};

}  // namespace perch::daemon::etcd

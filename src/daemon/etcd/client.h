#pragma once

#include <memory>

#include <grpcpp/channel.h>

#include "base/address.h"
#include "base/result.h"
#include "base/time.h"
#include "etcd/rpc.grpc.pb.h"
#include "security/credentials.h"

namespace perch::daemon::etcd {

namespace pb = etcdserverpb;

// The error of a member that knows of no leader. It has done nothing with the request.
inline constexpr std::string_view kNoLeader = "etcdserver: no leader";

// A connection of its own, made at the first call, and so free of any backoff that an earlier one ran into.
std::shared_ptr<grpc::Channel> open_channel(Endpoint member, const security::Credentials* credentials);

gpr_timespec deadline_in(Duration timeout);

// Makes a call fail after `timeout`, and at once if the member has no leader and needs one.
void limit_call(grpc::ClientContext& context, Duration timeout, bool needs_leader = true);

// A read of nothing. Only a voter that is in touch with a quorum, and up to date, can answer it.
pb::RangeRequest quorum_probe();

// Blocking calls to one member, for looking after the membership.
class Client {
 public:
  Client(Endpoint member, const security::Credentials* credentials)
      : member_(member), credentials_(credentials) {}

  bool commit_nothing();  // an entry in the log that changes no key
  Result<pb::PutResponse> put(const std::string& key);
  Result<pb::StatusResponse> status();
  Result<pb::MemberListResponse> members();
  Result<pb::MemberAddResponse> add_learner(const std::string& peer_url);
  Result<pb::MemberPromoteResponse> promote(uint64_t id);
  Result<pb::MemberUpdateResponse> set_peer_url(uint64_t id, const std::string& peer_url);
  Result<pb::MemberRemoveResponse> remove(uint64_t id);

 private:
  template <class Stub, class Request, class Response>
  Result<Response> call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                        const Request& request, Duration timeout, bool needs_leader = true);

  Endpoint member_;
  const security::Credentials* credentials_;
  std::shared_ptr<grpc::Channel> channel_;
};

}  // namespace perch::daemon::etcd

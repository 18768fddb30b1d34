#pragma once

// The controller's Store, on etcd.
//
// Requests go only to a member that has just proved, by a linearizable read, that it is part of a quorum.
// That member is probed all the time, unless it has just answered all requests. When a probe fails, all
// members are, and the first to answer takes its place. Meanwhile requests wait here, where they can still be
// refused with certainty. A transaction that has left is sent again only if etcd said that it did nothing
// with it.
//
// A probe that is late has failed, but one such is left running and counts if it is answered after all. So a
// member that is merely slow, or slow to connect to, is used when there is no better one.
//
// A read goes by pages, all at the revision of the first, so that no call's time grows with the site.
//
// The controller's own member is preferred, so that no write is in doubt because another machine has died.

#include <list>
#include <optional>
#include <vector>

#include "controller/store/store.h"
#include "daemon/etcd/client.h"
#include "daemon/etcd/cluster_identity.h"
#include "daemon/etcd/completions.h"
#include "daemon/etcd/pulse.h"

namespace perch::daemon::etcd {

// What an answer must pass to be believed. Both are optional.
struct Safeguards {
  // Of the only cluster to use. It is asked for only once some member may be used.
  std::function<ClusterIdentity()> identity;

  // Whether a quorum of these members is enough disks. A commit's outcome is unknown unless the list, as it
  // is just afterwards, passes.
  std::function<bool(const pb::MemberListResponse&)> is_durable;
};

class EtcdStore final : public controller::Store {
 public:
  using Permit = std::function<bool(const std::string& endpoint)>;

  // Sends nothing to a member unless `may_use` says yes. All calls are made on the loop's thread, and the
  // loop must have stopped before this is destroyed.
  EtcdStore(EtcdCluster cluster, runtime::EventLoop& loop, Permit may_use, Safeguards safeguards = {});
  ~EtcdStore() override;

  void read(std::string prefix, std::function<void(Result<controller::Listing>)> done) override;
  void commit(controller::Transaction transaction, std::function<void(controller::Commit)> done) override;
  void begin_long_step(const std::string& leader) override { pulse_.begin_step(leader); }
  void end_long_step() override { pulse_.end_step(); }

 private:
  struct Call;
  struct Request;

  struct Member {
    std::string endpoint;
    std::shared_ptr<grpc::Channel> channel;
    std::shared_ptr<pb::KV::Stub> stub;  // on that channel
    std::shared_ptr<Call> probe;
    std::shared_ptr<Call> late_probe;
    int probe_ticks = 0;         // since `probe` was sent
    int failed_probes = 0;       // in a row
    bool has_answered = false;   // a request, since the last tick
    Time lost_at = Time::min();  // while it was the chosen one

    void use(const std::shared_ptr<grpc::Channel>& next);  // null disconnects
  };

  void tick();
  void probe(Member& member);
  void give_up_on_probe(Member& member);
  void on_probed(Member& member, const std::shared_ptr<Call>& call, const pb::TxnResponse& response);
  void note_quorum_at(Member& member, uint64_t term);
  void note_failure_of(Member& member, const std::string& reason);
  void require_own_cluster(pb::TxnRequest& transaction) const;
  [[nodiscard]] bool is_of_other_cluster(const pb::TxnResponse& response, bool is_read) const;
  void abandon_lost_calls();
  [[nodiscard]] bool is_preferred(const Member& member) const;

  void read_on(std::string prefix, pb::TxnRequest page, controller::Listing listing,
               std::function<void(Result<controller::Listing>)> done);
  void submit(pb::TxnRequest transaction, std::function<void(Request&)> done);
  void send_waiting();
  void refuse_overdue();
  void send(const std::shared_ptr<Request>& request);
  void on_answered(const std::shared_ptr<Request>& request);
  void confirm(const std::shared_ptr<Request>& request);
  void finish(const std::shared_ptr<Request>& request);

  EtcdCluster cluster_;
  runtime::EventLoop& loop_;
  Permit may_use_;
  Safeguards safeguards_;
  std::vector<Member> members_;
  Member* chosen_ = nullptr;
  uint64_t term_ = 0;  // Raft's
  std::list<std::shared_ptr<Request>> requests_;
  std::unique_ptr<grpc::Alarm> timer_;  // outlives the queue: gRPC may still use one that is just going off
  Completions completions_;
  Pulse pulse_{cluster_.prefix};
};

}  // namespace perch::daemon::etcd

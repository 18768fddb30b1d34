// Which answers the store believes, on members of etcd that are played.

#include <thread>

#include <grpcpp/server_builder.h>
#include <gtest/gtest.h>

#include "daemon/etcd/etcd_store.h"
#include "running_loop.h"

namespace perch::daemon::etcd {
namespace {

using controller::Commit;
using controller::Outcome;

constexpr ClusterIdentity kOurs{.cluster = 7, .claimed_at = 2};

class PlayedMember final : public pb::KV::Service, public pb::Cluster::Service {
 public:
  explicit PlayedMember(ClusterIdentity identity, Duration delay = {}) : identity_(identity), delay_(delay) {}
  PlayedMember(const PlayedMember&) = delete;
  PlayedMember& operator=(const PlayedMember&) = delete;
  ~PlayedMember() override { server_->Shutdown(); }

  [[nodiscard]] std::string endpoint() const { return fmt::format("{}:{}", test::own_address(), port_); }

  std::atomic<int> writes = 0;
  std::atomic<int> voters = 3;

 private:
  grpc::Status Txn(grpc::ServerContext* /*context*/, const pb::TxnRequest* request,
                   pb::TxnResponse* response) override {
    std::this_thread::sleep_for(delay_);
    response->mutable_header()->set_cluster_id(identity_.cluster);
    response->set_succeeded(std::ranges::all_of(request->compare(), [&](const pb::Compare& compare) {
      return compare.create_revision() == identity_.claimed_at;
    }));
    if (response->succeeded() && request->success(0).has_request_put()) ++writes;
    return grpc::Status::OK;
  }

  grpc::Status MemberList(grpc::ServerContext* /*context*/, const pb::MemberListRequest* /*request*/,
                          pb::MemberListResponse* list) override {
    while (list->members_size() < voters) list->add_members();
    return grpc::Status::OK;
  }

  ClusterIdentity identity_;
  Duration delay_;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_ =
      grpc::ServerBuilder()
          .AddListeningPort(endpoint(), grpc::InsecureServerCredentials(), &port_)
          .RegisterService(static_cast<pb::KV::Service*>(this))
          .RegisterService(static_cast<pb::Cluster::Service*>(this))
          .BuildAndStart();
};

class RunningStore {
 public:
  RunningStore(const std::vector<std::string>& endpoints, const Safeguards& safeguards) {
    running_.await<bool>([&](auto done) {
      store_.emplace(
          EtcdCluster{.endpoints = endpoints}, running_.loop(), [](const std::string&) { return true; },
          safeguards);
      done(true);
    });
  }
  RunningStore(const RunningStore&) = delete;
  RunningStore& operator=(const RunningStore&) = delete;
  ~RunningStore() { running_.stop(); }

  // What is refused has not been sent.
  Outcome put(int tries = 30) {
    Outcome outcome = Outcome::refused;
    while (outcome == Outcome::refused && tries-- > 0)
      outcome = running_.await<Commit>([&](auto done) {
                          store_->commit({.puts = {{"key", ""}}}, done);
                        })
                    .outcome;
    return outcome;
  }

 private:
  test::RunningLoop running_;
  std::optional<EtcdStore> store_;
};

TEST(Safeguards, NothingIsWrittenToAnotherClusterEvenIfItHasOurIdOrAnswersFirst) {
  PlayedMember stranger({.cluster = 8, .claimed_at = kOurs.claimed_at});
  PlayedMember founded_anew({.cluster = kOurs.cluster});
  PlayedMember ours(kOurs, 100ms);
  const Safeguards safeguards{.identity = [] { return kOurs; }};
  EXPECT_EQ(RunningStore({stranger.endpoint(), founded_anew.endpoint()}, safeguards).put(1),
            Outcome::refused);
  EXPECT_EQ(RunningStore({stranger.endpoint(), founded_anew.endpoint(), ours.endpoint()}, safeguards).put(),
            Outcome::committed);
  EXPECT_EQ(stranger.writes + founded_anew.writes, 0);
  EXPECT_EQ(ours.writes, 1);
}

TEST(Safeguards, ACommitAmongTooFewVotersIsNotAcknowledged) {
  PlayedMember member(kOurs);
  RunningStore store({member.endpoint()}, {.is_durable = [](const pb::MemberListResponse& list) {
                       return list.members_size() > 1;
                     }});
  EXPECT_EQ(store.put(), Outcome::committed);
  member.voters = 1;
  EXPECT_EQ(store.put(), Outcome::unknown);
}

TEST(Safeguards, AMemberThatAnswersEveryProbeLateIsUsedIfThereIsNoOther) {
  PlayedMember member(kOurs, 600ms);
  EXPECT_EQ(RunningStore({member.endpoint()}, {}).put(), Outcome::committed);
}

}  // namespace
}  // namespace perch::daemon::etcd

// Two voters whose leader's keys are equal, though their histories may not be.

#include "daemon/etcd/agreement.h"

#include <grpcpp/server_builder.h>
#include <gtest/gtest.h>

#include "controller/store/records.h"
#include "running_loop.h"

namespace perch::daemon::etcd {
namespace {

namespace keys = controller::keys;

// It gives no hash, so the keys are compared.
class Maintenance final : public pb::Maintenance::Service {
 public:
  grpc::Status Status(grpc::ServerContext* /*context*/, const pb::StatusRequest* /*request*/,
                      pb::StatusResponse* /*response*/) override {
    return grpc::Status::OK;
  }
};

class Voter final : public pb::KV::Service {
 public:
  Voter(int64_t revision, std::string totals) : revision_(revision) {
    entries_ = {{keys::kLeader, controller::encode(controller::LeaderRecord{})},
                {keys::kTotals, std::move(totals)}};
    server_ = grpc::ServerBuilder()
                  .AddListeningPort(fmt::format("{}:0", test::own_address()),
                                    grpc::InsecureServerCredentials(), &port_)
                  .RegisterService(this)
                  .RegisterService(&maintenance_)
                  .BuildAndStart();
  }

  [[nodiscard]] Client client() const {
    return {fmt::format("{}:{}", test::own_address(), port_), std::nullopt};
  }

  grpc::Status Range(grpc::ServerContext* /*context*/, const pb::RangeRequest* request,
                     pb::RangeResponse* response) override {
    response->mutable_header()->set_revision(revision_);
    for (const auto& [key, value] : entries_) {
      if (request->range_end().empty() && key != request->key()) continue;
      mvccpb::KeyValue& entry = *response->add_kvs();
      entry.set_key(key);
      entry.set_value(value);
    }
    return grpc::Status::OK;
  }

 private:
  int64_t revision_;
  std::map<std::string, std::string> entries_;
  int port_ = 0;
  Maintenance maintenance_;
  std::unique_ptr<grpc::Server> server_;
};

std::string after_moves(uint64_t moves) { return controller::encode(controller::Totals{.moves = moves}); }

// A call can time out on a busy machine, and the supervisor then asks again too.
bool agrees(const Voter& member, const Voter& other) {
  Client ours = member.client();
  Client theirs = other.client();
  for (int tries = 0; tries < 30; ++tries) {
    if (const Result<bool> same = shares_history(ours, theirs)) return *same;
  }
  ADD_FAILURE() << "they could not be compared";
  return false;
}

TEST(SharedHistory, IsThatOfEqualDatabases) { EXPECT_TRUE(agrees({9, after_moves(1)}, {9, after_moves(1)})); }

TEST(SharedHistory, IsNotThatOfEquallyManyOtherWrites) {
  EXPECT_FALSE(agrees({9, after_moves(1)}, {9, after_moves(2)}));
}

TEST(SharedHistory, IsNotThatOfAMemberWhichHasPassedOverWrites) {
  EXPECT_FALSE(agrees({8, after_moves(1)}, {9, after_moves(1)}));
}

TEST(SharedHistory, IsDeniedOnlyToTheDamagedOneOfTwo) {
  EXPECT_TRUE(agrees({9, after_moves(1)}, {9, "garbled"}));
  EXPECT_FALSE(agrees({9, "garbled"}, {9, after_moves(1)}));
}

}  // namespace
}  // namespace perch::daemon::etcd

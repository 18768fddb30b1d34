// The store, on a member of etcd that cannot send much in the time that a call is given.

#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>

#include "base/ids.h"
#include "daemon/etcd/etcd_store.h"
#include "running_loop.h"

namespace perch::daemon::etcd {
namespace {

using controller::Listing;

constexpr size_t kKeys = 2000;
constexpr size_t kMostBytesInTime = 1 << 20;

// Every value is rewritten after each read, and is its revision over and over. Those in the middle are long.
class SlowMember final : public pb::KV::Service {
 public:
  // The history up to `compacted` goes after the second read.
  explicit SlowMember(int64_t compacted) : compacted_(compacted) {}

  static std::string key_of(size_t number) { return fmt::format("/{:04}", number); }
  static std::string value_of(size_t number, int64_t revision) {
    return std::string(number / 100 == 10 ? kMostBytesInTime / 80 : 100, static_cast<char>(revision));
  }

  grpc::Status Range(grpc::ServerContext* /*context*/, const pb::RangeRequest* /*probe*/,
                     pb::RangeResponse* /*response*/) override {
    return grpc::Status::OK;
  }

  grpc::Status Txn(grpc::ServerContext* /*context*/, const pb::TxnRequest* read,
                   pb::TxnResponse* response) override {
    const pb::RangeRequest& range = read->success(0).request_range();
    response->set_succeeded(true);
    response->mutable_header()->set_revision(++revision_);
    const int64_t revision = range.revision() != 0 ? range.revision() : response->header().revision();
    if (revision_ > 2 && revision <= compacted_)
      return {grpc::StatusCode::OUT_OF_RANGE, "etcdserver: mvcc: required revision has been compacted"};
    pb::RangeResponse& page = *response->add_responses()->mutable_response_range();
    for (size_t number = 0; number < kKeys; ++number) {
      if (key_of(number) < range.key() || key_of(number) >= range.range_end()) continue;
      page.set_more(range.limit() != 0 && page.kvs_size() == range.limit());
      if (page.more()) break;
      mvccpb::KeyValue& entry = *page.add_kvs();
      entry.set_key(key_of(number));
      entry.set_value(value_of(number, revision));
    }
    if (page.ByteSizeLong() <= kMostBytesInTime) return grpc::Status::OK;
    return {grpc::StatusCode::DEADLINE_EXCEEDED, "Deadline Exceeded"};
  }

 private:
  int64_t compacted_;
  std::atomic<int64_t> revision_ = 0;
};

void expect_to_read_all_at_one_revision(SlowMember member) {
  int port = 0;
  const std::unique_ptr<grpc::Server> server = grpc::ServerBuilder()
                                                   .AddListeningPort(fmt::format("{}:0", test::own_address()),
                                                                     grpc::InsecureServerCredentials(), &port)
                                                   .RegisterService(&member)
                                                   .BuildAndStart();
  test::RunningLoop running;
  std::optional<EtcdStore> store;
  const auto listing = running.await<Result<Listing>>([&](auto done) {
    store.emplace(EtcdCluster{.endpoints = {fmt::format("{}:{}", test::own_address(), port)}}, running.loop(),
                  [](const std::string&) { return true; });
    store->read("/", done);
  });
  running.stop();

  ASSERT_TRUE(listing) << listing.error().message;
  ASSERT_EQ(listing->entries.size(), kKeys);
  for (size_t number = 0; const controller::Entry& entry : listing->entries) {
    ASSERT_EQ(entry.key, SlowMember::key_of(number));
    ASSERT_TRUE(entry.value == SlowMember::value_of(number++, raw(listing->revision))) << entry.key;
  }
}

TEST(SlowMember, IsReadToTheEndAndAtOneRevision) { expect_to_read_all_at_one_revision(SlowMember(0)); }

TEST(SlowMember, IsReadAgainIfItCompactsMeanwhile) { expect_to_read_all_at_one_revision(SlowMember(2)); }

}  // namespace
}  // namespace perch::daemon::etcd

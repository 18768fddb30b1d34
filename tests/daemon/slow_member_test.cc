// The store, on a member of etcd that cannot send much, or even connect, in the time that a call is given.

#include <thread>

#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>
#include <grpcpp/server_posix.h>
#include <netinet/in.h>
#include <unistd.h>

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

// Hands each connection to the server only after twice a probe's time.
class SlowListener {
 public:
  explicit SlowListener(grpc::Server& server) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    EXPECT_EQ(bind(socket_, generic, size), 0);
    EXPECT_EQ(listen(socket_, SOMAXCONN), 0);
    EXPECT_EQ(getsockname(socket_, generic, &size), 0);
    port_ = ntohs(address.sin_port);
    thread_ = std::thread([this, &server] { accept_for(server); });
  }
  SlowListener(const SlowListener&) = delete;
  SlowListener& operator=(const SlowListener&) = delete;
  ~SlowListener() {
    shutdown(socket_, SHUT_RDWR);
    thread_.join();
    close(socket_);
  }

  [[nodiscard]] std::string endpoint() const { return fmt::format("127.0.0.1:{}", port_); }

 private:
  void accept_for(grpc::Server& server) const {
    std::vector<std::jthread> handshakes;
    while (true) {
      const int connection = accept4(socket_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (connection < 0) return;
      handshakes.emplace_back([&server, connection] {
        std::this_thread::sleep_for(600ms);
        grpc::AddInsecureChannelFromFd(&server, connection);
      });
    }
  }

  int socket_ = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  uint16_t port_ = 0;
  std::thread thread_;
};

TEST(SlowMember, IsReachedThoughAConnectionTakesLongerToOpenThanAProbeMay) {
  SlowMember member(0);
  const std::unique_ptr<grpc::Server> server = grpc::ServerBuilder().RegisterService(&member).BuildAndStart();
  const SlowListener listener(*server);
  test::RunningLoop running;
  std::optional<EtcdStore> store;
  bool is_read = false;
  for (int tries = 0; tries < 30 && !is_read; ++tries) {
    is_read = static_cast<bool>(running.await<Result<Listing>>([&](auto done) {
      if (!store) {
        store.emplace(EtcdCluster{.endpoints = {listener.endpoint()}}, running.loop(),
                      [](const std::string&) { return true; });
      }
      store->read("/0000", done);
    }));
  }
  running.stop();
  EXPECT_TRUE(is_read);
}

}  // namespace
}  // namespace perch::daemon::etcd

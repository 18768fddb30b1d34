#include "daemon/etcd/etcd_store.h"

#include <csignal>

#include <grpcpp/server_builder.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include "../credentials.h"
#include "controller/store/records.h"
#include "daemon/etcd/command.h"
#include "daemon/files.h"
#include "running_loop.h"
#include "runtime/system.h"

namespace perch::daemon::etcd {
namespace {

using namespace controller;

// On a busy machine a process runs on for a while after the signal.
void freeze(const Child& child) {
  child.signal(SIGSTOP);
  waitpid(child.pid(), nullptr, WUNTRACED);
}

// A store on three real etcd members.
class Etcd : public testing::Test {
 protected:
  Etcd() {
    std::filesystem::remove_all(folder);  // a run that was killed may have had this process id
    cluster_.tls->site.reset();  // without their proxies the members speak TLS 1.3, which cannot be screened
    std::string cluster = "--initial-cluster=";
    for (uint32_t i = 0; i < 3; ++i) {
      cluster += fmt::format("{}m{}={}", i == 0 ? "" : ",", i, peer_url({}, test::own_address(i)));
    }
    for (uint32_t i = 0; i < 3; ++i) {
      const NodeConfig config{.name = fmt::format("m{}", i),
                              .address = test::own_address(i),
                              .data_dir = folder / std::to_string(i),
                              .key_file = folder / fmt::format("{}.pem", i),
                              .ca_file = folder / "ca.pem"};
      create_directories(config.data_dir);
      const security::Authority& authority = test::site_authority();
      EXPECT_TRUE(
          replace_file(config.key_file, authority.issue({config.name, Role::controller, config.address})));
      EXPECT_TRUE(replace_file(config.ca_file, authority.certificate_pem()));
      // With no proxy, since only perchd can be that.
      create_directories(sockets_folder(config));
      members.push_back(*Child::start(etcd_command(
          config, *runtime::find_program("etcd"),
          {cluster, "--listen-peer-urls=" + peer_url(config, config.address),
           fmt::format("--listen-client-urls=https://{}:{}", config.address, config.etcd_client_port),
           "--cert-file=" + config.key_file.string(), "--key-file=" + config.key_file.string(),
           "--trusted-ca-file=" + config.ca_file.string(),
           "--experimental-peer-skip-client-san-verification"})));
      endpoints.push_back({config.address, config.etcd_client_port});
      cluster_.endpoints.push_back(to_string(endpoints.back()));
    }
    running.await<bool>([&](auto done) {
      store.emplace(cluster_, running.loop(), [](const std::string&) { return true; });
      done(true);
    });
    wait_for_quorum();
  }

  ~Etcd() override {
    running.stop();
    members.clear();
    std::filesystem::remove_all(folder);
  }

  const std::shared_ptr<const security::Credentials> credentials =
      test::credentials_for({"m0", Role::controller, test::own_address()});

  Commit commit(const Transaction& transaction) {
    return running.await<Commit>([&](auto done) { store->commit(transaction, done); });
  }
  Result<Listing> read(const std::string& prefix) {
    return running.await<Result<Listing>>([&](auto done) { store->read(prefix, done); });
  }

  void wait_for_quorum() {
    for (int tries = 0; !read("/nothing"); ++tries) ASSERT_LT(tries, 40);
  }

  size_t leader() {
    for (size_t i = 0;; i = (i + 1) % 3) {
      const auto status = Client(cluster_.endpoints[i], cluster_.tls).status();
      if (status && status->leader() == status->header().member_id()) return i;
    }
  }

  const std::filesystem::path folder = testing::TempDir() + fmt::format("perch-etcd-{}", getpid());
  std::vector<std::unique_ptr<Child>> members;
  std::vector<Endpoint> endpoints;
  EtcdCluster cluster_{.tls = own_tls({.credentials = credentials})};
  test::RunningLoop running;
  std::optional<EtcdStore> store;
};

TEST_F(Etcd, ComparesAndSets) {
  const Commit first =
      commit({.compares = {{"/a/1", kAbsent}}, .puts = {{"/a/1", "x"}, {"/a/2", "y"}, {"/a0", "z"}}});
  ASSERT_EQ(first.outcome, Outcome::committed);
  EXPECT_EQ(commit({.compares = {{"/a/1", kAbsent}}, .puts = {{"/a/1", "no"}}}).outcome,
            Outcome::compare_failed);
  EXPECT_EQ(commit({.puts = {{"/a/3", "once"}, {"/a/3", "twice"}}}).outcome, Outcome::refused);
  EXPECT_EQ(commit({.compares = {{"/a/1", first.revision, "y"}}, .deletes = {"/a/1"}}).outcome,
            Outcome::compare_failed);
  EXPECT_EQ(commit({.compares = {{"/a/1", kAbsent, "x"}}, .deletes = {"/a/1"}}).outcome,
            Outcome::compare_failed);
  const Commit second = commit({.compares = {{"/a/1", first.revision, "x"}}, .deletes = {"/a/2"}});
  EXPECT_EQ(second.outcome, Outcome::committed);

  const Listing listing = *read("/a/");
  EXPECT_EQ(listing.revision, second.revision);
  ASSERT_EQ(listing.entries.size(), 1);
  EXPECT_EQ(listing.entries[0].value, "x");
  EXPECT_EQ(listing.entries[0].modified, first.revision);
  EXPECT_EQ(read("")->entries.size(), 2);
}

TEST_F(Etcd, TakesTheLargestTransactionAndRefusesALargerOne) {
  Transaction largest;
  for (size_t i = 0; i < kMaxTransactionOps; ++i) {
    const std::string key = fmt::format("/{:07}", i);
    largest.puts.push_back({key, std::string(kMaxTransactionBytes / kMaxTransactionOps - key.size(), 'x')});
  }
  // On a starved machine so large an entry can cost etcd its leader. Callers repeat what has no known
  // outcome.
  Commit result;
  for (int tries = 0; tries < 20 && result.outcome == Outcome::unknown; ++tries) {
    wait_for_quorum();
    result = commit(largest);
  }
  EXPECT_EQ(result.outcome, Outcome::committed) << result.reason;
  wait_for_quorum();
  EXPECT_EQ(read("/")->entries.size(), kMaxTransactionOps);

  largest.puts.push_back({"/one-more", ""});
  EXPECT_EQ(commit(largest).outcome, Outcome::refused);
  EXPECT_EQ(commit({.puts = {{"/huge", std::string(2 * kMaxTransactionBytes, 'x')}}}).outcome,
            Outcome::refused);
}

// Takes a pulse's beats at once, and keeps them. So their number does not depend on how fast etcd commits,
// and none can land after its pulse has ended.
class BeatRecorder final : public pb::KV::Service {
 public:
  BeatRecorder() : server_(grpc::ServerBuilder().RegisterService(this).BuildAndStart()) {}

  [[nodiscard]] std::shared_ptr<pb::KV::Stub> stub() const {
    return pb::KV::NewStub(server_->InProcessChannel({}));
  }

  std::vector<pb::TxnRequest> stop() {
    server_->Shutdown();
    return beats_;
  }

  grpc::Status Txn(grpc::ServerContext* /*context*/, const pb::TxnRequest* request,
                   pb::TxnResponse* /*response*/) override {
    const std::scoped_lock lock(mutex_);
    beats_.push_back(*request);
    return grpc::Status::OK;
  }

 private:
  std::mutex mutex_;
  std::vector<pb::TxnRequest> beats_;
  std::unique_ptr<grpc::Server> server_;
};

TEST_F(Etcd, APulseBeatsOnlyForALeaderThatIsWorkingAndNotForEver) {
  ASSERT_EQ(commit({.puts = {{keys::kLeader, "us"}}}).outcome, Outcome::committed);
  Client member(cluster_.endpoints[0], cluster_.tls);
  // Counts the beats that write something, once the real etcd is given them.
  const auto beats_while = [&](const std::string& leader, Duration longest_step, const auto& step) {
    BeatRecorder recorder;
    {
      Pulse pulse("", longest_step);
      pulse.use(recorder.stub());
      pulse.begin_step(leader);
      step();
    }
    const StoreRevision before = read(keys::kLeader)->revision;
    for (const pb::TxnRequest& beat : recorder.stop())
      EXPECT_TRUE(member.call(&pb::KV::Stub::Txn, beat, 30s));
    return raw(read(keys::kLeader)->revision) - raw(before);
  };
  const auto spin = [] {
    for (const Duration end = runtime::thread_cpu_time() + 1s; runtime::thread_cpu_time() < end;) {
    }
  };
  EXPECT_GE(beats_while("us", 10s, spin), 2);
  EXPECT_EQ(beats_while("our predecessor", 10s, spin), 0);
  EXPECT_EQ(beats_while("us", 0s, spin), 0);
  EXPECT_LE(beats_while("us", 10s, [] { std::this_thread::sleep_for(1s); }), 2);
}

TEST_F(Etcd, APulseBeatsForALeaderThatIsKeptFromItsCore) {
  ASSERT_EQ(commit({.puts = {{keys::kLeader, "us"}}}).outcome, Outcome::committed);
  const StoreRevision before = read(keys::kLeader)->revision;
  std::jthread([&] {
    Pulse pulse("");
    pulse.use(pb::KV::NewStub(open_channel(cluster_.endpoints[0], cluster_.tls)));
    pulse.begin_step("us");
    pulse.end_step();
    cpu_set_t one_core{};
    CPU_SET(sched_getcpu(), &one_core);
    sched_setaffinity(0, sizeof one_core, &one_core);
    const auto spin = [until = runtime::monotonic_now() + 2s] {
      while (runtime::monotonic_now() < until) continue;
    };
    pulse.note_commit();
    const std::array rivals{std::jthread(spin), std::jthread(spin), std::jthread(spin)};
    spin();
  }).join();
  EXPECT_GT(read(keys::kLeader)->revision, before);
}

TEST_F(Etcd, GoesOnWhileEachLeaderInTurnFallsSilentAndTellsTheTruthMeanwhile) {
  std::map<std::string, Outcome> outcomes;
  for (int round = 0; round < 3; ++round) {
    const Child& silent = *members[leader()];
    freeze(silent);
    const Time since = running.loop().now();
    for (Outcome outcome = Outcome::unknown; outcome != Outcome::committed;) {
      ASSERT_LT(running.loop().now() - since, 60s);
      const std::string key = fmt::format("/{}", outcomes.size());
      outcome = outcomes[key] = commit({.puts = {{key, ""}}}).outcome;
    }
    RecordProperty(fmt::format("outage_ms_{}", round),
                   static_cast<int>(to_millis(running.loop().now() - since)));
    silent.signal(SIGCONT);
  }

  wait_for_quorum();
  const Listing listing = *read("/");
  for (const auto& [key, outcome] : outcomes) {
    const bool stored = std::ranges::count(listing.entries, key, &Entry::key) > 0;
    EXPECT_TRUE(outcome == Outcome::unknown || stored == (outcome == Outcome::committed)) << key;
  }
}

TEST_F(Etcd, PrefersItsOwnMemberSoThatAnothersDeathLeavesNoWriteInDoubt) {
  const size_t own = leader();
  const size_t other = (own + 1) % 3;
  EtcdCluster cluster = cluster_;
  cluster.own_member = cluster.endpoints[own];
  std::atomic<bool> may_use_all = false;
  std::optional<EtcdStore> second;
  const auto put = [&] {
    return running.await<Commit>([&](auto done) { second->commit({.puts = {{"/a", ""}}}, done); }).outcome;
  };
  running.await<bool>([&](auto done) {
    second.emplace(cluster, running.loop(), [&](const std::string& member) {
      return may_use_all || member == cluster.endpoints[other];
    });
    done(true);
  });
  int tries = 0;
  while (tries < 20 && put() != Outcome::committed) ++tries;
  EXPECT_LT(tries, 20);
  may_use_all = true;
  std::this_thread::sleep_for(2s);

  freeze(*members[other]);
  EXPECT_EQ(put(), Outcome::committed);
  running.stop();
}

TEST_F(Etcd, AMinorityRefusesAndWhatItRefusedNeverAppears) {
  const size_t alone = leader();
  for (const size_t i : {1, 2}) freeze(*members[(alone + i) % 3]);
  EXPECT_FALSE(read("/"));
  EXPECT_EQ(commit({.puts = {{"/refused", ""}}}).outcome, Outcome::refused);

  for (const auto& member : members) member->signal(SIGCONT);
  wait_for_quorum();
  EXPECT_TRUE(read("/")->entries.empty());
}

}  // namespace
}  // namespace perch::daemon::etcd

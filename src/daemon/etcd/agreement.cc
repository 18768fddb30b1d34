#include "daemon/etcd/agreement.h"

#include <csignal>

#include "daemon/etcd/server.h"
#include "daemon/pause.h"

namespace perch::daemon::etcd {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kExitPatience = 30s;
constexpr Duration kPageTimeout = 20s;
constexpr int64_t kKeysPerPage = 256;

bool is_same(const mvccpb::KeyValue& a, const mvccpb::KeyValue& b) {
  return a.key() == b.key() && a.value() == b.value() && a.mod_revision() == b.mod_revision() &&
         a.create_revision() == b.create_revision() && a.version() == b.version();
}

// A learner answers no request for a hash, only reads of its own copy.
Result<bool> compare_at(int64_t revision, Client& learner, Client& voter) {
  pb::RangeRequest page;
  page.set_key(std::string{'\0'});
  page.set_range_end(std::string{'\0'});
  page.set_revision(revision);
  page.set_limit(kKeysPerPage);
  page.set_serializable(true);
  while (true) {
    const auto ours = learner.call(&pb::KV::Stub::Range, page, kPageTimeout);
    if (!ours) return ours.error();
    const auto theirs = voter.call(&pb::KV::Stub::Range, page, kPageTimeout);
    if (!theirs) return theirs.error();
    if (ours->more() != theirs->more() || !std::ranges::equal(ours->kvs(), theirs->kvs(), is_same))
      return false;
    if (!ours->more()) return true;
    page.set_key(ours->kvs().rbegin()->key() + '\0');
  }
}

}  // namespace

Result<> snapshot_survivor(const NodeConfig& config, const std::filesystem::path& program, const Disk& disk,
                           const std::stop_token& stop) {
  const auto server = Server::start(config, program, {"--force-new-cluster", "--snapshot-count=1"});
  if (!server) return server.error();
  Client member(config.address, config);
  // etcd skips, and leaves unanswered, entries at indexes that its database has applied before.
  while (!member.commit_nothing() || !disk.has_snapshot()) {
    if (const auto status = server->etcd->wait()) return fail("etcd ended with status {}", *status);
    if (server->has_lost_proxy()) return fail("the proxy in front of etcd has ended");
    if (!pause(stop, kPollInterval)) return fail("perchd is stopping");
  }
  server->etcd->signal(SIGTERM);
  if (!server->etcd->wait(kExitPatience)) return fail("etcd did not finish its snapshot");
  return Ok{};
}

Result<bool> holds_same_data(Client& learner, Client& voter) {
  const auto goal = voter.status();
  if (!goal) return goal.error();
  const auto reached = learner.status();
  if (!reached) return reached.error();
  // Whatever the learner has applied is committed, so the voter has it too once it has answered a probe.
  const auto probed = voter.call(&pb::KV::Stub::Range, quorum_probe());
  if (!probed) return probed.error();
  if (reached->raftappliedindex() < goal->raftappliedindex()) return fail("the learner is catching up");
  if (reached->header().revision() > probed->header().revision()) return false;
  return compare_at(reached->header().revision(), learner, voter);
}

}  // namespace perch::daemon::etcd

#include "daemon/etcd/agreement.h"

namespace perch::daemon::etcd {
namespace {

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

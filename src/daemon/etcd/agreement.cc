#include "daemon/etcd/agreement.h"

#include <spdlog/spdlog.h>

#include "controller/store/records.h"
#include "daemon/etcd/whole_state.h"

namespace perch::daemon::etcd {
namespace {

constexpr Duration kPageTimeout = 20s;
constexpr Duration kKeyTimeout = 1s;
constexpr int64_t kKeysPerPage = 256;

bool is_same(const mvccpb::KeyValue& a, const mvccpb::KeyValue& b) {
  return a.key() == b.key() && a.value() == b.value() && a.mod_revision() == b.mod_revision() &&
         a.create_revision() == b.create_revision() && a.version() == b.version();
}

pb::RangeRequest first_page_at(int64_t revision) {
  pb::RangeRequest page;
  page.set_key(std::string{'\0'});
  page.set_range_end(std::string{'\0'});
  page.set_revision(revision);
  page.set_limit(kKeysPerPage);
  page.set_serializable(true);
  return page;
}

// A learner answers no request for a hash, only reads of its own copy.
Result<bool> compare_at(int64_t revision, Client& learner, Client& voter) {
  pb::RangeRequest page = first_page_at(revision);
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

// Compares every key, value and revision. Fails if that cannot be done yet.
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

// Fails if it cannot be read.
Result<bool> holds_whole_state(Client& member) {
  const auto status = member.status();
  if (!status) return status.error();
  pb::RangeRequest page = first_page_at(status->header().revision());
  controller::Listing all;
  while (true) {
    const auto read = member.call(&pb::KV::Stub::Range, page, kPageTimeout);
    if (!read) return read.error();
    for (const mvccpb::KeyValue& entry : read->kvs())
      all.entries.push_back({entry.key(), entry.value(), controller::StoreRevision{entry.mod_revision()}});
    if (!read->more()) return static_cast<bool>(whole_state_in(all));
    // A damaged key may lead back to an earlier page.
    if (read->kvs().empty() || all.entries.back().key < page.key()) return false;
    page.set_key(all.entries.back().key + '\0');
  }
}

}  // namespace

Result<Copy> judge_copy(Client& learner, Voters& answering, size_t voters) {
  std::vector<std::string> alike;
  std::vector<std::string> unlike;
  for (auto& [name, voter] : answering) {
    const Result<bool> same = holds_same_data(learner, voter);
    if (same) (*same ? alike : unlike).push_back(name);
  }
  if (alike.empty()) {
    if (unlike.empty() || unlike.size() < answering.size()) return fail("a voter is yet to be compared");
    return Copy::unlike_any;
  }
  if (unlike.empty() && alike.size() >= voters) return Copy::fit;

  // A snapshot matches its sender whatever is in it.
  const Result<bool> whole = holds_whole_state(learner);
  if (!whole) return whole.error();
  for (const std::string& name : *whole ? unlike : alike)
    spdlog::error("event={} controller={}", *whole ? "etcd_voter_differs" : "etcd_voter_damaged", name);
  return *whole ? Copy::fit : Copy::damaged;
}

// A history that has forked has had an election since, so the leader's key tells. Each read takes a quorum.
Result<bool> shares_history(Client& member, Client& other) {
  pb::RangeRequest request;
  request.set_key(controller::keys::kLeader);
  const auto read = [&](Client& from) { return from.call(&pb::KV::Stub::Range, request, kKeyTimeout); };
  const auto ours = read(member);
  if (!ours) return ours.error();
  const auto latest = read(other);
  if (!latest) return latest.error();
  if (latest->header().cluster_id() != ours->header().cluster_id()) return fail("it is of another cluster");
  if (latest->header().revision() < ours->header().revision()) return false;

  request.set_revision(ours->header().revision());
  const auto theirs = read(other);
  if (theirs) return std::ranges::equal(ours->kvs(), theirs->kvs(), is_same);
  // Compaction goes through the log, so in one history both have lost the revision.
  if (theirs.error().message.ends_with(kCompacted) && read(member)) return false;
  return theirs.error();
}

void let_sound_voter_lead(Voters& answering) {
  Client* leader = nullptr;
  pb::MoveLeaderRequest move;
  for (auto& [name, voter] : answering) {
    const auto status = voter.status();
    const Result<bool> whole = holds_whole_state(voter);
    if (!status || !whole) continue;
    if (*whole) {
      move.set_targetid(status->header().member_id());
    } else if (status->leader() == status->header().member_id()) {
      leader = &voter;
    }
  }
  if (leader != nullptr && move.targetid() != 0) (void)leader->call(&pb::Maintenance::Stub::MoveLeader, move);
}

}  // namespace perch::daemon::etcd

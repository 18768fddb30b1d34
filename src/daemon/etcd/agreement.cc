#include "daemon/etcd/agreement.h"

#include <spdlog/spdlog.h>

#include "controller/store/records.h"
#include "daemon/etcd/whole_state.h"

namespace perch::daemon::etcd {
namespace {

constexpr Duration kPageTimeout = 20s;
constexpr Duration kKeyTimeout = 1s;
constexpr Duration kHashTimeout = 2s;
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

Result<bool> compare_at(int64_t revision, Client& member, Client& other) {
  pb::RangeRequest page = first_page_at(revision);
  while (true) {
    const auto ours = member.call(&pb::KV::Stub::Range, page, kPageTimeout);
    if (!ours) return ours.error();
    const auto theirs = other.call(&pb::KV::Stub::Range, page, kPageTimeout);
    if (!theirs) return theirs.error();
    if (ours->more() != theirs->more() || !std::ranges::equal(ours->kvs(), theirs->kvs(), is_same))
      return false;
    if (!ours->more()) return true;
    page.set_key(ours->kvs().rbegin()->key() + '\0');
  }
}

// Compares every key, value and revision, as a learner gives no hash. Fails if that cannot be done yet.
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

// Spares reading both databases. Unequal hashes prove nothing: they also cover what compaction has left.
bool have_equal_hashes(int64_t revision, Client& member, Client& other) {
  pb::HashKVRequest request;
  request.set_revision(revision);
  const auto hash = [&](Client& of) {
    return of.call(&pb::Maintenance::Stub::HashKV, request, kHashTimeout);
  };
  auto ours = hash(member);
  // The revision of a compaction has a hash only as the latest, which it often is before anybody leads.
  if (!ours && ours.error().message.ends_with(kCompacted)) {
    request.clear_revision();
    ours = hash(member);
  }
  if (!ours) return false;
  const auto theirs = hash(other);
  return theirs && ours->hash() == theirs->hash();
}

// Damage to the other's database must not keep a sound member from voting.
Result<bool> agrees_at(int64_t revision, Client& member, Client& other) {
  if (have_equal_hashes(revision, member, other)) return true;
  if (auto same = compare_at(revision, member, other); !same || *same) return same;
  const Result<bool> is_other_whole = holds_whole_state(other);
  if (!is_other_whole) return is_other_whole.error();
  if (*is_other_whole) return false;
  return holds_whole_state(member);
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

// The leader's key shows most forks at once. But if both histories had equally many writes, the next write
// makes it equal again. Each read of it takes a quorum, so in one history revisions never go back among them.
Result<bool> shares_history(Client& member, Client& other) {
  pb::RangeRequest request;
  request.set_key(controller::keys::kLeader);
  const auto read = [&](Client& from) { return from.call(&pb::KV::Stub::Range, request, kKeyTimeout); };
  const auto earlier = read(other);
  if (!earlier) return earlier.error();
  const auto ours = read(member);
  if (!ours) return ours.error();
  const auto later = read(other);
  if (!later) return later.error();
  if (later->header().cluster_id() != ours->header().cluster_id()) return fail("it is of another cluster");
  const int64_t revision = ours->header().revision();
  if (revision < earlier->header().revision() || later->header().revision() < revision) return false;

  request.set_revision(revision);
  const auto theirs = read(other);
  if (theirs && !std::ranges::equal(ours->kvs(), theirs->kvs(), is_same)) return false;
  if (theirs) return agrees_at(revision, member, other);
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

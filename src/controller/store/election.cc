#include "controller/store/election.h"

namespace perch::controller {
namespace {

constexpr Duration kReadInterval = 80ms;  // and up to half as much again, so that rivals seldom tie
constexpr Duration kStandInterval = 300ms;

// A call that was made while etcd had no leader can hang for seconds, so the next does not wait for it.
constexpr int kMaxReadsInFlight = 32;

}  // namespace

Election::Election(Process self, uint64_t seed, const runtime::Network& clock, Store& store)
    : self_(std::move(self)), random_{seed}, clock_(clock), store_(store) {}

Time Election::poll(bool may_stand) {
  const Time now = clock_.now();
  may_stand_ = may_stand;
  if (now >= next_read_) {
    next_read_ = now + kReadInterval + Duration(random_.below(kReadInterval.count() / 2));
    if (reads_in_flight_ < kMaxReadsInFlight) read();
  }
  return next_read_;
}

const Process* Election::other_leader() const {
  const bool other = !leader_.process.node.empty() && leader_.process.node != self_.node;
  return other && clock_.now() < changed_at_ + kTakeover ? &leader_.process : nullptr;
}

void Election::read() {
  ++reads_in_flight_;
  store_.read(keys::kLeader, [this, asked_at = clock_.now()](const Result<Listing>& listing) {
    --reads_in_flight_;
    if (listing) on_read(*listing, asked_at);
  });
}

void Election::on_read(const Listing& listing, Time asked_at) {
  const bool has_leader = !listing.entries.empty() && listing.entries.front().key == keys::kLeader;
  const StoreRevision revision = has_leader ? listing.entries.front().modified : kAbsent;
  // Revisions go back when etcd is restored, and are then used again. A read that began after the last change
  // was seen cannot have been overtaken, so it is believed whatever it says.
  const bool is_lower = revision_ && revision < *revision_;
  if (is_lower && asked_at <= changed_at_) return;
  const auto leader = has_leader ? decode<LeaderRecord>(listing.entries.front().value) : LeaderRecord{};
  if (!leader) return;
  if (revision != revision_ || leader->generation != leader_.generation ||
      leader->process != leader_.process) {
    pulse_ = {};  // it may be of a lost history
    leader_ = *leader;
    revision_ = revision;
    changed_at_ = clock_.now();
  }
  if (listing.entries.size() > 1 && listing.entries.back().modified > pulse_) {
    pulse_ = listing.entries.back().modified;
    changed_at_ = clock_.now();
  }
  read_ok_at_ = clock_.now();

  // There is nobody to wait for if the leader has resigned, or the key is ours from before a restart or a
  // failed write. The same name at another address is another machine.
  const bool vacant = leader_.process.node.empty() ||
                      (leader_.process.node == self_.node && leader_.process.endpoint == self_.endpoint);
  if (may_stand_ && (vacant || asked_at >= changed_at_ + kTakeover) && clock_.now() >= next_stand_) stand();
}

void Election::stand() {
  next_stand_ = clock_.now() + kStandInterval;
  const LeaderRecord leader{leader_.generation + 1, self_, leader_.state_digest};
  store_.commit({.compares = {{keys::kLeader, *revision_}}, .puts = {{keys::kLeader, encode(leader)}}},
                [this, leader](const Commit& commit) {
                  problem_ = commit.reason;
                  if (commit.outcome != Outcome::committed || commit.revision < *revision_) return;
                  leader_ = leader;
                  revision_ = commit.revision;
                  changed_at_ = clock_.now();
                  may_stand_ = false;
                  victory_ = {leader, commit.revision};
                });
}

}  // namespace perch::controller

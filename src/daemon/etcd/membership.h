#pragma once

// Changes to etcd's list of members, none of which makes the quorum less than a majority of the controllers.
//
// A voter whose disk is lost is first retired: its peer URL is changed to one that leads nowhere, which makes
// room for a learner at that address while the voter still counts toward the size of the quorum. A retired
// voter is removed only after a look at the list has shown enough voters that are not retired. Those can only
// be removed after a later look, so controllers that act at once, or late, need no lock.
//
// etcd lists a learner as a voter once its URL has been changed, though Raft still gives it no vote (etcd
// issue 21694). So the new URL says whether the member was known to vote. See journal/bugs/ghost-voter.md.

#include "daemon/etcd/client.h"
#include "daemon/etcd/standing.h"

namespace perch::daemon::etcd {

struct Member {
  uint64_t id = 0;
  std::string name;     // empty until it has started
  Ipv4Address address;  // of its first URL; zero if it is retired, and all ones if that has none
  bool is_learner = false;
  std::vector<std::string> urls;  // all at which it is dialled

  // Listed as a voter, but Raft may not count it. It was retired as a learner, whose promotion may have been
  // under way, or by a release that retired voters and learners alike.
  bool may_be_learner = false;

  [[nodiscard]] bool is_retired() const { return address.value == 0; }
};

// As up to date as the latest entry that `member` has applied.
Result<std::vector<Member>> list_members(Client& member);
std::vector<Member> members_in(const pb::MemberListResponse& list);

// Whether a quorum of the voters that are not retired is a majority of the controllers.
bool has_enough_voters(const std::vector<Member>& members, size_t controllers);

// How many votes a commit takes, at least and at most. Retired voters count, and one that still runs can give
// its vote.
size_t min_quorum(const std::vector<Member>& members);
size_t max_quorum(const std::vector<Member>& members);

// Whether the member `self` should stop and join afresh: it votes though it is retired, and the others can
// do without it. Nobody can dial such a member, so two of them never hear each other. Of those that could
// each go, but count on each other, the first by name does.
bool should_make_way(const Standing& self, const std::vector<Standing>& others,
                     const std::vector<Member>& members);

// Whether the member `self` should stop and join afresh because it is retired while the quorum is too small
// for the store to open. No placeholder is added on the strength of such a member. The members in doubt are
// taken for learners: if that is wrong, the others are left without a quorum, and `self` resumes on its disk.
bool keeps_store_closed(const Standing& self, const std::vector<Standing>& others,
                        std::vector<Member> members, size_t controllers);

// Whether a majority of the controllers vote in a new cluster whose quorum is still less than that: three
// voters of five have a quorum of two. A placeholder, which is a voter that is retired from the start, raises
// it.
bool needs_placeholder(const Standing& self, const std::vector<Standing>& others,
                       const std::vector<Member>& members, size_t controllers);
Result<> add_placeholder(Client& quorum, const std::vector<Member>& members, size_t controllers);

// A learner is retired instead, since it would pass for a voter afterwards.
Result<> correct_url(Client& quorum, const Member& member, const std::string& url);
Result<> retire(Client& quorum, const Member& member);

// Leaves them if there are not enough voters without them.
Result<> remove_retired(Client& quorum, size_t controllers);

}  // namespace perch::daemon::etcd

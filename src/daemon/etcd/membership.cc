#include "daemon/etcd/membership.h"

#include <functional>
#include <regex>

namespace perch::daemon::etcd {
namespace {

std::string retired_voter_url(uint64_t id) { return fmt::format("unix://retired-voter-{:x}:0", id); }
std::string retired_learner_url(uint64_t id) { return fmt::format("unix://retired-{:x}:0", id); }
std::string placeholder_url(size_t number) { return fmt::format("unix://placeholder-{}:0", number); }

bool has_retired_url(const Member& member) {
  static const std::regex kPlaceholder("unix://placeholder-[0-9]{1,3}:0");
  if (member.urls.size() != 1) return false;
  const std::string& url = member.urls.front();
  return url == retired_voter_url(member.id) || url == retired_learner_url(member.id) ||
         std::regex_match(url, kPlaceholder);
}

bool is_sure_voter(const Member& member) { return !member.is_learner && !member.may_be_learner; }

Result<> set_url(Client& quorum, const Member& member, const std::string& url) {
  pb::MemberUpdateRequest request;
  request.set_id(member.id);
  request.add_peerurls(url);
  const auto updated = quorum.call(&pb::Cluster::Stub::MemberUpdate, request);
  return updated ? Result<>(Ok{}) : updated.error();
}

Result<> remove_member(Client& quorum, const Member& member) {
  pb::MemberRemoveRequest request;
  request.set_id(member.id);
  const auto removed = quorum.call(&pb::Cluster::Stub::MemberRemove, request);
  return removed ? Result<>(Ok{}) : removed.error();
}

}  // namespace

Result<std::vector<Member>> list_members(Client& member) {
  const auto list = member.call(&pb::Cluster::Stub::MemberList, {});
  if (!list) return list.error();
  return members_in(*list);
}

std::vector<Member> members_in(const pb::MemberListResponse& list) {
  std::vector<Member> members;
  for (const pb::Member& entry : list.members()) {
    Member member{
        entry.id(), entry.name(), {}, entry.islearner(), {entry.peerurls().begin(), entry.peerurls().end()}};
    if (!has_retired_url(member)) {
      const std::string url = member.urls.empty() ? "" : member.urls.front();
      const auto peer = Endpoint::parse(url.substr(url.rfind('/') + 1));
      member.address = peer && peer->address.value != 0 ? peer->address : Ipv4Address{UINT32_MAX};
    }
    member.may_be_learner = !member.is_learner && member.urls == std::vector{retired_learner_url(member.id)};
    members.push_back(std::move(member));
  }
  return members;
}

bool has_enough_voters(const std::vector<Member>& members, size_t controllers) {
  const auto voters = static_cast<size_t>(std::ranges::count_if(
      members, [](const Member& member) { return !member.is_learner && !member.is_retired(); }));
  return voters > 0 && voters / 2 >= controllers / 2;
}

size_t min_quorum(const std::vector<Member>& members) {
  return static_cast<size_t>(std::ranges::count_if(members, is_sure_voter)) / 2 + 1;
}

size_t max_quorum(const std::vector<Member>& members) {
  return static_cast<size_t>(std::ranges::count(members, false, &Member::is_learner)) / 2 + 1;
}

bool should_make_way(const Standing& self, const std::vector<Standing>& others,
                     const std::vector<Member>& members) {
  const auto voter_of = [&](const Standing& standing) {
    const auto found = std::ranges::find(members, standing.record.member, &Member::id);
    return found == members.end() || found->is_learner ? nullptr : &*found;
  };
  if (const Member* own = voter_of(self); own == nullptr || !own->is_retired()) return false;
  size_t votes = 0;
  for (const Standing& other : others) {
    const Member* voter = voter_of(other);
    if (voter == nullptr || other.state != State::voting) continue;
    if (voter->is_retired() && other.name < self.name && self.state == State::voting) return false;
    ++votes;
  }
  return votes >= max_quorum(members);
}

bool keeps_store_closed(const Standing& self, const std::vector<Standing>& others,
                        std::vector<Member> members, size_t controllers) {
  const auto own = std::ranges::find(members, self.record.member, &Member::id);
  if (own == members.end() || min_quorum(members) > controllers / 2) return false;
  const bool is_in_doubt = own->may_be_learner;
  std::erase_if(members, std::not_fn(is_sure_voter));
  if (!is_in_doubt) return should_make_way(self, others, members);
  const auto votes = std::ranges::count_if(others, [&](const Standing& other) {
    return other.state == State::voting && std::ranges::count(members, other.record.member, &Member::id) != 0;
  });
  return static_cast<size_t>(votes) >= min_quorum(members);
}

bool needs_placeholder(const Standing& self, const std::vector<Standing>& others,
                       const std::vector<Member>& members, size_t controllers) {
  const auto votes = [&](const Standing& standing) {
    const auto found = std::ranges::find(members, standing.record.member, &Member::id);
    return standing.state == State::voting && found != members.end() && !found->is_learner &&
           !found->is_retired();
  };
  const size_t majority = controllers / 2 + 1;
  return min_quorum(members) < majority && votes(self) &&
         static_cast<size_t>(std::ranges::count_if(others, votes)) + 1 >= majority;
}

// etcd refuses a URL that it has, so all who act on the same list add one between them.
Result<> add_placeholder(Client& quorum, const std::vector<Member>& members, size_t controllers) {
  // Should the members in doubt be voters, one more could raise the quorum beyond those that run.
  std::vector<Member> afterwards = members;
  afterwards.emplace_back();
  const auto in_doubt = std::ranges::find(members, true, &Member::may_be_learner);
  if (in_doubt != members.end() && max_quorum(afterwards) > controllers / 2 + 1)
    return remove_member(quorum, *in_doubt);

  size_t number = 0;
  while (std::ranges::count(members, std::vector{placeholder_url(number)}, &Member::urls) != 0) ++number;
  pb::MemberAddRequest request;
  request.add_peerurls(placeholder_url(number));
  if (const auto added = quorum.call(&pb::Cluster::Stub::MemberAdd, request); !added) return added.error();
  return remove_retired(quorum, controllers);  // others may have joined since the list was read
}

Result<> correct_url(Client& quorum, const Member& member, const std::string& url) {
  return member.is_learner ? retire(quorum, member) : set_url(quorum, member, url);
}

Result<> retire(Client& quorum, const Member& member) {
  return set_url(quorum, member,
                 is_sure_voter(member) ? retired_voter_url(member.id) : retired_learner_url(member.id));
}

Result<> remove_retired(Client& quorum, size_t controllers) {
  if (!quorum.commit_nothing()) return fail("the quorum was lost");
  const auto members = list_members(quorum);
  if (!members) return members.error();
  for (const Member& member : *members) {
    if (!member.is_retired() || !(member.is_learner || has_enough_voters(*members, controllers))) continue;
    if (const auto removed = remove_member(quorum, member); !removed) return removed.error();
  }
  return Ok{};
}

}  // namespace perch::daemon::etcd

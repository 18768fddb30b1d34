#include "daemon/etcd/membership.h"

namespace perch::daemon::etcd {

Result<std::vector<Member>> list_members(Client& member) {
  const auto list = member.call(&pb::Cluster::Stub::MemberList, {});
  if (!list) return list.error();
  std::vector<Member> members;
  for (const pb::Member& entry : list->members()) {
    const std::string url = entry.peerurls().empty() ? "" : entry.peerurls(0);
    const Endpoint peer = Endpoint::parse(url.substr(url.rfind('/') + 1)).value_or(Endpoint{});
    members.push_back({entry.id(), entry.name(), peer.address, entry.islearner()});
  }
  return members;
}

bool has_enough_voters(const std::vector<Member>& members, size_t controllers) {
  const auto voters = static_cast<size_t>(std::ranges::count_if(
      members, [](const Member& member) { return !member.is_learner && !member.is_retired(); }));
  return voters > 0 && voters / 2 >= controllers / 2;
}

Result<> retire(Client& quorum, const Member& member) {
  pb::MemberUpdateRequest request;
  request.set_id(member.id);
  request.add_peerurls(fmt::format("unix://retired-{:x}:0", member.id));
  const auto updated = quorum.call(&pb::Cluster::Stub::MemberUpdate, request);
  return updated ? Result<>(Ok{}) : updated.error();
}

Result<> remove_retired(Client& quorum, size_t controllers) {
  if (!quorum.commit_nothing()) return fail("the quorum was lost");
  const auto members = list_members(quorum);
  if (!members) return members.error();
  for (const Member& member : *members) {
    if (!member.is_retired() || !(member.is_learner || has_enough_voters(*members, controllers))) continue;
    pb::MemberRemoveRequest request;
    request.set_id(member.id);
    if (const auto removed = quorum.call(&pb::Cluster::Stub::MemberRemove, request); !removed)
      return removed.error();
  }
  return Ok{};
}

}  // namespace perch::daemon::etcd

#include "lab/speakers/vpn.h"

namespace perch::lab {
namespace {

constexpr size_t kMaxBacklog = 4096;  // routes

}  // namespace

Vpn::Vpn(Stage& stage, const CustomerPlan& first_member) : routes_(first_member) {
  for (const CustomerIndex index : first_member.vpn) {
    const CustomerPlan& plan = stage.plan.customer(index);
    members_.push_back(std::make_unique<Customer>(stage, *this, plan));
    members_.back()->set_present(!plan.provisioned);
    routes_.set_present(plan.member(), !plan.provisioned);
  }
  update_expectations();
  for (uint32_t member = 0; members_.size() > 1 && member < members_.size(); ++member) {
    for (PeerIndex reflector = 0; reflector < kReflectors; ++reflector) connect_reflectors(member, reflector);
  }
}

// The sites' reflectors of one number act as a full mesh.
void Vpn::connect_reflectors(uint32_t from, PeerIndex reflector) {
  View& source = members_[from]->peer(reflector).view();
  for (uint32_t to = 0; to < members_.size(); ++to) {
    if (to != from) members_[to]->peer(reflector).feed().reflect(from, source);
  }
  source.set_listener([this, from, reflector](RouteIndex route) {
    const Origin origin = routes_.table().set_of(route).origin;
    if (origin.is_backbone() || origin.member != from) return;  // it should not have been announced
    for (uint32_t to = 0; to < members_.size(); ++to) {
      if (to != from) members_[to]->peer(reflector).advertise(route);
    }
  });
}

void Vpn::change(Time now, RouteIndex route, bool withdraw, bool timed) {
  const AttributeSet set = routes_.table().set_of(route);
  routes_.change(now, route, withdraw, timed);
  for (const auto& member : members_) {
    for (const auto& peer : member->peers()) peer->view().on_route_changed(route, set);
    for (PeerIndex reflector = 0; set.origin.is_backbone() && reflector < kReflectors; ++reflector) {
      member->peer(reflector).originate(route);
    }
  }
  if (!set.origin.is_backbone()) members_[set.origin.member]->peer(set.origin.peer).originate(route);
}

// While only one of its reflectors reaches it, a sandbox rightly keeps what the other said last. The model
// cannot know which it prefers, so routes that pass through the reflectors are left alone meanwhile.
bool Vpn::may_speak(Time now, Origin origin) const {
  const auto ready = [](Peer& peer) { return peer.speaking() && peer.feed().backlog() < kMaxBacklog; };
  if (routes_.changing_members()) return false;
  if (!origin.is_backbone() && !ready(members_[origin.member]->peer(origin.peer))) return false;
  if (!origin.is_backbone() && members_.size() == 1) return true;
  return std::ranges::all_of(members_, [&](const auto& member) {
    Peer& first = member->peer(0);
    Peer& second = member->peer(1);
    return !member->present() ||
           (ready(first) && ready(second) && first.backlogged(now) == second.backlogged(now));
  });
}

void Vpn::set_present(Time now, uint32_t member, bool present) {
  members_[member]->set_present(present);
  routes_.set_present(member, present);
  routes_.set_changing_members(true);
  update_expectations();
  for (const auto& each : members_) {
    for (PeerIndex peer = 0; peer < each->peers().size(); ++peer) each->on_peer_polled(now, peer);
  }
  on_member_converged();
}

void Vpn::update_expectations() {
  for (const auto& member : members_) {
    for (const auto& peer : member->peers()) peer->view().expect(member->present());
  }
}

void Vpn::on_member_converged() {
  if (std::ranges::all_of(members_,
                          [](const auto& member) { return !member->present() || member->converged(); })) {
    routes_.set_changing_members(false);
  }
}

}  // namespace perch::lab

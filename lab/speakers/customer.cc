#include "lab/speakers/customer.h"

namespace perch::lab {
namespace {

constexpr size_t kMaxBacklog = 4096;  // routes

}  // namespace

Customer::Customer(ShardContext& context, const CustomerPlan& plan)
    : context_(context),
      plan_(plan),
      routes_(plan),
      config_(plan.index, context.recorder),
      gate_learned_at_(plan.peers(), Time::min()),
      peer_converged_(plan.peers()),
      present_(!plan.provisioned) {
  for (PeerIndex peer = 0; peer < plan.peers(); ++peer)
    peers_.emplace_back(std::make_unique<Peer>(context, *this, peer))->view().expect(present_);
  if (plan.vpn.size() > 1) mesh_ = std::make_unique<Mesh>(context, *this);
  if (mesh_ && context.plan.has_joined_sites()) far_routes_ = std::make_unique<FarRoutes>(context, *this);
}

void Customer::learn_gate(Time arrived, PeerIndex peer, Endpoint gate) {
  Link& link = peers_[peer]->link();
  if (link.gate() == gate || arrived < gate_learned_at_[peer]) return;
  gate_learned_at_[peer] = arrived;
  link.learn(gate);
  const bool common =
      std::ranges::all_of(peers_, [&](const auto& each) { return each->link().gate() == gate; });
  common_gate_ = common ? gate : Endpoint{};
}

void Customer::change(Time now, RouteIndex route, RouteState state, bool timed) {
  const AttributeSet set = routes_.table().set_of(route);
  routes_.change(now, route, state, timed);
  for (const auto& peer : peers_) peer->view().on_route_changed(route, set);
  if (routes_.is_own(set.origin)) return peers_[set.origin.peer]->originate(route);
  if (far_routes_ && routes_.is_far(set.origin)) return;
  for (PeerIndex reflector = 0; reflector < kReflectors; ++reflector) peers_[reflector]->originate(route);
}

// While only one of its reflectors reaches it, a sandbox rightly keeps what the other said last. The model
// cannot know which it prefers, so routes that come through the reflectors are left alone meanwhile.
bool Customer::may_speak(Time now, Origin origin) const {
  const auto ready = [](Peer& peer) {
    return peer.speaking() && peer.has_told_other_border() && peer.feed().backlog() < kMaxBacklog;
  };
  if (!present_ || routes_.arriving()) return false;
  if (routes_.is_own(origin)) return ready(*peers_[origin.peer]);
  return ready(*peers_[0]) && ready(*peers_[1]) && peers_[0]->backlogged(now) == peers_[1]->backlogged(now);
}

void Customer::set_present(Time now, bool present) {
  present_ = present;
  in_service_ = false;
  routes_.set_arriving(present);
  if (!present) config_.abandon();
  for (const auto& peer : peers_) peer->view().expect(present);
  for (PeerIndex peer = 0; peer < peers_.size(); ++peer) on_peer_polled(now, peer);
  if (mesh_) context_.schedule.wake(*mesh_);
}

void Customer::count_reset(Time now, PeerIndex peer, std::string_view why) {
  if (!present_) return;
  ++sessions_lost_;
  context_.recorder.incident(
      Incident::Kind::session_reset, plan_.index, now,
      [&] { return peer >= kBetweenSites ? std::string(why) : fmt::format("{}: {}", peer_name(peer), why); },
      1, peer);
}

void Customer::on_session_lost(Time now, PeerIndex peer) {
  for (Lapse& lapse : lapses_) lapse.is_in_doubt &= lapse.peer != peer;
  if (!present_) return;
  context_.recorder.begin_outage(plan_.index, now);
  forget_old_lapses(now);
  if (std::ranges::none_of(lapses_,
                           [&](const Lapse& lapse) { return lapse.peer == peer && lapse.until == kNever; })) {
    lapses_.push_back({peer, now - plan_.slowest_notice()});
  }
}

// A packet that was sent before may have waited for the gate until then.
void Customer::on_unheard(Time at, PeerIndex peer) {
  forget_old_lapses(at);
  lapses_.insert(lapses_.begin(), {peer, at - 1s, at + kClosing, true});
}

void Customer::on_survived(PeerIndex peer) {
  std::erase_if(lapses_, [&](const Lapse& lapse) { return lapse.peer == peer && lapse.is_in_doubt; });
}

// A slow reader's backlog keeps its session up for longer than any hold time.
void Customer::on_caller_refused(Time now, PeerIndex peer) {
  forget_old_lapses(now);
  lapses_.insert(lapses_.begin(), {peer, now - plan_.slowest_notice(), now});
}

// A gate holds packets, and a silent shadow holds up the sandbox's segments, for a second at most.
void Customer::on_restart(Time now) {
  forget_old_lapses(now);
  for (size_t peer = 0; peer < peers_.size(); ++peer)
    lapses_.insert(lapses_.begin(), {static_cast<PeerIndex>(peer), now - 1s, now + 1s});
}

void Customer::forget_old_lapses(Time now) {
  std::erase_if(lapses_, [&](const Lapse& lapse) { return lapse.until < now - 10 * plan_.slowest_notice(); });
}

// A paused peer learns that its session is gone only when it wakes.
bool Customer::lapsed(PeerIndex peer, Time at) const {
  return !peers_[peer]->running() || std::ranges::any_of(lapses_, [&](const Lapse& lapse) {
    return lapse.peer == peer && lapse.from <= at && at <= lapse.until;
  });
}

bool Customer::is_lapse_in_doubt(Time at) const {
  return std::ranges::any_of(lapses_, [&](const Lapse& lapse) {
    return lapse.is_in_doubt && lapse.from <= at && at <= lapse.until;
  });
}

void Customer::on_peer_polled(Time now, PeerIndex peer) {
  const bool converged_now = peers_[peer]->converged();
  if (converged_now == peer_converged_[peer]) return;
  peer_converged_[peer] = converged_now;
  converged_now ? ++converged_peers_ : --converged_peers_;
  if (!converged()) return;
  in_service_ = present_;
  if (in_outage() && std::ranges::all_of(peers_, &Peer::established)) {
    for (Lapse& lapse : lapses_) lapse.until = std::min(lapse.until, now);
    context_.recorder.end_outage(plan_.index, now);
  }
  routes_.set_arriving(false);
}

// Both ends are dated, as the verdict allows late frames only near a gate's waking.
void Customer::note_late_frames(const GateWatch::Late& late) {
  const auto evidence = [&] {
    return fmt::format("{} frames came from a gate that had been replaced", late.frames);
  };
  context_.recorder.incident(Incident::Kind::late_frame, plan_.index, late.first, evidence, 1);
  if (late.frames > 1)
    context_.recorder.incident(Incident::Kind::late_frame, plan_.index, late.last, evidence, late.frames - 1);
}

void Customer::add_progress(Progress& progress) const {
  for (const auto& peer : peers_) progress.routes_awaited += peer->running() ? peer->view().differences() : 0;
  if (mesh_) progress.routes_awaited += mesh_->backlog();
  if (!present_) return;
  const uint64_t far_routes_awaited = far_routes_ ? far_routes_->differences() : 0;
  progress.routes_awaited += far_routes_awaited;
  progress.sessions += peers_.size();
  progress.established += static_cast<uint64_t>(std::ranges::count_if(peers_, &Peer::established));
  progress.sessions_lost += sessions_lost_;
  progress.hold_expiries += hold_expiries_;
  progress.routes += plan_.routes;
  progress.configs_awaited += config_.awaited();
  if (converged() && (far_routes_awaited == 0 || context_.recorder.started())) return;
  progress.unconverged.push_back(plan_.index);
  if (progress.example.empty() && converged())
    progress.example =
        fmt::format("{}: its borders have yet to send it the other sites' routes", plan_.local_name);
  const auto waiting = std::ranges::find_if_not(peers_, &Peer::converged);
  if (progress.example.empty() && waiting != peers_.end()) {
    progress.example = fmt::format("{}: {}", plan_.local_name, (*waiting)->describe_wait());
  }
}

void Customer::finish(Time now) {
  config_.finish(now);
  if (far_routes_) far_routes_->finish(now);
  for (const auto& peer : peers_) peer->finish(now);
}

}  // namespace perch::lab

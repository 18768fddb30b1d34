#include "host/replica.h"

#include "base/overloaded.h"
#include "base/random.h"
#include "bgp/history.h"
#include "config/admission_digest.h"
#include "config/bfd_timers.h"
#include "ownership/timing.h"

namespace perch::host {
namespace {

constexpr Duration kCorrectionGap = ownership::kRepeat;
constexpr Duration kWholeSlice = 400us;
constexpr Duration kLongestBrake = 500ms;     // between two slices of routing, for a copy's sake
constexpr Duration kLongestWaitForGate = 6s;  // likewise, if keepalives alone keep the gate behind

constexpr uint32_t kNoLimit = ~uint32_t{0};

void to_proto(const bgp::SessionStates& states, proto::ReplicaReport::Sessions& report) {
  for (const Ipv4Address reflector : states.reflectors_down) report.add_reflectors_down(reflector.value);
  for (const Ipv4Address border : states.former_borders) report.add_former_borders(border.value);
  report.set_clients(states.clients);
  for (const std::string& fault : states.asbr_faults) report.add_asbr_faults(fault);
  report.set_has_reflector_fallen(states.has_reflector_fallen);
  report.set_has_fallen_to_full_host(states.has_fallen_to_full_host);
  report.set_shortest_hold_s(states.shortest_hold_s);
  report.set_neighbours_up(states.neighbours_up);
  report.set_neighbours_fallen(states.neighbours_fallen);
  if (!states.refused) return;
  proto::ReplicaReport::RefusedRoute& refused = *report.mutable_refused();
  refused.set_prefix(to_string(states.refused->prefix));
  refused.set_next_hop(to_string(states.refused->next_hop));
  refused.set_tenant(states.refused->tenant);
  refused.set_target(raw(states.refused->target));
}

// Borders and reflectors pass on the same routes, so one that has sent the most has sent about all that
// differ.
uint64_t repeated_routes(Time now, const sandbox::Sandbox& sandbox) {
  uint64_t all = 0;
  uint64_t most = 0;
  for (const bgp::PeerStatistics& peer : sandbox.peer_statistics(now)) {
    if (!peer.is_on_core) continue;
    all += peer.routes_received;
    most = std::max(most, peer.routes_received);
  }
  return all - most;
}

void to_proto(const config::Customer& border, proto::ReplicaReport::Border& report) {
  const config::Identity& identity = border.identity;
  const MacAddress mac = identity.mac.value_or(MacAddress{});
  report.set_name(border.name);
  report.set_address(identity.address.value_or(Ipv4Address{}).value);
  report.set_mac(mac.octets.data(), mac.octets.size());
  report.set_rd(raw(identity.rd.value_or(config::RouteDistinguisher{})));
  report.set_label(raw(identity.label.value_or(config::Label{})));
}

void add_faults(Time now, const sandbox::Sandbox& sandbox, proto::ReplicaReport::Sessions& report) {
  constexpr int kMostNamed = 4;
  report.set_lacks_gateway(sandbox.lacks_gateway());
  for (const Ipv4Address gateway : sandbox.failing_gateways()) report.add_failing_gateways(gateway.value);
  for (const Ipv4Address pe : sandbox.refusing_pes(now)) report.add_refusing_pes(pe.value);
  const auto& outline = sandbox.config().outline();
  for (const IpAddress& peer : sandbox.session_history().flapping_peers(sandbox.clock(now))) {
    const bool is_on_backbone =
        outline.border() || std::ranges::count(outline.site.reflectors_and_borders(), peer,
                                               [](Ipv4Address each) { return IpAddress::from(each); }) != 0;
    auto& peers =
        is_on_backbone ? *report.mutable_flapping_backbone_peers() : *report.mutable_flapping_routers();
    if (peers.size() < kMostNamed) peers.Add(to_string(peer));
  }
}

}  // namespace

Replica::Replica(ownership::SignalPort port, ownership::HostFsm& fsm, node::StarvationWatch& starvation,
                 config::Router config, Surroundings& host)
    : port_(port),
      fsm_(fsm),
      starvation_(starvation),
      host_(host),
      holding_(port.customer, host),
      feed_(port.customer, holding_.journal(), host.channels, config.border().has_value()),
      follower_(port.customer, holding_, host) {
  bfd_silence_ = config::bfd_silence(config);
  fsm_.set_admission(config::admission_digest(config));
  holding_.assign(std::move(config));
  fsm_.attach(this);
}

Replica::~Replica() { fsm_.attach(nullptr); }

// A stopped owner gets frames only if the word that the handover is off was lost or overtaken. They are lost
// too.
bool Replica::on_frame(Time now, node::Link& gate, Epoch epoch, const wire::Frame& frame,
                       const std::optional<wire::Head>& head) {
  if (!runs_for(gate, epoch)) [[unlikely]] {
    if (!fsm_.owns(gate.incarnation(), epoch)) on_stale_frame(now, gate, epoch);
    if (head) heads_.note_unanswered(gate.incarnation(), epoch, *head);
    return false;
  }
  if (deaf_since_) mind_gate(now);  // or a frame from before the silence would pass for a peer's latest word
  GateSink to_gate(host_.fabric, gate, port_.customer, epoch);
  if (!head) {
    if (const auto urgency = holding_.sandbox()->admit(now, frame, to_gate, outbox_.output()))
      turns_.on_arrival(now, *urgency, host_.ticks);
  } else if (!heads_.refuse_if_need_be(to_gate, *head, frame.bytes)) {
    HeadAnswerer::Sink answer(to_gate, head->ticket);
    holding_.sandbox()->on_frame(now, frame, answer, outbox_.output());
    answer.finish();
  }
  return true;
}

void Replica::on_stale_frame(Time now, const node::Link& gate, Epoch epoch) {
  if (now - corrected_at_ < kCorrectionGap) return;
  corrected_at_ = now;
  fsm_.tell_if_left(now, gate.peer(), epoch);
}

void Replica::on_assign(Time now, const proto::Assign& order, std::optional<config::Router> config) {
  if (config && config->revision > holding_.latest_outline().revision) {
    bfd_silence_ = config::bfd_silence(*config);
    fsm_.set_admission(config::admission_digest(*config));
  }
  fsm_.set_bfd_silence(bfd_silence_);
  if (config) holding_.assign(*std::move(config));

  const ownership::Term term = ownership::from_proto(order.term());
  const std::pair span(term.oldest().epoch, term.members.epoch);
  if (term.members.epoch > fsm_.latest_term()) term_assigned_at_ = now;
  fsm_.assign(term);
  feed_.set_next_shadow(term.members.shadow ? term.members.shadow->incarnation : Incarnation{});
  restart_orders_.take(now, order);
  is_shadow_ = false;
  term.for_each_term(
      [&](const ownership::Members& each) { is_shadow_ |= each.shadow && port_.is_self(*each.shadow); });
  learners_.clear();
  noticed_learners_.clear();
  for (const proto::Process& learner : order.learners())
    learners_.push_back(Incarnation{learner.incarnation()});
  const auto has_seat = [&](const ownership::Members& each) {
    return port_.is_self(each.owner) || (each.shadow && port_.is_self(*each.shadow));
  };
  is_leaving_ = std::ranges::any_of(term.earlier, has_seat) && !has_seat(term.members) &&
                std::ranges::count(learners_, port_.self) == 0;
  std::vector<Incarnation> targets = learners_;
  std::erase(targets, port_.self);
  feed_.set_targets(std::move(targets));
  // A new leader names no learner until it has planned the move again, and that must not cost the copy.
  if (std::exchange(terms_, span) != span) feed_.keep_only(std::bind_front(&Replica::may_copy, this));
  if (order.has_serving())
    fsm_.learn_of_owner(now, Epoch{order.serving_epoch()}, ownership::from_proto(order.serving()));

  const ownership::Process source = ownership::from_proto(order.copy_from());
  follower_.prefer_source(order.has_copy_from() && !port_.is_self(source) ? std::optional(source)
                                                                          : std::nullopt);
  watch_gates();
}

void Replica::watch_gates() {
  std::vector<node::Watch> gates;
  fsm_.for_each_gate([&](const ownership::Process& gate) { gates.push_back(host_.fabric.watch(gate)); });
  gates_ = std::move(gates);
  if (publication_) publication_->set_io_nodes(gates_);
  watched_version_ = fsm_.gates_version();
}

// A copy and the journal hold the customer's passwords.
bool Replica::may_copy(Incarnation host) const {
  return fsm_.shares_term_with(host) || std::ranges::count(learners_, host) != 0;
}

// No leader has vouched for such a process, so its address is checked here.
bool Replica::is_noticed_learner(Incarnation host, runtime::StreamId stream) const {
  return std::ranges::any_of(noticed_learners_, [&](const ownership::Notice::Learner& learner) {
    return learner.incarnation == host && host_.channels.may_be_from(stream, learner.address);
  });
}

Time Replica::on_message(Time now, runtime::StreamId stream, Incarnation from, const Message& message) {
  Time attend_at = now;
  const auto is_entitled = [&] { return may_copy(from) || is_noticed_learner(from, stream); };
  std::visit(Overloaded{
                 [&](const Follow& follow) {
                   if (is_entitled()) return feed_.on_follow(stream, from, follow);
                   host_.channels.send(stream, {port_.customer, NotServing{follow.request}});
                 },
                 [&](const Applied& applied) {
                   feed_.on_applied(now, stream, applied.position);
                   if (release_if_that_is_all(now)) attend_at = kNever;
                 },
                 [&](const Cramped& report) { feed_.on_cramped(stream, report.cramped); },
                 [&](const Unfollow&) { feed_.remove(stream); },
                 [&](const Fetch& fetch) {
                   follower_.stop_storing();  // the owner has not kept those batches for the copy
                   // Only an owner writes the checkpoints that a copy of another build goes on with.
                   const bool could_follow = fsm_.is_owner() || !host_.channels.is_from_other_build(stream);
                   if (!fetch.first || (is_entitled() && could_follow))
                     return holding_.on_fetch(now, stream, fetch);
                   host_.channels.send(stream, {port_.customer, NoCopy{fetch.request}});
                 },
                 [&](const CopyFirst&) {
                   // It is about to be released, unless the latest term has yet to start.
                   if (!is_leaving_ || fsm_.epoch() < fsm_.latest_term())
                     follower_.on_message(now, stream, message);
                 },
                 [&](const EndCopy&) { holding_.end_upload(stream); },
                 [&](const auto&) { attend_at = follower_.on_message(now, stream, message); },
             },
             message.body);
  return attend_at;
}

void Replica::on_closed(Time now, runtime::StreamId stream) {
  feed_.on_closed(now, stream);
  holding_.end_upload(stream);
  follower_.on_closed(now, stream);
}

void Replica::dismiss(Time now) { go_by_ = std::min(go_by_, now + ownership::kShutdownGrace); }

bool Replica::may_go(Time now) const {
  return go_by_ != kNever && (now >= go_by_ || sandbox() == nullptr || sandbox()->has_taken_leave());
}

Time Replica::attend(Time now) {
  if (fsm_.gates_version() != watched_version_) watch_gates();
  const Time starvation_at = starvation_.poll(now, bfd_silence_, gates_);
  Time deadline = kNever;
  if (fsm_.is_owner()) {
    deadline = serve(now);
  } else if (is_following()) {
    holding_.end_losing_uploads(now);
    deadline = follower_.poll(now, fsm_.epoch(), fsm_.owner(), may_store_batches());
    (void)holding_.unapplied_config();  // lets go of what the journal has brought
  }
  // Work that is due already is the scheduler's.
  for (const Time due : {holding_.upload_due_at(), follower_.chunk_due_at(), braked_until(now)}) {
    if (due > now) deadline = std::min(deadline, due);
  }
  deadline = std::min({deadline, go_by_, starvation_at, fsm_.poll(now)});
  return is_stirred() ? now : deadline;
}

// Routing that waits for a slow gate merges many changes into each segment, and lets TCP slow the peers.
// Timers go on meanwhile, so keepalives and BFD pass.
Time Replica::braked_until(Time now) const {
  // A recovery has deadlines, after which live routes are withdrawn.
  const bool waits_for_target = feed_.is_target_late(now) && !is_recovering();
  const Time for_target = waits_for_target ? worked_at_ + CatchUp::kLeastShare * slice_took_ : Time{};
  const Time for_copies = std::min(std::max(holding_.brakes_until(), for_target), worked_at_ + kLongestBrake);
  if (outbox_.has_credit(now) || !sandbox()->has_work(true)) return for_copies;
  if (is_recovering() || is_border()) return for_copies;
  // Sandboxes take their slices without credit in turn. All at once would be more than the gate recovers
  // from.
  const Duration phase(mix(raw(port_.customer)) % kLongestWaitForGate.count());
  const Time anyway_at =
      worked_at_ + kLongestWaitForGate - (worked_at_.time_since_epoch() + phase) % kLongestWaitForGate;
  return std::max(for_copies, std::min(host_.fabric.next_beat(now + 1ns), anyway_at));
}

bool Replica::has_own_work(Time now, bool with_allowance) const {
  return is_running() && !deaf_since_ && !hold_.has_begun() && sandbox()->has_work(with_allowance) &&
         !waits_for_followers(now) && !(publication_ && publication_->is_gate_far_behind()) &&
         now >= braked_until(now);
}

bool Replica::has_work(Time now) const {
  return is_behind() || holds_up_handover() || has_own_work(now, !is_recovering());
}

bool Replica::wants_allowance(Time now) const { return is_recovering() && has_own_work(now, true); }

bool Replica::has_chunk_due(Time now) const {
  return holding_.upload_due_at() <= now || follower_.chunk_due_at() <= now;
}

void Replica::copy_chunk(Time now) {
  holding_.upload(now);
  if (follower_.chunk_due_at() <= now) follower_.add_chunk(now);
  // On a host that is short of CPU, turns are far apart, and the brake would add its wait to theirs.
  if (now >= worked_at_ + kLongestBrake && has_own_work(now, !is_recovering()))
    run_sandbox(now, is_recovering() ? 0 : kNoLimit);
}

// If the routes change faster than they are copied, a chunk takes replay's turn too. The owner's ACKs then
// wait, which is the very brake that its peers need.
uint32_t Replica::work(Time now, uint32_t allowance) {
  if (!is_recovering()) allowance = kNoLimit;
  if (has_own_work(now, allowance > 0)) return run_sandbox(now, allowance);
  if (holding_.has_urgent_upload(now) && !holds_up_handover()) {
    holding_.upload(now);
  } else if (const auto marker = follower_.work(now)) {
    fsm_.on_caught_up(*marker);
  }
  return 0;
}

uint32_t Replica::run_sandbox(Time now, uint32_t allowance) {
  has_worked_ = true;
  worked_at_ = now;
  holding_.sandbox()->set_host_full(now, host_.room.is_full(now), outbox_.output());
  const bool room_for_feeds = host_.room.has_room_for_feeds(now) && !feed_.has_cramped_follower();
  const Cost spent_before = sandbox()->spent();
  const uint32_t prefixes =
      holding_.sandbox()->work(now, allowance, outbox_.output(), room_for_feeds, holding_.has_other_builds());
  host_.network.note_work(sandbox()->spent() - spent_before);
  // A short one counts as whole, so that an owner which waits merges its changes.
  slice_took_ = std::max(host_.network.now() - now, kWholeSlice);
  return prefixes;
}

// The target of a move must be close now, or the handover would be called off. The owner tells of a shadow's
// lag.
bool Replica::is_in_step() const { return is_target() ? follower_.is_close() : follower_.is_in_step(); }

// Not while a move, a copy, a deletion or the end of a recovery waits for what the journal brings.
bool Replica::may_store_batches() const {
  return is_shadow_ && !is_target() && !holding_.has_uploads() && go_by_ == kNever && !is_recovering();
}

ownership::ReplicaStatus Replica::status() const {
  return {.in_step = is_following() ? is_in_step() : holding_.journal().has_history(),
          .recovering = is_recovering(),
          .applied = sandbox() != nullptr ? sandbox()->config().outline().revision : Revision{},
          .assigned = holding_.latest_outline().revision};
}

bool Replica::has_reached(Position high_water_mark) const {
  return holding_.journal().has_history() && follower_.acknowledged() >= high_water_mark;
}

proto::ReplicaReport::State Replica::state() const {
  if (fsm_.is_owner()) return proto::ReplicaReport::STATE_SERVING;
  if (is_in_step()) return proto::ReplicaReport::STATE_IN_STEP;
  if (follower_.is_copying()) return proto::ReplicaReport::STATE_COPYING;
  return sandbox() != nullptr ? proto::ReplicaReport::STATE_BEHIND : proto::ReplicaReport::STATE_EMPTY;
}

void Replica::tally() {
  if (!tallied_) return;
  const sandbox::Counts before = std::exchange(*tallied_, sandbox()->counts());
  host_.tally.add(before, *tallied_);
}

Incarnation Replica::partner() const {
  if (fsm_.is_owner()) return fsm_.shadow();
  return is_shadow_ && is_following() ? fsm_.owner().incarnation : Incarnation{};
}

bool Replica::take_change() {
  const sandbox::Summary summary = sandbox() != nullptr ? sandbox()->summary() : sandbox::Summary{};
  const News current{state(),
                     fsm_.epoch(),
                     fsm_.latest_term(),
                     holding_.latest_outline().revision,
                     outbox_.revision_sent(summary.revision),
                     summary.recovering,
                     fsm_.has_left_latest_term(),
                     fsm_.pledged_term(),
                     outbox_.shadow_has_all(),
                     summary.established != 0};
  return std::exchange(reported_, current) != current;
}

void Replica::report(Time now, proto::ReplicaReport& report) {
  report.set_customer(raw(port_.customer));
  report.set_state(state());
  report.set_epoch(raw(fsm_.epoch()));
  report.set_term_epoch(raw(fsm_.latest_term()));
  report.set_assigned_revision(raw(holding_.latest_outline().revision));
  report.set_has_left_term(fsm_.has_left_latest_term());
  report.set_pledged_term(raw(fsm_.pledged_term()));
  if (const Bytes proof = fsm_.promotion_proof(); fsm_.is_owner() && !proof.empty())
    report.set_promotion_proof(proof.data(), proof.size());
  report.set_bytes_copied(follower_.bytes_copied());
  report.set_divergences(follower_.divergences());
  if (!follower_.refusal().empty()) report.set_refusal(follower_.refusal());
  if (sandbox() == nullptr) return;
  const sandbox::Summary summary = sandbox()->summary();
  report.set_revision_in_effect(raw(outbox_.revision_sent(summary.revision)));
  report.set_routes(summary.routes);
  const config::Router& outline = sandbox()->config().outline();
  if (outline.border()) to_proto(outline.customer, *report.mutable_border());
  if (outline.customer.expected_routes != 0) report.set_repeated_routes(repeated_routes(now, *sandbox()));
  report.set_cpu_us_per_s(cpu_meter_.per_s(now, cpu_time_ / 1us));
  report.set_memory_bytes(summary.memory_bytes + holding_.journal().bytes());
  report.set_sessions(summary.sessions);
  report.set_established(summary.established);
  report.set_resets(sandbox()->resets());
  report.set_recovering(summary.recovering);
  report.set_shadow_has_all(outbox_.shadow_has_all());
  if (fsm_.is_owner()) {
    const bgp::SessionStates states = sandbox()->session_states();
    to_proto(states, *report.mutable_session_states());
    add_faults(now, *sandbox(), *report.mutable_session_states());
    if (states.untold)
      report.mutable_untold()->mutable_digests()->Assign(states.untold->begin(), states.untold->end());
  }
  // A follower's count jumps with each batch of counters.
  if (!fsm_.is_owner()) meter_ = {};
  report.set_packets_per_s(meter_.per_s(now, summary.packets));
}

}  // namespace perch::host

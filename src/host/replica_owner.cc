// The part of a Replica that serves: taking over, running the sandbox, writing its journal, and stopping.

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "host/replica.h"
#include "ownership/timing.h"

namespace perch::host {
namespace {

constexpr Duration kCountersInterval = 5s;
constexpr Duration kRepeatSessions = 1s;  // a third of the shortest hold time
constexpr Duration kLongDeafness = ownership::kFailOverAfter;

Tally::Takeover kind_of(const ownership::Serve& serve, bool resumes) {
  using enum Tally::Takeover;
  if (resumes) return serve.handed_over ? handed_over : resumed;
  return serve.outage ? restarted : started;
}

}  // namespace

void Replica::take_over(Time now, const ownership::Serve& serve) {
  follower_.finish(now);
  deaf_since_.reset();
  shut_down_ = false;
  brake_ = {};
  stop_publishing();
  outbox_.open(host_.fabric, host_.fabric.watch(fsm_.gate()), port_.customer, serve.epoch);
  const node::Watch gate = host_.fabric.watch(fsm_.gate());
  heads_.take_over({host_.fabric, *gate, port_.customer, serve.epoch}, gate->incarnation(), serve.epoch);

  // Rule 5: TCP goes on only from a copy that has everything that the gate let out.
  const bool resumes = has_reached(serve.high_water_mark);
  if (sandbox() == nullptr) start_from_config(now, serve);
  sandbox::Sandbox& sandbox = *holding_.sandbox();
  if (resumes && follower_.has_other_builds())
    holding_.journal().admit_other_build(now, sandbox, host_.format, host_.snapshots);
  sandbox.use_rpki(host_.rpki);
  ++host_.tally.takeovers[raw(kind_of(serve, resumes))];
  tally();
  tallied_ = std::make_unique<sandbox::Counts>(sandbox.counts());
  if (has_bfd() && !(resumes && serve.handed_over))
    sandbox.on_bfd_word(now, {forwarding::BfdWord::Kind::asked, {}, serve.epoch}, outbox_.output());
  if (!resumes) {
    sandbox.restart(now, serve.outage, outbox_.output(), restart_orders_.told_peers(now));
  } else if (!serve.handed_over) {
    sandbox.resume(now, serve.outage.value_or(0s), outbox_.output());
  } else if (hold_.has_begun()) {
    sandbox.end_hold(now, hold_.end(now), /*takes_over=*/false, outbox_.output());
  } else {
    // No handover begins before its next owner has the term.
    const Duration held = std::min(now - term_assigned_at_, ownership::kLongestHandover);
    sandbox.end_hold(now, held, /*takes_over=*/true, outbox_.output());
  }
  hold_ = {};
  list_sessions_at_ = {};
  list_sessions(now);
  if (serve.new_gate) announce(now);
  apply_config(now);
  turns_.on_exchange(now);  // the peers have been waiting
  write_journal(now, /*with_counters=*/true);

  const char* grafted = serve.handed_over ? "handed_over" : "resumed";
  spdlog::info("event=serving customer={} epoch={} how={}", sandbox.config().outline().customer.name,
               raw(serve.epoch), resumes ? grafted : "restarted");
}

void Replica::start_from_config(Time now, const ownership::Serve& serve) {
  const uint64_t seed = mix(raw(port_.self) ^ mix(uint64_t{raw(port_.customer)} << 32 | raw(serve.epoch)));
  holding_.replace(std::make_unique<sandbox::Sandbox>(now, holding_.latest_config(), seed), {});
  // Nobody is left to say which of the last owner's sessions were up.
  if (serve.outage) host_.tally.counts.sessions_lost += sandbox()->summary().sessions;
  if (!serve.outage && fsm_.shadow() != Incarnation{}) outbox_.await_first_copy();
}

void Replica::apply_config(Time now) {
  const config::Router* config = holding_.unapplied_config();
  if (config != nullptr && fsm_.may_act_on(config->revision))
    holding_.sandbox()->configure(now, *config, outbox_.output());
}

void Replica::stop(Time now, const ownership::Marker& marker, Incarnation next_owner, bool first) {
  if (first) {
    holding_.sandbox()->take_queue(outbox_.output());
    turns_.on_taken();
    // A next owner of release 0.2.1 goes by the detection times, which this renews.
    if (sandbox()->links().is_bfd_at_gate())
      holding_.sandbox()->on_bfd_word(now, {forwarding::BfdWord::Kind::taken}, outbox_.output());
    holding_.sandbox()->pass_on_waiting_packets(now);
    write_journal(now, /*with_counters=*/true);
  }
  feed_.pass(marker, next_owner);
  feed_.poll(now, fsm_.epoch(), fsm_.shadow(), Feed::Awaited::by_handover);
}

void Replica::step_down(Time now) {
  tally();
  tallied_.reset();
  hold_ = {};
  holding_.sandbox()->drop_queue();
  turns_ = {};
  // Inputs of this round have changed the sandbox, so its position must show them.
  if (holding_.sandbox()->has_journal()) write_journal(now, /*with_counters=*/false);
  outbox_.close();
  stop_publishing();
  feed_.end(fsm_.epoch());
}

void Replica::write_journal(Time now, bool with_counters) {
  if (with_counters) counters_at_ = now + kCountersInterval;
  const Position position = next_batch();
  holding_.append(now, position, holding_.sandbox()->take_journal(now, with_counters));
  if (outbox_.has_unwritten_bulk()) turns_.on_exchange(now);
  const wire::Provenance batch{position, sandbox()->config().outline().revision};
  const bool has_worked = std::exchange(has_worked_, false);
  const bool is_awaited = outbox_.on_written(now, batch) || has_worked;
  const bool has_work = sandbox()->has_work(true);
  // On a slow machine a tick's work takes several rounds.
  const bool is_of_tick = turns_.is_calm(now) && (host_.ticks.is_now() || has_work_of_tick_);
  has_work_of_tick_ = is_of_tick && has_work;
  // As when a probe's answer has taken the keepalives that were queued along.
  const bool is_routine = !has_worked && !has_work && !turns_.is_in_exchange(now);
  if (!is_awaited || is_of_tick || is_routine) feed_.let_head_wait();
  fsm_.on_wrote(batch);
}

// For the gate's policer; see io/datapath/known_sessions.h. The list is repeated, as a record may be lost.
void Replica::list_sessions(Time now) {
  const sandbox::Summary summary = sandbox()->summary();
  const std::pair<uint64_t, uint64_t> sessions{summary.established, sandbox()->counts().sessions_lost};
  if (sessions == listed_sessions_ && now < list_sessions_at_) return;
  listed_sessions_ = sessions;
  list_sessions_at_ = now + kRepeatSessions;
  const std::vector<uint32_t> digests = sandbox()->session_digests();
  const wire::RecordHeader header{wire::RecordKind::sessions, port_.customer, fsm_.epoch()};
  Writer out(host_.fabric.add(*host_.fabric.watch(fsm_.gate()), header, digests.size() * sizeof(uint32_t)));
  for (const uint32_t digest : digests) out.u32(digest);
}

// While the gate is silent so is every peer, through no fault of theirs: their timers must not run out.
bool Replica::mind_gate(Time now) {
  if (port_.liveness(fsm_.gate()) != ownership::Liveness::up) {
    deaf_since_ = deaf_since_.value_or(now);
    return false;
  }
  const Time since = std::exchange(deaf_since_, std::nullopt).value_or(now);
  if (is_running() && now - since >= kLongDeafness)
    holding_.sandbox()->resume(now, now - since, outbox_.output());
  return true;
}

void Replica::on_signal(Time now, const ownership::Process& from, const ownership::Signal& signal) {
  const Incarnation gate = from.incarnation;
  const auto* notice = std::get_if<ownership::Notice>(&signal);
  if (notice != nullptr && host_.is_leaderless && fsm_.on_notice(from, *notice)) {
    noticed_learners_ = notice->learners;
    if (notice->is_deleted) dismiss(now);
  }
  const auto* marker = std::get_if<ownership::Marker>(&signal);
  if (marker != nullptr && fsm_.owns(gate, marker->epoch) && hold_.on_marker(now, marker->attempt))
    holding_.sandbox()->begin_hold(now, ownership::kLongestHandover);
  const auto* serve = std::get_if<ownership::Serve>(&signal);
  if (serve != nullptr && fsm_.owns(gate, serve->epoch)) hold_.on_serve(serve->settled);
  mind_hold(now);
}

void Replica::mind_hold(Time now) {
  if (is_running() && hold_.has_begun() && now >= hold_.ends_by())
    holding_.sandbox()->end_hold(now, hold_.end(now), /*takes_over=*/false, outbox_.output());
}

void Replica::on_silent_gateway(Time now, const node::Link& gate, Epoch epoch, Ipv4Address gateway) {
  if (runs_for(gate, epoch) && !hold_.has_begun())
    holding_.sandbox()->doubt_gateway(now, gateway, outbox_.output());
}

Time Replica::mind_brake(Time now) {
  using enum Brake::Routing;
  if (!sandbox()->has_work(true)) return brake_.note(now, idle);
  return brake_.note(now, waits_for_followers(now) ? waiting : working);
}

bool Replica::take_queue(Time now) {
  if (is_owner()) prefetch_between(&fsm_, &fsm_ + 1);
  if (now < turns_.due_at() || !sandbox()->has_queue()) return false;
  const bool had_work = sandbox()->has_work(true);
  holding_.sandbox()->take_queue(outbox_.output());
  return !had_work && has_own_work(now, true) && !is_recovering();
}

// The usual acknowledgement needs no attend(), which would find the sandbox cold again.
bool Replica::release_if_that_is_all(Time now) {
  if (!only_segments_wait_ || !is_running() || reported_.in_effect != reported_.assigned) return false;
  const Feed::Status shadow = feed_.status_of(fsm_.shadow());
  const uint64_t head = holding_.journal().head().index;
  if (shadow.applied != head) return false;
  feed_.poll(now, fsm_.epoch(), fsm_.shadow());
  outbox_.release(now, shadow, head, /*hears_gate=*/true);
  return outbox_.shadow_has_all() && outbox_.empty();
}

Time Replica::timers_due_at() const {
  if (hold_.has_begun()) return hold_.ends_by();
  return std::min(sandbox()->next_urgent_deadline(),
                  turns_.tick_after(sandbox()->next_deadline(), host_.ticks));
}

Time Replica::serve(Time now) {
  sandbox::Sandbox& sandbox = *holding_.sandbox();
  const bool hears_gate = mind_gate(now);
  mind_hold(now);
  if (is_running()) {
    apply_config(now);
    if (publication_) sandbox.inherit_neighbours(now, publication_->take_last_neighbours(), outbox_.output());
    if (go_by_ != kNever && !std::exchange(shut_down_, true)) sandbox.shut_down(now, outbox_.output());
    if (turns_.due_at() <= now) sandbox.take_queue(outbox_.output());
    if (hears_gate && !hold_.has_begun() && (sandbox.has_journal() || timers_due_at() <= now))
      sandbox.poll(now, outbox_.output());
    if (!sandbox.has_queue()) turns_.on_taken();
    if (sandbox.has_journal()) list_sessions(now);
    if (sandbox.has_journal() || now >= outbox_.probe_at()) write_journal(now, now >= counters_at_);
  }
  const Incarnation shadow = fsm_.shadow();
  using enum Feed::Awaited;
  const Feed::Awaited awaited = !is_running() ? by_handover : outbox_.empty() ? by_nothing : by_segments;
  const Time feed_at = feed_.poll(now, fsm_.epoch(), shadow, awaited);
  const Time publish_at = publish(now, hears_gate);
  outbox_.set_gates_table(publication_ ? publication_->applied_through() : UINT64_MAX);
  const Time release_at = outbox_.release(
      now, shadow == Incarnation{} ? Feed::Status{Feed::Progress::absent} : feed_.status_of(shadow),
      holding_.journal().head().index, hears_gate);
  const Time probe_at = is_running() ? outbox_.probe_at() : kNever;
  only_segments_wait_ = is_running() && hears_gate && outbox_.shadow_has_all() &&
                        feed_.has_sent_all_to_only(shadow) && !sandbox.has_work(true);
  return std::min({only_segments_wait_ ? kNever : feed_at, publish_at, release_at, probe_at, mind_brake(now),
                   turns_.due_at(), is_running() && hears_gate ? timers_due_at() : kNever});
}

}  // namespace perch::host

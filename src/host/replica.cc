#include "host/replica.h"

#include <spdlog/spdlog.h>

#include "base/overloaded.h"
#include "base/random.h"
#include "ownership/timing.h"

namespace perch::host {
namespace {

constexpr Duration kCountersInterval = 5s;
constexpr Duration kAnnounceGap = 1s;
constexpr Duration kLongDeafness = 200ms;
constexpr uint32_t kBatchesPerChunk = 64;
// A peer that sends this much at once may be waiting for the ACK to send more.
constexpr size_t kBulkBytes = 2800;

constexpr uint32_t kNoLimit = ~uint32_t{0};

}  // namespace

Replica::Replica(ownership::Seat seat, ownership::Tenure& tenure, config::Router config, Surroundings& host)
    : seat_(seat),
      tenure_(tenure),
      host_(host),
      holding_(seat.customer, host),
      feed_(seat.customer, holding_.journal(), host.channels),
      follower_(seat.customer, holding_, host) {
  holding_.assign(std::move(config));
  tenure_.attach(this);
}

bool Replica::on_frame_otherwise(Time now, node::Link& gate, Epoch epoch, const wire::Frame& frame) {
  // A stopped owner gets frames only if the word that the handover is off was lost.
  if (tenure_.serves(gate.incarnation(), epoch) || tenure_.may_stand_in(gate.incarnation(), epoch)) {
    if (sandbox() == nullptr) return false;
    GateSink sink(host_.fabric, gate, seat_.customer, epoch);
    const sandbox::Counts before = sandbox()->counts();
    holding_.sandbox()->stand_in(now, frame, sink);
    if (!tallied_) host_.tally.add(before, sandbox()->counts());
    return true;
  }
  on_stale_frame(now, gate, epoch);
  return false;
}

bool Replica::refuse(Time now, node::Link& gate, Epoch epoch, const wire::Head& head) {
  if (!tenure_.serves(gate.incarnation(), epoch)) {
    on_stale_frame(now, gate, epoch);
    return false;
  }
  refused_series_ = head.series;
  const GateSink sink(host_.fabric, gate, seat_.customer, epoch);
  Writer(sink.add(wire::RecordKind::refusal, {}, sizeof head.ticket)).u32(raw(head.ticket));
  return true;
}

void Replica::on_stale_frame(Time now, const node::Link& gate, Epoch epoch) {
  if (now - announced_at_ < kAnnounceGap) return;
  announced_at_ = now;
  tenure_.correct(gate.peer(), epoch);
  // A replaced gate has woken, and may have drawn the switches back with the last batch that it let out.
  if (is_running() && gate.incarnation() != tenure_.gate().incarnation) {
    holding_.sandbox()->announce(now, outbox_.output());
  }
}

void Replica::on_assign(Time now, const proto::Assign& order, std::optional<config::Router> config) {
  if (config) holding_.assign(*std::move(config));

  tenure_.assign(ownership::from_proto(order.term()));
  if (order.has_serving())
    tenure_.learn_of_owner(now, Epoch{order.serving_epoch()}, ownership::from_proto(order.serving()));

  const ownership::Process source = ownership::from_proto(order.copy_from());
  follower_.prefer_source(order.has_copy_from() && !seat_.is(source) ? std::optional(source) : std::nullopt);
  watch_gates();
}

void Replica::watch_gates() {
  std::vector<node::Watch> gates;
  for (const ownership::Process& gate : tenure_.gates()) gates.push_back(host_.fabric.watch(gate));
  gates_ = std::move(gates);
  watched_for_ = tenure_.epoch();
}

void Replica::on_message(Time now, runtime::StreamId stream, Incarnation from, const Message& message) {
  std::visit(Overloaded{
                 [&](const Follow& follow) { feed_.on_follow(stream, from, follow); },
                 [&](const Applied& applied) { feed_.on_applied(now, stream, applied.position); },
                 [&](const Cramped& report) { feed_.on_cramped(stream, report.cramped); },
                 [&](const Unfollow&) { feed_.remove(stream); },
                 [&](const Fetch& fetch) { holding_.on_fetch(stream, fetch); },
                 [&](const EndCopy&) { holding_.end_upload(stream); },
                 [&](const auto&) { follower_.on_message(now, stream, message); },
             },
             message.body);
}

void Replica::on_closed(Time now, runtime::StreamId stream) {
  feed_.remove(stream);
  holding_.end_upload(stream);
  follower_.on_closed(now, stream);
}

void Replica::take_over(Time now, const ownership::Serve& serve) {
  follower_.finish(now);
  deaf_since_.reset();
  refused_series_.reset();
  shut_down_ = false;
  outbox_.open(host_.fabric, host_.fabric.watch(tenure_.gate()), seat_.customer, serve.epoch);

  const bool resumes = holding_.journal().has_history() && holding_.journal().head() >= serve.mark;
  if (sandbox() == nullptr) {
    const uint64_t seed = mix(raw(seat_.self) ^ mix(uint64_t{raw(seat_.customer)} << 32 | raw(serve.epoch)));
    holding_.replace(std::make_unique<sandbox::Sandbox>(now, holding_.latest_config(), seed), {});
    if (!serve.outage && tenure_.shadow() != Incarnation{}) outbox_.await_first_copy();
  }
  sandbox::Sandbox& sandbox = *holding_.sandbox();
  using enum Tally::Takeover;
  ++host_.tally.takeovers[raw(resumes ? (serve.handed_over ? handed_over : resumed)
                                      : (serve.outage ? restarted : started))];
  tally();
  tallied_ = std::make_unique<sandbox::Counts>(sandbox.counts());
  if (!resumes) {
    sandbox.restart(now, serve.outage, outbox_.output());
  } else if (!serve.handed_over) {
    sandbox.resume(now, outbox_.output());
  }
  if (serve.new_gate) sandbox.announce(now, outbox_.output());
  if (const config::Router* config = holding_.unapplied_config())
    sandbox.configure(now, *config, outbox_.output());
  write_journal(now, true);

  spdlog::info("event=serving customer={} epoch={} how={}", sandbox.config().outline().customer.name,
               raw(serve.epoch),
               !resumes            ? "restarted"
               : serve.handed_over ? "handed_over"
                                   : "resumed");
}

void Replica::stop(Time now, const ownership::Marker& marker, Incarnation next_owner, bool first) {
  if (first) write_journal(now, true);
  feed_.pass(marker, next_owner);
  feed_.poll(now, tenure_.epoch(), tenure_.shadow());
}

void Replica::step_down(Time now) {
  tally();
  tallied_.reset();
  // Inputs of this round have changed the sandbox, so its position must show them.
  if (holding_.sandbox()->has_journal()) write_journal(now, false);
  outbox_.close();
  feed_.end(tenure_.epoch());
}

void Replica::dismiss(Time now) { go_by_ = std::min(go_by_, now + ownership::kLeaveTaking); }

bool Replica::may_go(Time now) const {
  return go_by_ != kNever && (now >= go_by_ || sandbox() == nullptr || sandbox()->has_taken_leave());
}

void Replica::write_journal(Time now, bool with_counters) {
  if (with_counters) counters_at_ = now + kCountersInterval;
  const Position position{tenure_.epoch(), holding_.journal().head().index + 1};
  Buffer inputs = holding_.sandbox()->take_journal(now, with_counters, host_.format);
  // An ACK that comes of long work opens a window.
  const bool bulk = std::exchange(has_worked_, false) || inputs.size() >= kBulkBytes;
  holding_.journal().append(now, position, std::move(inputs));
  const wire::Provenance batch{position, sandbox()->config().outline().revision};
  if (!outbox_.on_written(now, batch) && !bulk) feed_.let_head_wait();
  tenure_.on_wrote(batch);
}

Time Replica::attend(Time now) {
  if (tenure_.epoch() != watched_for_) watch_gates();
  Time deadline = kNever;
  if (tenure_.is_serving()) {
    deadline = serve(now);
  } else if (is_following()) {
    (void)holding_.unapplied_config();  // lets go of what the journal has brought
    deadline = follower_.poll(now, tenure_.epoch(), tenure_.owner());
  }
  // Work that is due already is the scheduler's.
  for (const Time due : {holding_.upload_due_at(), follower_.work_due_at()}) {
    if (due > now) deadline = std::min(deadline, due);
  }
  return std::min({deadline, go_by_, tenure_.poll(now)});
}

// While the gate is silent so is every peer, through no fault of theirs: their timers must not run out.
bool Replica::mind_gate(Time now) {
  if (seat_.liveness(tenure_.gate()) != ownership::Liveness::up) {
    deaf_since_ = deaf_since_.value_or(now);
    return false;
  }
  const Time since = std::exchange(deaf_since_, std::nullopt).value_or(now);
  if (is_running() && now - since >= kLongDeafness) holding_.sandbox()->resume(now, outbox_.output());
  return true;
}

Time Replica::serve(Time now) {
  sandbox::Sandbox& sandbox = *holding_.sandbox();
  const bool hears_gate = mind_gate(now);
  if (is_running()) {
    if (const config::Router* config = holding_.unapplied_config())
      sandbox.configure(now, *config, outbox_.output());
    if (go_by_ != kNever && !std::exchange(shut_down_, true)) sandbox.shut_down(now, outbox_.output());
    if (hears_gate && sandbox.next_deadline() <= now) sandbox.poll(now, outbox_.output());
    if (sandbox.has_journal()) write_journal(now, now >= counters_at_);
  }
  const Incarnation shadow = tenure_.shadow();
  const Time feed_at = feed_.poll(now, tenure_.epoch(), shadow);
  const Time release_at = outbox_.release(
      now, shadow == Incarnation{} ? Feed::Standing{Feed::Progress::absent} : feed_.standing_of(shadow),
      holding_.journal().head().index, hears_gate);
  return std::min({feed_at, release_at, is_running() && hears_gate ? sandbox.next_deadline() : kNever});
}

bool Replica::has_own_work(Time now, bool with_allowance) const {
  return is_running() && !deaf_since_ && sandbox()->has_work(with_allowance) && !feed_.is_crowded(now);
}

bool Replica::has_work(Time now) const {
  return follower_.work_due_at() <= now || holding_.upload_due_at() <= now ||
         has_own_work(now, !is_recovering());
}

bool Replica::wants_allowance(Time now) const { return is_recovering() && has_own_work(now, true); }

bool Replica::has_chunk_due(Time now) const {
  return holding_.upload_due_at() <= now || (sandbox() == nullptr && follower_.work_due_at() <= now);
}

uint32_t Replica::work(Time now, uint32_t allowance) {
  // Uploads take turns with the rest, so that a busy sandbox can still be copied. A chunk is far more work
  // than a batch of the journal, and a follower that falls behind holds up its owner's routing. That is the
  // very brake that a customer needs whose routes change faster than they are copied.
  const bool upload_due = allowance == 0 && holding_.upload_due_at() <= now;
  if (!is_recovering()) allowance = kNoLimit;
  if (!upload_due ||
      (!holding_.has_urgent_upload(now) && ++slices_since_upload_ <= (is_behind() ? kBatchesPerChunk : 1))) {
    if (has_own_work(now, allowance > 0)) {
      has_worked_ = true;
      holding_.sandbox()->set_host_full(now, host_.room.is_full(now), outbox_.output());
      const bool room_for_feeds = host_.room.has_room_for_feeds(now) && !feed_.has_cramped_follower();
      return holding_.sandbox()->work(now, allowance, outbox_.output(), host_.format, room_for_feeds);
    }
    if (follower_.work_due_at() <= now) {
      if (const auto marker = follower_.work(now)) tenure_.on_caught_up(*marker);
      return 0;
    }
  }
  if (upload_due) holding_.upload(now);
  slices_since_upload_ = 0;
  return 0;
}

ownership::Fitness Replica::fitness() const {
  return {.in_step = is_following() ? follower_.is_in_step() : holding_.journal().has_history(),
          .recovering = is_recovering(),
          .applied = sandbox() != nullptr ? sandbox()->config().outline().revision : Revision{},
          .assigned = holding_.latest_outline().revision};
}

proto::ReplicaReport::State Replica::state() const {
  if (tenure_.is_serving()) return proto::ReplicaReport::STATE_SERVING;
  if (follower_.is_in_step()) return proto::ReplicaReport::STATE_IN_STEP;
  if (follower_.is_copying()) return proto::ReplicaReport::STATE_COPYING;
  return sandbox() != nullptr ? proto::ReplicaReport::STATE_BEHIND : proto::ReplicaReport::STATE_EMPTY;
}

void Replica::tally() {
  if (!tallied_) return;
  const sandbox::Counts before = std::exchange(*tallied_, sandbox()->counts());
  host_.tally.add(before, *tallied_);
}

bool Replica::take_change() {
  const sandbox::Summary summary = sandbox() != nullptr ? sandbox()->summary() : sandbox::Summary{};
  const decltype(reported_) current{
      state(),          tenure_.epoch(),   tenure_.latest_term(), holding_.latest_outline().revision,
      summary.revision, summary.recovering};
  return std::exchange(reported_, current) != current;
}

void Replica::report(Time now, proto::ReplicaReport& report) {
  report.set_customer(raw(seat_.customer));
  report.set_state(state());
  report.set_epoch(raw(tenure_.epoch()));
  report.set_term_epoch(raw(tenure_.latest_term()));
  report.set_assigned_revision(raw(holding_.latest_outline().revision));
  report.set_bytes_copied(follower_.bytes_copied());
  if (sandbox() == nullptr) return;
  const sandbox::Summary summary = sandbox()->summary();
  report.set_revision_in_effect(raw(summary.revision));
  report.set_routes(summary.routes);
  report.set_memory_bytes(summary.memory_bytes);
  report.set_sessions(summary.sessions);
  report.set_established(summary.established);
  report.set_resets(sandbox()->resets());
  report.set_recovering(summary.recovering);
  // A follower's count jumps with each batch of counters.
  if (!tenure_.is_serving()) meter_ = {};
  report.set_packets_per_s(meter_.per_s(now, summary.packets));
}

}  // namespace perch::host

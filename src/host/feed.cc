#include "host/feed.h"

#include "ownership/timing.h"

namespace perch::host {
namespace {

// These bound a follower's queue, and so the work that it has left to do when it is promoted.
constexpr uint64_t kWindowBatches = 256;
constexpr uint64_t kCrowdedBatches = 48;
// The same for batches that take long to replay.
constexpr Cost kWindowCost = 80 * kMillisecond;
constexpr Cost kCrowdedCost = 40 * kMillisecond;
constexpr size_t kMaxBacklogBytes = 1 << 20;

// A follower that crawls may not set its owner's pace.
constexpr Duration kLongestLag = 2s;

// For a host that is copying, or a shadow that may come back.
constexpr Duration kSpareTail = 3s;
// The TCP buffers of many slow peers are still on their way for a while after the snapshot.
constexpr Duration kTailForACopy = 20s;

}  // namespace

void Feed::on_follow(runtime::StreamId stream, Incarnation host, const Follow& follow) {
  std::erase_if(subscribers_, [host](const Subscriber& s) { return s.host == host; });
  subscribers_.push_back({stream, host, follow, channels_.is_from_other_build(stream)});
}

void Feed::on_applied(Time now, runtime::StreamId stream, Position position) {
  const auto found = std::ranges::find(subscribers_, stream, &Subscriber::stream);
  if (found == subscribers_.end() || found->state != State::following || position.index > found->sent) return;
  const Cost lag = lag_of(*found);
  found->applied = std::max(found->applied, position.index);
  if (found->catch_up) found->catch_up->on_replayed(lag - std::min(lag, lag_of(*found)));
  if (!found->is_working(now)) found->catch_up.reset();  // nobody has waited for it, so it begins anew
  found->progress_at = now;
}

void Feed::on_cramped(runtime::StreamId stream, bool cramped) {
  const auto found = std::ranges::find(subscribers_, stream, &Subscriber::stream);
  if (found != subscribers_.end()) found->cramped = cramped;
}

void Feed::remove(runtime::StreamId stream) {
  const auto found = std::ranges::find(subscribers_, stream, &Subscriber::stream);
  if (found == subscribers_.end()) return;
  lost_ = found->host;
  subscribers_.erase(found);
}

void Feed::on_closed(Time now, runtime::StreamId stream) {
  if (std::ranges::count(subscribers_, stream, &Subscriber::stream) != 0) spare_until_ = now + kSpareTail;
  remove(stream);
}

void Feed::keep_only(const std::function<bool(Incarnation)>& may_follow) {
  std::erase_if(subscribers_, [&](const Subscriber& subscriber) {
    if (may_follow(subscriber.host)) return false;
    channels_.send(subscriber.stream, {customer_, NotServing{subscriber.request.request}});
    return true;
  });
}

void Feed::pass(const ownership::Marker& marker, Incarnation host) {
  const auto found = std::ranges::find(subscribers_, host, &Subscriber::host);
  if (found != subscribers_.end()) found->marker = marker;
  unhurried_ = {};
}

Time Feed::poll(Time now, Epoch epoch, Incarnation shadow, Awaited awaited) {
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.state == State::asked && subscriber.request.epoch <= epoch) answer(now, subscriber);
  }
  if (checkpoint_due_at(awaited) <= now) journal_.checkpoints()->append(now, journal_.head());
  bool blocked = false;
  for (Subscriber& subscriber : subscribers_) {
    if (is_sent_ahead(subscriber)) blocked |= !send_ahead(subscriber);
    if (subscriber.state != State::following) continue;
    follow_catch_up(now, subscriber);
    blocked |= !send_batches(subscriber);
  }
  trim(now, shadow);
  if (blocked) return now + 1ms;
  const bool has_tail = journal_.first_index() <= journal_.head().index;
  return std::min(checkpoint_due_at(awaited), has_tail ? now + ownership::kSyncAckTimeout : kNever);
}

// Checkpoints merge changes, so a target of another build needs no help to catch up.
void Feed::follow_catch_up(Time now, Subscriber& subscriber) {
  if (subscriber.is_other_build || std::ranges::count(targets_, subscriber.host) == 0)
    return subscriber.catch_up.reset();
  if (!subscriber.catch_up) subscriber.catch_up.emplace(lag_of(subscriber));
  subscriber.catch_up->note(now, lag_of(subscriber));
}

// A checkpoint is written when a follower is ready for it. So the busier the hosts, the fewer there are.
Time Feed::checkpoint_due_at(Awaited awaited) const {
  const CheckpointLog* log = journal_.checkpoints();
  if (log == nullptr || log->head() == journal_.head()) return kNever;
  if (awaited == Awaited::by_handover || log->is_overdue()) return Time{};
  Time due_at = kNever;
  for (const Subscriber& subscriber : subscribers_) {
    if (!subscriber.is_other_build || subscriber.state != State::following ||
        subscriber.applied < log->head().index)
      continue;
    if (subscriber.joined_at >= log->appended_at()) return Time{};  // it is not in step until it has one
    // Inputs that nothing waits for, as BFD's, share a checkpoint.
    const bool may_wait = awaited == Awaited::by_nothing && log->unlogged_cost() == 0;
    due_at =
        std::max(log->paced_until(), may_wait ? log->appended_at() + CheckpointLog::kLongestPause : Time{});
  }
  return due_at;
}

void Feed::answer(Time now, Subscriber& subscriber) {
  const auto& [request, epoch, have, takes_changes, replayed] = subscriber.request;
  const CheckpointLog* log = journal_.checkpoints();
  const bool leads_on = have && (subscriber.is_other_build ? log != nullptr && log->leads_on_from(*have)
                                                           : journal_.leads_on_from(*have));
  if (!leads_on) return ask_to_copy(subscriber);
  subscriber.state = State::following;
  subscriber.sent = have->index;
  subscriber.applied = std::min(have->index, replayed.value_or(have->index));
  subscriber.joined_at = subscriber.progress_at = now;
  channels_.send(subscriber.stream, {customer_, Following{request, journal_.head().index}});
}

void Feed::ask_to_copy(Subscriber& subscriber) {
  subscriber.state = State::copying;
  subscriber.sent = 0;
  subscriber.catch_up.reset();
  channels_.send(subscriber.stream,
                 {customer_, CopyFirst{subscriber.request.request, subscriber.is_other_build}});
}

bool Feed::is_sent_ahead(const Subscriber& subscriber) const {
  return is_border_ && subscriber.state == State::copying && !subscriber.is_other_build;
}

// These two return false if the stream is full.
bool Feed::send_ahead(Subscriber& subscriber) {
  subscriber.sent = std::max(subscriber.sent, journal_.first_index() - 1);
  while (subscriber.sent < journal_.head().index) {
    if (channels_.backlog(subscriber.stream) > kMaxBacklogBytes) return false;
    send_next_batch(subscriber, /*behind=*/false);
  }
  return true;
}

bool Feed::send_batches(Subscriber& subscriber) {
  const CheckpointLog* log = journal_.checkpoints();
  const Position head = subscriber.is_other_build && log != nullptr ? log->head() : journal_.head();
  const uint64_t last = std::min(head.index, subscriber.applied + kWindowBatches);
  const bool behind = subscriber.sent + 1 < head.index;
  while (subscriber.sent < last) {
    if (journal_.cost_between(subscriber.applied + 1, subscriber.sent) > kWindowCost) return true;
    if (channels_.backlog(subscriber.stream) > kMaxBacklogBytes) return false;
    if (subscriber.is_other_build ? send_next_checkpoint(subscriber) : send_next_batch(subscriber, behind))
      continue;
    ask_to_copy(subscriber);
    return true;
  }
  if (subscriber.marker && subscriber.sent == journal_.head().index && may_pass_marker(subscriber.host)) {
    channels_.send(subscriber.stream, {customer_, *std::exchange(subscriber.marker, std::nullopt)});
  }
  return true;
}

// These two return false if the subscriber's next one has been trimmed.
bool Feed::send_next_batch(Subscriber& subscriber, bool behind) {
  const Journal::Entry* entry = journal_.find(subscriber.sent + 1);
  if (entry == nullptr) return false;
  const uint64_t far_head = lag_of(subscriber) > CatchUp::kClose ? journal_.head().index : 0;
  const bool is_hurried = entry->position != unhurried_ || behind;
  const Batch batch{entry->previous, entry->position,  journal_.first_index(),
                    entry->bytes,    entry->cost == 0, journal_.checkpoints() != nullptr,
                    far_head,        entry->cost,      entry->revision,
                    is_hurried};
  channels_.send(subscriber.stream, {customer_, batch}, is_hurried);
  ++subscriber.sent;
  return true;
}

bool Feed::send_next_checkpoint(Subscriber& subscriber) {
  const CheckpointLog* log = journal_.checkpoints();
  const CheckpointLog::Entry* entry = log != nullptr ? log->find_after(subscriber.sent) : nullptr;
  if (entry == nullptr) return false;
  channels_.send(subscriber.stream,
                 {customer_, Checkpoint{entry->previous, entry->position, entry->bytes, entry->is_quick}});
  subscriber.sent = entry->position.index;
  return true;
}

// A next owner can bring a shadow of its own build up to date from its tail of the journal. Between builds it
// has no such tail, so the next shadow must have reached the marker first, or it would need a new copy.
bool Feed::may_pass_marker(Incarnation next_owner) const {
  if (journal_.checkpoints() == nullptr || next_shadow_ == next_owner) return true;
  const Status shadow = status_of(next_shadow_);
  return shadow.progress != Progress::following || shadow.applied == journal_.head().index;
}

void Feed::trim(Time now, Incarnation shadow) {
  uint64_t wanted_from = journal_.head().index + 1;
  bool is_copied = false;
  bool spare =
      now < spare_until_ || (shadow != Incarnation{} && status_of(shadow).progress != Progress::following);
  for (const Subscriber& subscriber : subscribers_) {
    if (subscriber.state == State::following) wanted_from = std::min(wanted_from, subscriber.applied + 1);
    if (is_sent_ahead(subscriber)) wanted_from = std::min(wanted_from, subscriber.sent + 1);
    spare |= subscriber.state != State::following;
    is_copied |= subscriber.state == State::copying && !is_sent_ahead(subscriber);
  }
  // A border's snapshot begins its copy, however long that then takes, and checkpoints are not sent ahead.
  if (is_copied && is_border_) return;
  // A target that was catching up with the last owner is about to ask this one.
  const auto has_yet_to_ask = [this](Incarnation host) {
    return status_of(host).progress == Progress::expected;
  };
  if (std::ranges::any_of(targets_, has_yet_to_ask)) return;
  const Time keep_since = spare ? now - (is_copied ? kTailForACopy : kSpareTail) : kNever;
  journal_.trim_below(wanted_from, keep_since);
  if (journal_.checkpoints() == nullptr) return;
  journal_.checkpoints()->trim_below(wanted_from, keep_since);
  if (!spare && std::ranges::none_of(subscribers_, &Subscriber::is_other_build)) journal_.end_checkpoints();
}

void Feed::end(Epoch epoch) {
  std::erase_if(subscribers_, [&](const Subscriber& subscriber) {
    if (subscriber.request.epoch > epoch) return false;
    channels_.send(subscriber.stream, {customer_, NotServing{subscriber.request.request}});
    return true;
  });
  lost_ = {};
}

Feed::Status Feed::status_of(Incarnation host) const {
  const auto found = std::ranges::find(subscribers_, host, &Subscriber::host);
  if (found == subscribers_.end()) {
    if (host == lost_) return {Progress::absent};
    return {.progress = Progress::expected, .unreached_for = channels_.unreached_for(host)};
  }
  if (found->state == State::following) return {Progress::following, found->applied, found->progress_at};
  return {found->state == State::asked ? Progress::expected : Progress::absent};
}

bool Feed::has_sent_all_to_only(Incarnation shadow) const {
  if (subscribers_.size() != 1 || !targets_.empty() || journal_.checkpoints() != nullptr) return false;
  const Subscriber& only = subscribers_.front();
  return only.host == shadow && only.state == State::following && only.sent == journal_.head().index;
}

bool Feed::Subscriber::is_working(Time now) const {
  return state == State::following && now - progress_at < ownership::kSyncAckTimeout;
}

// The sandbox counts no cost for segments and timers. A whole window of batches that have only those counts
// as just close. Those that were sent ahead and trimmed are taken to be like the rest.
Cost Feed::lag_of(const Subscriber& subscriber) const {
  constexpr Cost kBatchCost = CatchUp::kClose / kWindowBatches;
  const uint64_t head = journal_.head().index;
  const uint64_t lag = head - subscriber.applied;
  const uint64_t first = std::max(subscriber.applied + 1, journal_.first_index());
  return lag * kBatchCost +
         (first <= head ? journal_.cost_between(first, head) * lag / (head + 1 - first) : 0);
}

bool Feed::is_crowded(Time now) const {
  return std::ranges::any_of(subscribers_, [&](const Subscriber& subscriber) {
    const Journal::Entry* next = journal_.find(subscriber.applied + 1);
    const bool is_far_behind =
        journal_.head().index - subscriber.applied > kCrowdedBatches ||
        journal_.cost_between(subscriber.applied + 1, journal_.head().index) > kCrowdedCost;
    return !subscriber.catch_up && subscriber.is_working(now) && next != nullptr && is_far_behind &&
           now - next->at < kLongestLag;
  });
}

// One that stays late, though it is waited for, crawls. The leader will try another.
bool Feed::is_target_late(Time now) const {
  return std::ranges::any_of(subscribers_, [&](const Subscriber& subscriber) {
    const Time since = subscriber.catch_up ? subscriber.catch_up->late_since() : kNever;
    return since != kNever && now - since < kLongestLag && subscriber.is_working(now);
  });
}

}  // namespace perch::host

#include "host/follower.h"

#include <spdlog/spdlog.h>

#include "base/overloaded.h"

namespace perch::host {
namespace {

constexpr Duration kAskAgain = 250ms;
constexpr Duration kAtOnce{};
constexpr Duration kRetry = 100ms;
constexpr Duration kRetryAfterError = 1s;

// So long may a divergence go unseen, and a shadow's figures be out of date.
constexpr Duration kLongestStored = 1s;

// A source that is not the owner is given up if it crawls for this long.
constexpr Duration kSourceJudgedAfter = 3s;

}  // namespace

Follower::~Follower() {
  host_.replay_budget.give_back(stored_.cost);
  unsubscribe();
}

Time Follower::poll(Time now, Epoch epoch, const ownership::Process& owner, bool may_store) {
  if (epoch != epoch_) {
    if (owner.incarnation != owner_.incarnation) unsubscribe();
    epoch_ = epoch;
    owner_ = owner;
    retry(now, kAtOnce);
  }
  may_store = may_store && !marker_ && state_ == State::following;
  if (!may_store || has_batches() || now >= stored_.replay_at) {
    if (stop_storing()) mind_room(now);
  }
  // An owner takes segments and timers as they come, so those must not wait for a turn here either.
  if (has_batches() && queue_.front().is_quick) replay_run(now);
  if (may_store && is_in_step()) stores_at_ = holding_.sandbox()->config().outline().revision;
  if (download_ && now >= judge_source_at_) judge_source(now);
  if (state_ == State::copying) return judge_source_at_;
  if (state_ == State::following) return stored_.replay_at;
  if (now < ask_at_) return ask_at_;
  if (is_out_of_room_ && host_.room.is_full(now)) return ask_at_ = now + kRetryAfterError;
  is_out_of_room_ = false;

  state_ = State::asked;
  stream_ = host_.channels.open(owner_, Lane::journal);
  request_ = host_.next_request();
  const auto have = holding_.journal().has_history() ? std::optional(received()) : std::nullopt;
  const auto replayed =
      is_replaying_what_came_ahead() ? std::optional(holding_.journal().head().index) : std::nullopt;
  host_.channels.send(stream_, {customer_, Follow{request_, epoch_, have, /*takes_changes=*/true, replayed}});
  owes_applied_ = replayed.has_value();
  said_cramped_ = false;
  report_room(now);
  return ask_at_ = now + kAskAgain;
}

Time Follower::on_message(Time now, runtime::StreamId stream, const Message& message) {
  const auto answers = [&](Request request) {
    return stream == stream_ && request == request_ && state_ != State::idle;
  };
  const auto downloads = [&](Request request) {
    return download_ && download_->stream() == stream && download_->request() == request;
  };
  const bool following = stream == stream_ && state_ == State::following;
  std::visit(Overloaded{
                 [&](const Following& answer) {
                   if (!answers(answer.request)) return;
                   state_ = State::following;
                   in_step_at_ = answer.head;
                   far_head_ = 0;
                   least_lag_ = answer.head - holding_.journal().head().index;
                   download_.reset();
                   ahead_.clear();
                   if (owes_applied_)
                     host_.channels.send(stream_, {customer_, Applied{holding_.journal().head()}});
                 },
                 [&](const CopyFirst& answer) {
                   if (answers(answer.request)) start_download(now, answer.is_other_build);
                 },
                 [&](const NotServing& answer) {
                   if (answers(answer.request)) retry(now, kRetry);
                 },
                 [&](const Batch& batch) {
                   if (following) on_batch(now, batch);
                   if (stream == stream_ && state_ == State::copying) keep_for_copy(now, batch);
                 },
                 [&](const Checkpoint& checkpoint) {
                   if (following) on_checkpoint(now, checkpoint);
                 },
                 [&](const ownership::Marker& marker) {
                   if (following) marker_ = marker;
                 },
                 [&](const Chunk& chunk) {
                   if (!downloads(chunk.request)) return;
                   bytes_copied_ += chunk.bytes.size();
                   download_->on_chunk(chunk);
                 },
                 [&](const NoCopy& answer) {
                   if (downloads(answer.request)) on_closed(now, stream);
                 },
                 [](const auto& /*for owners*/) {},
             },
             message.body);
  const bool has_stored =
      std::holds_alternative<Batch>(message.body) && state_ == State::following && !has_batches();
  return has_stored ? stored_.replay_at : now;
}

void Follower::on_closed(Time now, runtime::StreamId stream) {
  const bool was_download = download_ && download_->stream() == stream;
  if (was_download) download_.reset();
  if (was_download || stream == stream_) retry(now, kRetry);
}

void Follower::on_batch(Time now, const Batch& batch) {
  if (batch.previous != received() || batch.position.index != batch.previous.index + 1)
    return retry(now, kAtOnce);
  Buffer bytes;
  make_room(bytes, batch.bytes.size());
  append(bytes, batch.bytes);
  queue_.push_back(
      {batch.position, batch.wanted_from, std::move(bytes), batch.is_quick, /*is_checkpoint=*/false, now});
  has_other_builds_ = batch.has_other_builds;
  far_head_ = batch.far_head;
  if (far_head_ == 0) return store(now, batch);
  const uint64_t lag = far_head_ - holding_.journal().head().index;
  if (lag < least_lag_) bytes_copied_ += batch.bytes.size();
  least_lag_ = std::min(least_lag_, lag);
}

// An owner that is asked again begins with the oldest batch that it has. Even a full host keeps as much as
// any journal does.
void Follower::keep_for_copy(Time now, const Batch& batch) {
  while (!ahead_.empty() && ahead_.back().position.index >= batch.position.index) ahead_.pop_back();
  const bool has_room = ahead_bytes_ < Journal::kUsualBytes || !host_.room.is_full(now);
  if (ahead_.empty() || ahead_.back().position != batch.previous || !has_room) {
    ahead_.clear();
    ahead_from_ = batch.previous;
    ahead_bytes_ = 0;
  }
  ahead_bytes_ += batch.bytes.size();
  ahead_.push_back({.position = batch.position,
                    .wanted_from = batch.wanted_from,
                    .bytes = copy_of(batch.bytes),
                    .is_quick = batch.is_quick,
                    .came_ahead = true});
}

void Follower::store(Time now, const Batch& batch) {
  const Cost cost = ReplayBudget::cost_of(batch.cost, batch.bytes.size());
  if (stores_at_ != batch.revision || queue_.size() != stored_.batches + 1 ||
      stored_.cost + cost > ReplayBudget::kLargestPart || !host_.replay_budget.take(cost))
    return;
  if (stored_.batches++ == 0) stored_.replay_at = host_.ticks.after(now + kLongestStored);
  stored_.last = batch.position;
  stored_.cost += cost;
  host_.channels.send(stream_, {customer_, Applied{batch.position}}, batch.is_hurried);
}

// Each batch sets the sandbox's clock, so it is replayed as of its arrival.
bool Follower::stop_storing() {
  stores_at_.reset();
  if (stored_.batches == 0) return false;
  const Stored stored = std::exchange(stored_, {});
  const Time began_at = host_.network.now();
  host_.replay_budget.give_back(stored.cost);
  for (size_t left = stored.batches; left != 0; --left) {
    if (!replay_one(queue_.front().arrived_at)) return false;
  }
  host_.replay_budget.note(stored.cost, host_.network.now() - began_at);
  return true;
}

void Follower::on_checkpoint(Time now, const Checkpoint& checkpoint) {
  if (checkpoint.previous != received() || checkpoint.position.index <= checkpoint.previous.index ||
      holding_.sandbox() == nullptr)
    return retry(now, kAtOnce);
  queue_.push_back({.position = checkpoint.position,
                    .bytes = copy_of(checkpoint.bytes),
                    .is_quick = checkpoint.is_quick,
                    .is_checkpoint = true});
}

void Follower::start_download(Time now, bool is_other_build) {
  state_ = State::copying;
  if (download_) return;
  ahead_.clear();
  downloads_from_other_build_ = is_other_build;
  // The preferred source spares the owner, but gets one try.
  const bool preferred =
      !is_other_build && preferred_source_ && preferred_source_->incarnation != tried_source_;
  if (preferred) tried_source_ = preferred_source_->incarnation;
  const ownership::Process& source = preferred ? *preferred_source_ : owner_;
  spdlog::info("event=copying customer={} from={}", raw(customer_), source.node);
  download_ = std::make_unique<Download>(customer_, source, host_);
  bytes_copied_ = bytes_judged_ = 0;
  judge_source_at_ = source == owner_ ? kNever : now + kSourceJudgedAfter;
}

// The shadow may have no time to spare, while an owner that is being drained has more and more. It is not at
// fault if chunks are waiting for us.
void Follower::judge_source(Time now) {
  judge_source_at_ = now + kSourceJudgedAfter;
  const uint64_t bytes = bytes_copied_ - std::exchange(bytes_judged_, bytes_copied_);
  if (host_.downloads.time_to_crawl(bytes) >= kSourceJudgedAfter || download_->due_at() != kNever) return;
  spdlog::info("event=source_too_slow customer={} bytes={}", raw(customer_), bytes_copied_);
  download_.reset();
  retry(now, kAtOnce);
}

std::optional<ownership::Marker> Follower::work(Time now) {
  if (has_batches() || marker_) stop_storing();
  if (has_batches()) replay_run(now);
  return queue_.empty() ? std::exchange(marker_, std::nullopt) : std::nullopt;
}

// The next batch, and the quick ones behind it.
void Follower::replay_run(Time now) {
  bool is_sound = replay_one(now);
  while (!queue_.empty() && queue_.front().is_quick && !queue_.front().came_ahead) is_sound = replay_one(now);
  if (!is_sound) return;
  host_.channels.send(stream_, {customer_, Applied{holding_.journal().head()}});
  mind_room(now);
}

void Follower::mind_room(Time now) {
  report_room(now);
  if (outgrows_host(now)) stop_for_room();
}

// The allowance is larger than an owner's on a full host, so that with both hosts full the session that grows
// goes, and the shadow stays.
bool Follower::outgrows_host(Time now) {
  if (!host_.room.is_full(now)) {
    size_when_host_filled_.reset();
    return false;
  }
  const sandbox::Summary summary = holding_.sandbox()->summary();
  const uint64_t size = summary.memory_bytes - summary.overhead_bytes;
  if (!size_when_host_filled_) size_when_host_filled_ = size;
  return size > *size_when_host_filled_ + *size_when_host_filled_ / 16 + (1 << 20);
}

// The copy that it has stays, and falls behind. The leader then finds the customer another shadow.
void Follower::stop_for_room() {
  spdlog::warn("event=out_of_room customer={}", raw(customer_));
  is_out_of_room_ = true;
  queue_.clear();
  unsubscribe();
}

void Follower::report_room(Time now) {
  const bool cramped = !host_.room.has_room_for_feeds(now);
  if (std::exchange(said_cramped_, cramped) != cramped)
    host_.channels.send(stream_, {customer_, Cramped{cramped}});
}

bool Follower::replay_one(Time now) {
  Queued batch = std::move(queue_.front());
  queue_.pop_front();
  holding_.journal().end_checkpoints();  // of its own time as the owner
  const Cost spent_before = holding_.sandbox()->spent();
  const Result<> replayed = batch.is_checkpoint ? holding_.apply_checkpoint(now, batch.position, batch.bytes)
                                                : holding_.sandbox()->replay(now, batch.bytes);
  if (!replayed) {
    spdlog::error("event=replay_failed customer={} epoch={} index={} cause={:?}", raw(customer_),
                  raw(batch.position.epoch), batch.position.index, replayed.error().message);
    note_divergence(batch.is_checkpoint ? replayed.error().message : "");
    holding_.mark_astray();
    queue_.clear();
    retry(now, kRetryAfterError);
    return false;
  }
  if (batch.is_checkpoint) return true;
  if (batch.came_ahead) bytes_copied_ += batch.bytes.size();
  host_.network.note_work(holding_.sandbox()->spent() - spent_before);
  holding_.append(now, batch.position, std::move(batch.bytes));
  holding_.journal().trim_below(batch.wanted_from);
  return true;
}

void Follower::note_divergence(std::string refusal) {
  refusal_ = std::move(refusal);
  ++divergences_;
  ++host_.tally.copies_diverged;
  host_.tally.last_diverged = customer_;
}

void Follower::add_chunk(Time now) {
  auto built = download_->add_chunk(now);
  if (built && !built->sandbox) return;
  download_.reset();
  if (!built) {
    spdlog::error("event=copy_failed customer={} cause={:?}", raw(customer_), built.error().message);
    if (downloads_from_other_build_) note_divergence(built.error().message);
    return retry(now, kRetryAfterError);
  }
  spdlog::info("event=copied customer={} bytes={}", raw(customer_), bytes_copied_);
  stop_storing();
  for (; !ahead_.empty() && ahead_from_.index < built->position.index; ahead_.pop_front())
    ahead_from_ = ahead_.front().position;
  if (ahead_from_ != built->position) ahead_.clear();
  queue_ = std::exchange(ahead_, {});  // in place of those that led on from the old copy
  holding_.replace(std::move(built->sandbox), built->position, downloads_from_other_build_);
  size_when_host_filled_.reset();  // the leader has planned for the copy as it is
  retry(now, kAtOnce);
}

void Follower::finish(Time now) {
  if (epoch_ == Epoch{}) has_other_builds_ = false;  // it has not followed since it last finished
  stop_storing();
  if (is_replaying_what_came_ahead()) queue_.clear();  // it could take seconds, and none was acknowledged
  while (!queue_.empty()) replay_one(now);
  unsubscribe();
  download_.reset();
  ahead_.clear();
  epoch_ = {};
  size_when_host_filled_.reset();
  is_out_of_room_ = false;
}

void Follower::retry(Time now, Duration after) {
  state_ = State::idle;
  stores_at_.reset();
  marker_.reset();
  ask_at_ = now + after;
}

void Follower::unsubscribe() {
  host_.channels.send(std::exchange(stream_, {}), {customer_, Unfollow{}});
  retry(Time{}, kAtOnce);
}

}  // namespace perch::host

#include "host/holding.h"

namespace perch::host {

void Holding::replace(std::unique_ptr<sandbox::Sandbox> sandbox, Position position,
                      bool is_from_other_build) {
  // The new copy may come from a history that never saw the latest config.
  if (sandbox_ && !assigned_ &&
      sandbox_->config().outline().revision > sandbox->config().outline().revision) {
    assigned_ = std::make_unique<config::Router>(sandbox_->config().unpack());
  }
  discard();
  sandbox_ = std::move(sandbox);
  journal_.reset(position);
  if (journal_.has_history()) note_fib_changes(host_.network.now());
  if (is_from_other_build) checkpoint_reader_ = std::make_unique<sandbox::CheckpointReader>();
}

Result<> Holding::apply_checkpoint(Time now, Position position, Bytes checkpoint) {
  end_uploads();
  journal_.reset(position);
  // Nothing says which entries have changed, so a gate whose table is older will be sent a whole one.
  fib_history_.clear();
  if (!checkpoint_reader_) checkpoint_reader_ = std::make_unique<sandbox::CheckpointReader>();
  Result<> applied = checkpoint_reader_->apply(now, checkpoint, *sandbox_, host_.spoken);
  if (applied) {
    note_fib_changes(now);
  } else {
    assigned_ = std::make_unique<config::Router>(latest_config());
    discard();
  }
  return applied;
}

void Holding::append(Time now, Position position, Buffer batch) {
  checkpoint_reader_.reset();
  journal_.append(now, position, std::move(batch), sandbox_->spent(), journal_limit(now),
                  sandbox_->config().outline().revision);
  note_fib_changes(now);
}

// A border's copy is of the moment when it began, so all that happens while it is sent must be kept. That is
// no more than the border itself, if the copy is any faster than the journal.
size_t Holding::journal_limit(Time now) const {
  if (!sandbox_->config().outline().border() || !host_.room.has_room_for_a_long_journal(now))
    return Journal::kUsualBytes;
  return Journal::kUsualBytes + sandbox_->summary().memory_bytes;
}

void Holding::note_fib_changes(Time now) {
  routing::FibLog& log = sandbox_->fib_log();
  log.enable(true);
  fib_history_.add(now, journal_.head(), log, sandbox_->fib_source(now).table.prefixes());
}

void Holding::end_uploads() {
  for (const Upload& upload : std::exchange(uploads_, {})) {
    host_.channels.send(upload.stream(), {customer_, NoCopy{upload.request()}});
  }
}

void Holding::mark_astray() {
  end_uploads();
  checkpoint_reader_.reset();
  journal_.reset({});
  fib_history_.clear();
}

void Holding::discard() {
  mark_astray();
  if (sandbox_) host_.scrapyard.add(std::move(sandbox_));
}

void Holding::assign(config::Router config) {
  if ((assigned_ || sandbox_) && config.revision <= latest_outline().revision) return;
  assigned_ = std::make_unique<config::Router>(std::move(config));
}

const config::Router* Holding::unapplied_config() {
  if (assigned_ && sandbox_ && assigned_->revision <= sandbox_->config().outline().revision)
    assigned_.reset();
  return assigned_.get();
}

void Holding::on_fetch(Time now, runtime::StreamId stream, const Fetch& fetch) {
  if (fetch.first) {
    end_upload(stream);
    // The receiver might replay the owner's journal, and so needs the state exactly as the owner's build has
    // it.
    if (!journal_.has_history() || is_from_other_build())
      return host_.channels.send(stream, {customer_, NoCopy{fetch.request}});
    uploads_.emplace_back(stream, fetch, *sandbox_, host_);
  }
  const auto found = std::ranges::find(uploads_, stream, &Upload::stream);
  if (found != uploads_.end() && found->request() == fetch.request) found->on_fetch(now, fetch, host_);
}

void Holding::end_upload(runtime::StreamId stream) {
  std::erase_if(uploads_, [stream](const Upload& upload) { return upload.stream() == stream; });
}

bool Holding::has_other_builds() const {
  return journal_.checkpoints() != nullptr || std::ranges::any_of(uploads_, [this](const Upload& upload) {
           return host_.channels.is_from_other_build(upload.stream());
         });
}

// A chunk must match a position in the journal, so it waits until the sandbox's inputs are written there.
Time Holding::upload_due_at() const {
  if (uploads_.empty() || sandbox_->has_journal()) return kNever;
  if (!sandbox_->suits_other_builds() && has_other_builds()) return kNever;
  return std::ranges::min_element(uploads_, {}, &Upload::due_at)->due_at();
}

bool Holding::has_urgent_upload(Time now) const {
  return std::ranges::any_of(
      uploads_, [now](const Upload& upload) { return upload.due_at() <= now && upload.is_outpaced(); });
}

Time Holding::brakes_until() const {
  Time until{};
  for (const Upload& upload : uploads_) until = std::max(until, upload.brakes_until());
  return until;
}

void Holding::end_losing_uploads(Time now) {
  std::erase_if(uploads_, [&](const Upload& upload) {
    if (!upload.is_losing(now)) return false;
    host_.channels.send(upload.stream(), {customer_, NoCopy{upload.request()}});
    return true;
  });
}

void Holding::upload(Time now) {
  if (upload_due_at() > now) return;
  const auto next = std::ranges::min_element(uploads_, {}, &Upload::due_at);
  const bool had_snapshot = next->has_snapshot();
  const bool has_ended = next->send_chunk(now, customer_, journal_.head(), host_);
  if (!had_snapshot && next->has_snapshot() && host_.channels.is_from_other_build(next->stream()))
    journal_.admit_other_build(now, *sandbox_, host_.format, host_.snapshots);
  if (has_ended) uploads_.erase(next);
}

}  // namespace perch::host

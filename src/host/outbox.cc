#include "host/outbox.h"

#include "ownership/timing.h"

namespace perch::host {
namespace {

// A shadow that is this close is waited for again.
constexpr uint64_t kCloseBatches = 8;

// One that has been slow is trusted again when it has been prompt for this long.
constexpr Duration kPromptFor = 250ms;

}  // namespace

void Outbox::open(node::Fabric& fabric, node::Watch gate, CustomerId customer, Epoch epoch) {
  sink_ = GateSink(fabric, *gate, customer, epoch);
  gate_ = std::move(gate);
  written_ = {};
  released_through_ = table_through_ = 0;
  alone_ = seems_alone_ = awaits_first_copy_ = shadow_has_all_ = is_following_ = false;
  slow_at_.reset();
  revision_leaving_.reset();
}

void Outbox::close() {
  const Revision sent = revision_sent_;
  *this = {};
  revision_sent_ = sent;
}

Revision Outbox::revision_sent(Revision written) {
  if (written <= revision_sent_ || (empty() && unwritten_.empty())) {
    revision_leaving_.reset();
    return revision_sent_ = written;
  }
  const std::list<Held>& oldest = awaiting_table_.empty() ? held_ : awaiting_table_;
  if (revision_leaving_ &&
      (oldest.empty() || oldest.front().provenance.position.index > revision_leaving_->position.index)) {
    revision_sent_ = std::min(revision_leaving_->revision, written);
    revision_leaving_.reset();
  }
  if (!revision_leaving_ && written > revision_sent_ && unwritten_.empty())
    revision_leaving_ = wire::Provenance{written_.position, written};
  return revision_sent_;
}

bool Outbox::has_unwritten_bulk() const {
  constexpr size_t kLeastFullFrame = 512;
  return !unwritten_.all_of([](const wire::Frame& frame) {
    return frame.bytes.size() < kLeastFullFrame ||
           sandbox::urgency_of(frame.bytes) != sandbox::Urgency::exchange;
  });
}

bool Outbox::on_written(Time now, const wire::Provenance& provenance) {
  // New config goes to the shadow at once, and the gate learns of the batch even if no peer does.
  if (std::exchange(written_, provenance).revision != provenance.revision || now >= probe_at())
    unwritten_.push({});
  if (gate_) {
    is_gate_behind_ = gate_->credit().is_withheld(now);
    repeats_.thin_out(now, gate_->credit().patience(now), unwritten_);
    unwritten_.for_each([this](const wire::Frame& /*segment*/) { gate_->credit().spend(1); });
  }
  const bool awaited = !unwritten_.empty();
  if (awaited) held_.push_back({provenance, held_at_ = now, std::exchange(unwritten_, {})});
  return awaited;
}

Time Outbox::release(Time now, Feed::Status shadow, uint64_t head, bool hears_gate) {
  is_following_ = shadow.progress == Feed::Progress::following;
  if (is_following_) {
    awaits_first_copy_ = false;
    if (head - shadow.applied <= kCloseBatches) alone_ = false;
    // The gate goes by the last segment, and the next may be a keepalive's time away.
    if (!alone_ && seems_alone_ && held_.empty())
      held_.emplace_back(Held{written_, now, {}, /*is_new_batch=*/false}).segments.push({});
    release_through(now, shadow.applied);
  }
  // Until it has acknowledged the first batch of this epoch, nothing shows that it is prompt.
  shadow_has_all_ =
      is_following_ && !alone_ && !slow_at_ && released_through_ != 0 && shadow.applied >= released_through_;
  // An owner that hears nobody is itself the likely fault, and going on alone would spoil its shadow.
  if (!hears_gate) return kNever;
  const auto overdue_at = [&] {
    if (held_.empty()) return kNever;
    const bool slow = shadow.progress_at > held_.front().at + ownership::kSyncAckTimeout / 2;
    // A new epoch does not begin the wait afresh: the peers' hold timers have run all the while.
    const Time since = std::min(held_.front().at, now - shadow.unreached_for);
    return since + (slow ? ownership::kSyncAckTimeout : ownership::kSilentShadowTimeout);
  };
  if (now >= overdue_at()) slow_at_ = now;
  alone_ =
      alone_ || now >= overdue_at() || (shadow.progress == Feed::Progress::absent && !awaits_first_copy_);
  if (alone_) {
    shadow_has_all_ = false;
    release_through(now, head);
  }
  return overdue_at();
}

void Outbox::release_through(Time now, uint64_t index) {
  const auto kind = alone_ ? wire::RecordKind::lone_segment : wire::RecordKind::segment;
  while (!held_.empty() && held_.front().provenance.position.index <= index) {
    Held& held = held_.front();
    seems_alone_ = alone_;
    released_through_ = held.provenance.position.index;
    if (now - held.at > ownership::kSyncAckTimeout) slow_at_ = now;
    if (!alone_ && held.is_new_batch && slow_at_ && held.at >= *slow_at_ + kPromptFor) slow_at_.reset();
    held.kind = kind;
    awaiting_table_.splice(awaiting_table_.end(), held_, held_.begin());
  }
  send_released();
}

void Outbox::set_gates_table(uint64_t applied_through) {
  table_through_ = applied_through;
  send_released();
}

void Outbox::send_released() {
  while (!awaiting_table_.empty() && awaiting_table_.front().provenance.position.index <= table_through_) {
    Held& held = awaiting_table_.front();
    held.segments.drain([&](const wire::Frame& frame) {
      sink_.add_segment(held.kind, held.provenance, frame, !is_gate_behind_);
    });
    awaiting_table_.pop_front();
  }
}

}  // namespace perch::host

#pragma once

// An owner's frames on their way to its gate. TCP segments wait here until the shadow has the journal behind
// them, so that whatever a peer has seen, the shadow can carry on from (rule 5). And they wait until the
// gate's table has their changes (rule 9).

#include <list>

#include "host/feed.h"
#include "host/gate_sink.h"
#include "host/repeat_filter.h"
#include "sandbox/sandbox.h"
#include "wire/frame_queue.h"

namespace perch::host {

class Outbox {
 public:
  void open(node::Fabric& fabric, node::Watch gate, CustomerId customer, Epoch epoch);
  void close();

  // A shadow that is still copying is not waited for, as a rule. A new sandbox is copied in a moment, and
  // then even its first sessions outlive a crash.
  void await_first_copy() { awaits_first_copy_ = true; }

  sandbox::Output output() { return {sink_, unwritten_}; }
  [[nodiscard]] wire::SwitchMtus switch_mtus() const {
    return gate_ ? gate_->switch_mtus() : wire::SwitchMtus{};
  }

  // Some segment since the last on_written() has more behind it.
  [[nodiscard]] bool has_unwritten_bulk() const;

  // The segments since the last call came of this batch. False if there are none.
  bool on_written(Time now, const wire::Provenance& provenance);

  // Has the batch that is being written wait for the shadow, even if it makes no segment.
  void hold_next_batch() { unwritten_.push({}); }
  [[nodiscard]] bool has_released(uint64_t batch) const { return released_through_ >= batch; }

  // The sandbox has written all the segments that its revision `written` calls for. Returns the latest
  // revision of which they have also left.
  Revision revision_sent(Revision written);

  // No segment of a later batch than this leaves.
  void set_gates_table(uint64_t applied_through);

  // Lets go what the shadow has caught up with, or everything if it is no use waiting.
  Time release(Time now, Feed::Status shadow, uint64_t head, bool hears_gate);

  [[nodiscard]] bool has_credit(Time now) const { return !gate_ || gate_->credit().is_left(now); }
  [[nodiscard]] bool empty() const { return held_.empty() && awaiting_table_.empty(); }

  // As of the last release(): the shadow has the journal behind every segment that has left, and is waited
  // for.
  // A shadow that has just been slow to acknowledge does not count: a change of gate would wait for it
  // too.
  [[nodiscard]] bool shadow_has_all() const { return shadow_has_all_; }

  // When to write a batch even if it is empty, to see whether the shadow is still slow.
  [[nodiscard]] Time probe_at() const {
    return is_following_ && slow_at_ && !alone_ && held_.empty() ? held_at_ + kProbeInterval : kNever;
  }

 private:
  static constexpr Duration kProbeInterval = 50ms;

  struct Held {
    wire::Provenance provenance;
    Time at;
    wire::FrameQueue segments;
    bool is_new_batch = true;
    wire::RecordKind kind = wire::RecordKind::segment;
  };

  void release_through(Time now, uint64_t index);
  void send_released();

  GateSink sink_;
  node::Watch gate_;
  wire::FrameQueue unwritten_;
  RepeatFilter repeats_;
  std::list<Held> held_;
  std::list<Held> awaiting_table_;  // the shadow is not waited for any more
  uint64_t table_through_ = 0;
  wire::Provenance written_;  // of the last batch
  uint64_t released_through_ = 0;
  Revision revision_sent_{};
  std::optional<wire::Provenance> revision_leaving_;  // with its last batch
  bool shadow_has_all_ = false;
  bool is_following_ = false;
  std::optional<Time> slow_at_;  // the last time, until it has been prompt for a while
  Time held_at_{};               // the latest batch
  bool awaits_first_copy_ = false;
  bool is_gate_behind_ = false;  // at the last batch; segments then share the heartbeats' datagrams
  bool alone_ = false;
  bool seems_alone_ = false;  // to the gate
};

}  // namespace perch::host

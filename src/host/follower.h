#pragma once

// Keeps a copy in step with whoever serves: asks for the journal from where the copy stands, and fetches a
// new copy first if the journal does not lead on from there. The old copy is kept meanwhile, as stale routes
// are better than none. An owner of another build sends checkpoints in place of its journal.
//
// A shadow that is in step stores small batches: it acknowledges them at once, and replays many together, as
// only the first finds the sandbox cold. spec/replay.pml has the rules.

#include <list>

#include "host/holding.h"

namespace perch::host {

class Follower {
 public:
  Follower(CustomerId customer, Holding& holding, Surroundings& host)
      : customer_(customer), holding_(holding), host_(host) {}
  ~Follower();
  Follower(const Follower&) = delete;

  void prefer_source(std::optional<ownership::Process> source) { preferred_source_ = std::move(source); }

  // Returns when poll() is needed at the latest.
  Time on_message(Time now, runtime::StreamId stream, const Message& message);
  void on_closed(Time now, runtime::StreamId stream);

  // `may_store` if nothing but a promotion waits for this copy's state.
  Time poll(Time now, Epoch epoch, const ownership::Process& owner, bool may_store = false);

  // Replays what it has stored, and stores no more until the next poll(). Returns whether the copy has moved
  // on.
  bool stop_storing();

  [[nodiscard]] Position acknowledged() const {
    return stored_.batches != 0 ? stored_.last : holding_.journal().head();
  }

  [[nodiscard]] Time chunk_due_at() const { return download_ ? download_->due_at() : kNever; }
  void add_chunk(Time now);

  [[nodiscard]] bool has_batches() const { return queue_.size() > stored_.batches; }  // that are not stored
  [[nodiscard]] bool has_marker() const { return marker_.has_value(); }  // that it has yet to reach

  // Replays a batch. Returns the marker, if it has come to one.
  std::optional<ownership::Marker> work(Time now);

  // Replays all that it has received, and follows no more.
  void finish(Time now);

  // It has all that the owner had when it joined.
  [[nodiscard]] bool is_in_step() const {
    return state_ == State::following && holding_.journal().head().index >= in_step_at_;
  }
  // What it has yet to replay now would fit into a handover.
  [[nodiscard]] bool is_close() const { return is_in_step() && holding_.journal().head().index >= far_head_; }

  [[nodiscard]] bool is_copying() const { return download_ != nullptr; }

  // By the latest copy, and by those batches since that have brought it nearer to the owner than it ever was.
  [[nodiscard]] uint64_t bytes_copied() const { return bytes_copied_; }
  [[nodiscard]] uint32_t divergences() const { return divergences_; }

  // Why it has refused the state of an owner of another build, if that is what its last divergence was.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }

  // The owner, or another of its followers, is of another build than this host.
  [[nodiscard]] bool has_other_builds() const { return has_other_builds_ || holding_.is_from_other_build(); }

 private:
  enum class State : uint8_t { idle, asked, copying, following };
  struct Queued {
    Position position;
    uint64_t wanted_from = 0;
    Buffer bytes;
    bool is_quick = false;
    bool is_checkpoint = false;
    Time arrived_at{};
    bool came_ahead = false;
  };
  // The front of the queue.
  struct Stored {
    size_t batches = 0;
    Position last;
    Cost cost = 0;
    Time replay_at = kNever;
  };

  [[nodiscard]] Position received() const {
    return queue_.empty() ? holding_.journal().head() : queue_.back().position;
  }
  void on_batch(Time now, const Batch& batch);
  void keep_for_copy(Time now, const Batch& batch);
  [[nodiscard]] bool is_replaying_what_came_ahead() const {
    return !queue_.empty() && queue_.front().came_ahead;
  }
  void store(Time now, const Batch& batch);
  void on_checkpoint(Time now, const Checkpoint& checkpoint);
  void start_download(Time now, bool is_other_build);
  void judge_source(Time now);
  void mind_room(Time now);
  void report_room(Time now);
  bool outgrows_host(Time now);
  void stop_for_room();
  void replay_run(Time now);
  bool replay_one(Time now);
  void note_divergence(std::string refusal);
  void retry(Time now, Duration after);
  void unsubscribe();

  CustomerId customer_;
  Holding& holding_;
  Surroundings& host_;

  Epoch epoch_{};
  ownership::Process owner_;
  State state_ = State::idle;
  bool said_cramped_ = false;
  bool owes_applied_ = false;      // as an owner heeds none before its answer
  bool has_other_builds_ = false;  // by the last batch
  bool downloads_from_other_build_ = false;
  std::optional<uint64_t> size_when_host_filled_;
  bool is_out_of_room_ = false;  // it follows no more until the host has room
  runtime::StreamId stream_{};
  Request request_{};
  Time ask_at_{};
  uint64_t in_step_at_ = 0;
  uint64_t far_head_ = 0;    // by the last batch
  uint64_t least_lag_ = 0;   // in batches, since it joined
  std::list<Queued> queue_;  // even an empty deque takes 600 bytes
  Stored stored_;
  std::optional<Revision> stores_at_;        // a batch with other config is replayed at once
  std::optional<ownership::Marker> marker_;  // behind the queue

  std::optional<ownership::Process> preferred_source_;
  Incarnation tried_source_{};
  std::unique_ptr<Download> download_;
  std::list<Queued> ahead_;  // the batches that have come during the download
  size_t ahead_bytes_ = 0;
  Position ahead_from_;  // where the first of them leads on from
  uint64_t bytes_copied_ = 0;
  uint64_t bytes_judged_ = 0;
  Time judge_source_at_ = kNever;
  uint32_t divergences_ = 0;
  std::string refusal_;
};

}  // namespace perch::host

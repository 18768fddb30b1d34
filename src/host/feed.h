#pragma once

// An owner's journal on its way to the shadow, and to any host that is about to become one or take over.
// A follower of another build is sent checkpoints instead.

#include "host/catch_up.h"
#include "host/channels.h"
#include "host/journal.h"

namespace perch::host {

class Feed {
 public:
  Feed(CustomerId customer, Journal& journal, Channels& channels, bool is_border = false)
      : customer_(customer), is_border_(is_border), journal_(journal), channels_(channels) {}

  void on_follow(runtime::StreamId stream, Incarnation host, const Follow& follow);
  void on_applied(Time now, runtime::StreamId stream, Position position);
  void on_cramped(runtime::StreamId stream, bool cramped);
  void remove(runtime::StreamId stream);
  void on_closed(Time now, runtime::StreamId stream);
  void keep_only(const std::function<bool(Incarnation)>& may_follow);

  // The batch that was just written, and the answer to it, need wake nobody.
  void let_head_wait() { unhurried_ = journal_.head(); }

  // Sends the marker to `host` behind all that has been written, and lets nothing wait for anyone.
  void pass(const ownership::Marker& marker, Incarnation host);

  // The shadow of the latest term. See may_pass_marker().
  void set_next_shadow(Incarnation host) { next_shadow_ = host; }

  // The other hosts that the leader is moving a seat to.
  void set_targets(std::vector<Incarnation> hosts) { targets_ = std::move(hosts); }

  // What waits for the followers to have the journal's head.
  enum class Awaited : uint8_t { by_nothing, by_segments, by_handover };

  // Answers and sends, and trims the journal. Only while serving at `epoch`.
  Time poll(Time now, Epoch epoch, Incarnation shadow, Awaited awaited = Awaited::by_nothing);

  // Dismisses those who follow `epoch` or an earlier one.
  void end(Epoch epoch);

  enum class Progress : uint8_t {
    expected,  // it has yet to ask, or to be answered
    absent,    // its stream has closed, or it is copying
    following,
  };
  struct Status {
    Progress progress = Progress::expected;
    uint64_t applied = 0;
    Time progress_at{};
    Duration unreached_for{};  // only of one that has yet to ask
  };
  [[nodiscard]] Status status_of(Incarnation host) const;

  // Only that host follows, by the journal, and it has been sent all of it.
  [[nodiscard]] bool has_sent_all_to_only(Incarnation shadow) const;

  // The shadow is working hard and yet falling behind, so long work should wait for it.
  [[nodiscard]] bool is_crowded(Time now) const;

  // Likewise, the target of a move is not gaining on the owner.
  [[nodiscard]] bool is_target_late(Time now) const;

  [[nodiscard]] bool has_cramped_follower() const {
    return std::ranges::any_of(subscribers_, &Subscriber::cramped);
  }

 private:
  enum class State : uint8_t { asked, copying, following };
  struct Subscriber {
    runtime::StreamId stream{};
    Incarnation host{};
    Follow request;
    bool is_other_build = false;
    State state = State::asked;
    bool cramped = false;
    uint64_t sent = 0;
    uint64_t applied = 0;
    Time joined_at{};
    Time progress_at{};
    std::optional<ownership::Marker> marker;
    std::optional<CatchUp> catch_up;  // of a target that replays batches

    [[nodiscard]] bool is_working(Time now) const;
  };

  [[nodiscard]] Cost lag_of(const Subscriber& subscriber) const;
  void follow_catch_up(Time now, Subscriber& subscriber);

  void answer(Time now, Subscriber& subscriber);
  void ask_to_copy(Subscriber& subscriber);
  [[nodiscard]] bool is_sent_ahead(const Subscriber& subscriber) const;
  bool send_ahead(Subscriber& subscriber);
  bool send_batches(Subscriber& subscriber);
  bool send_next_batch(Subscriber& subscriber, bool behind);
  bool send_next_checkpoint(Subscriber& subscriber);
  [[nodiscard]] Time checkpoint_due_at(Awaited awaited) const;
  [[nodiscard]] bool may_pass_marker(Incarnation next_owner) const;
  void trim(Time now, Incarnation shadow);

  CustomerId customer_;
  bool is_border_;
  Journal& journal_;
  Channels& channels_;
  std::vector<Subscriber> subscribers_;
  std::vector<Incarnation> targets_;
  Incarnation next_shadow_{};
  Position unhurried_;
  Incarnation lost_{};  // the latest whose stream closed
  Time spare_until_{};  // as a follower whose stream has broken may come back
};

}  // namespace perch::host

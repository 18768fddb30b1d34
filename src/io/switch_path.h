#pragma once

// The state of the path between one I/O node and one switch, and the probes that measure it.
//
// One router behind the switch is probed at each interval, the routers in turn. While a probe is unanswered,
// all of them are probed at a shorter interval, so a dead router or a lost frame costs one retry.
//
//     unknown <--- 6 retries --- up <--- replies for 1 s --- recovering
//      |   |                     ^                            ^     |
//      |   +------- reply -------+                          reply  17 retries
//      |                                                      |     v
//      +----------------------- 17 retries ----------------->  down
//
// Retries are counted and not timed, so a stall of this node costs one retry at most.
//
// Now and then a probe has a padded one before it, by which the MTU toward that router is found.

#include <vector>

#include "base/time.h"
#include "io/path_probe.h"
#include "node/mtu_search.h"

namespace perch::io {

// In the order of proto::SwitchPath::State.
enum class PathState : uint8_t {
  unknown,  // not yet tested, or replies are overdue
  up,
  down,
  recovering,  // answers again, but has not done so for long
};

class SwitchPath {
 public:
  static constexpr Duration kInterval = 50ms;
  static constexpr Duration kRetryInterval = 10ms;
  static constexpr Duration kIntervalWhenDown = 100ms;
  static constexpr int kRetriesUntilUnknown = 6;
  static constexpr int kRetriesUntilDown = 17;
  static constexpr Duration kHoldDown = 1s;
  static constexpr size_t kSmallestMtu = 576;  // a router that answers no probe this long tells nothing

  // When a switch dies, every node has stopped saying `up`, and has had time to tell the others, before the
  // first says `down`. When it returns, every node has stopped saying `down` before the first says `up`.
  static_assert(kInterval + kRetriesUntilUnknown * kRetryInterval + 50ms <=
                kRetriesUntilDown * kRetryInterval);
  static_assert(kHoldDown >= 10 * kIntervalWhenDown);

  explicit SwitchPath(MacAddress mac) : mac_(mac) {}

  void set_targets(const std::vector<ProbeTarget>& targets);

  // False if the frame is not addressed to this path's probes.
  [[nodiscard]] bool take_reply(Time now, const wire::Frame& frame);

  void poll(Time now, ProbeSender& out);
  [[nodiscard]] Time next_deadline() const { return probe_at_; }
  [[nodiscard]] PathState state() const { return state_; }
  [[nodiscard]] bool has_ever_answered() const { return has_ever_answered_; }

  // A router that answers, if all that do belong to one customer. That customer can answer some nodes and not
  // others, so the path then counts as reached for it alone.
  [[nodiscard]] const std::optional<ProbeTarget>& sole_witness() const { return sole_witness_; }

  // The largest IP packet that the path carries in a frame, if that is less than a circuit's MTU.
  [[nodiscard]] std::optional<size_t> mtu() const { return mtu_; }

 private:
  struct Router {
    static constexpr int kUnansweredIfDead = 2;  // one may be under way

    [[nodiscard]] bool is_alive() const { return unanswered < kUnansweredIfDead; }

    ProbeTarget target;
    node::MtuSearch mtu;
    int unanswered = 0;  // probes since its last reply
    bool has_answered = false;
  };

  void on_answered(Time now);
  void count_retry();
  [[nodiscard]] Duration interval() const;
  [[nodiscard]] bool is_searching() const;
  [[nodiscard]] bool is_confirmed(size_t limit) const;
  void review_mtu();
  void review_witnesses();
  void probe_one(Time now, ProbeSender& out);
  void probe_all(ProbeSender& out);
  void probe(Router& router, ProbeSender& out) const;

  MacAddress mac_;
  std::vector<Router> routers_;
  std::optional<size_t> mtu_;
  std::optional<ProbeTarget> sole_witness_;
  size_t turn_ = 0;
  PathState state_ = PathState::unknown;
  bool has_ever_answered_ = false;
  bool awaits_reply_ = false;
  int retries_ = 0;
  Time probe_at_{};
  Time hold_down_until_{};
};

}  // namespace perch::io

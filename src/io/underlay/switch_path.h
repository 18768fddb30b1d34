#pragma once

// The state of the path between one I/O node and one switch, and the probes that measure it.
//
// At each interval the routers that have been answering are probed. While none of them replies, all the
// routers are probed at a shorter interval, so a dead router or a lost frame costs one retry. Spare routers
// are asked too, a few at a time, whenever fewer than two customers answer.
//
//     unknown <--- 6 retries --- up <--- replies for 1 s --- recovering
//      |   |                     ^                            ^     |
//      |   +------- reply -------+                          reply  17 retries
//      |                                                      |     v
//      +----------------------- 17 retries ----------------->  down
//
// Retries are counted and not timed, so a stall of this node costs one retry at most. Where every router is
// far away, the first retry waits for their round trip, and `down` waits for it once more.
//
// Now and then a probe has a padded one before it, by which the MTU toward that router is found. A lost probe
// is followed by a burst, which soon shows whether the path is lossy.

#include <vector>

#include "base/time.h"
#include "io/underlay/probed_router.h"
#include "node/socket_watch.h"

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

  // When a switch dies, every node has stopped saying `up`, and has had time to tell the others, before the
  // first says `down`. When it returns, every node has stopped saying `down` before the first says `up`.
  static_assert(kInterval + kRetriesUntilUnknown * kRetryInterval + 50ms <=
                kRetriesUntilDown * kRetryInterval);
  static_assert(kHoldDown >= 10 * kIntervalWhenDown);

  // What the probes have found.
  struct Findings {
    PathState state = PathState::unknown;

    // A router that answers, if all that do belong to one customer. That customer can answer some nodes and
    // not others, so the path then counts as reached for it alone.
    std::optional<ProbeTarget> sole_witness;

    // The largest IP packet that the path carries in a frame, if that is less than a circuit's MTU.
    std::optional<size_t> mtu;
    bool is_measured = false;  // the search for that has ended since the path came up

    node::Grade grade = node::Grade::clean;
    std::optional<ProbeTarget> sole_loser;  // as `sole_witness`, for the grade `lossy`
    bool is_loss_lasting = false;           // probes were still lost seconds after the grade became `lossy`
    bool is_failing = false;                // replies are overdue, and not through this node's own backlog

    // Some router has lost nothing at all, and no loss can have gone unseen, for as long as another node's
    // path could be poor from the same cause.
    bool is_spotless = true;

    [[nodiscard]] bool is_troubled() const { return is_failing || grade >= node::Grade::flapping; }

    // Whether a node whose path is clean would serve the customer better.
    [[nodiscard]] bool is_poor_for(CustomerId customer) const {
      return is_failing ||
             (grade >= node::Grade::flapping && (!sole_loser || sole_loser->customer == customer));
    }
    bool operator==(const Findings&) const = default;
  };

  SwitchPath(MacAddress mac, uint64_t seed) : mac_(mac), random_{seed} {}

  void set_targets(const std::vector<ProbeTarget>& targets, const std::vector<ProbeTarget>& spares);

  // False if the frame is not addressed to this path's probes.
  [[nodiscard]] bool take_reply(Time now, const wire::Frame& frame, node::SocketWatch& socket);

  void poll(Time now, ProbeSender& out, node::SocketWatch& socket);
  [[nodiscard]] Time next_deadline() const { return probe_at_; }
  [[nodiscard]] const Findings& findings() const { return found_; }
  [[nodiscard]] Time answered_at() const { return answered_at_; }
  [[nodiscard]] bool has_ever_answered() const { return answered_at_ != Time{}; }

  // Routers that answer, of two customers if there are that many. None if one of the core does.
  [[nodiscard]] std::vector<ProbeTarget> witnesses() const;
  [[nodiscard]] bool has_router(Vni vni, const IpAddress& address) const;
  [[nodiscard]] bool wants_witness_of(CustomerId customer) const {
    return found_.state == PathState::down ||
           (found_.sole_witness && found_.sole_witness->customer != customer);
  }

  // The path loses nothing, is wide enough, and has just carried a reply from the core, from this customer,
  // or from two others. That reply is younger than the silence of any node that `is_failing`, so a dead
  // switch is clean to no node while another's path to it is poor.
  [[nodiscard]] bool is_clean_for(Time now, CustomerId customer) const;

  // For whom it is clean, and has been sound without a break since then. No customer means everybody.
  [[nodiscard]] std::optional<CustomerId> sound_for(Time now, Time since) const;

  // One answer may be luck, when the switch loses most of what every node sends it. So this sends a few more
  // probes, each on the reply to the last, unless it has done so since then.
  void begin_spot_check(Time now, Time since);
  [[nodiscard]] bool is_in_spot_check() const { return spot_checks_left_ > 0; }

  // As sound_for(), for a path that may still be graded by earlier losses, if a long run of answers shows
  // that they are over. That is enough only against a node that has been losing half since then.
  [[nodiscard]] std::optional<CustomerId> mended_for(Time now, Time since) const;

  // Another node has had trouble since then. If this path looks better, a burst shows whether that is only
  // luck.
  void look_closer(Time now, Time since);

  [[nodiscard]] bool is_in_burst_since(Time since) const { return quick_since_ <= since; }

  // From then on it has been silent, or every router has had a spell of losing half and one is still in it.
  [[nodiscard]] std::optional<Time> heavy_since() const;

  // When the silence, the losses or the outage began for which the path `is_troubled()`.
  [[nodiscard]] Time troubled_since() const;

  // Whether it is known to be better than another node's, which has been `down` for that long. A probe must
  // have been answered that was sent within that node's silence.
  [[nodiscard]] bool outdoes_lost_path(Time now, Duration lost_for) const;

 private:
  [[nodiscard]] bool is_steady(Time now) const;
  [[nodiscard]] bool may_be_clean(Time now) const;
  void on_answer(Time now, ProbedRouter& router, ProbedRouter::Tally tally, node::SocketWatch& socket);
  void count_retry(Time now, node::SocketWatch& socket);
  [[nodiscard]] Duration interval() const;
  [[nodiscard]] bool is_searching() const;
  [[nodiscard]] bool is_confirmed(size_t limit) const;
  void review_record(Time now);
  void review_distance(Time now);
  void review_mtu();
  void review_witnesses();
  void review_grade(Time now);
  void probe_routers(Time now, ProbeSender& out, bool is_retry);
  void probe_spares(Time now, ProbeSender& out, size_t count);
  void probe(Time now, ProbedRouter& router, ProbeSender& out);

  MacAddress mac_;
  Random random_;
  std::vector<ProbedRouter> routers_;
  size_t first_spare_ = 0;  // of `routers_`
  size_t next_spare_ = 0;
  Findings found_;
  node::FlapCounter flaps_;
  bool awaits_reply_ = false;
  Duration far_wait_{};  // for a reply, on top of what a near router is given
  int retries_ = 0;
  int quick_rounds_ = 0;  // that are left of a burst
  int spot_checks_left_ = 0;
  Time spot_check_began_at_{};
  int rounds_measured_ = 0;
  Time probe_at_{};
  Time quick_since_{};  // it has been probed at the shorter interval
  Time lossy_since_{};
  Time answered_at_{};
  Time retried_at_{};
  Time hold_down_until_{};
  Time unsteady_until_{};
  Time outage_began_at_{};  // the latest
  Time resumed_at_{};       // after a silence in which another node may have said `down`
  Time may_have_missed_loss_until_{};
};

}  // namespace perch::io

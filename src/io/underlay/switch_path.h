#pragma once

// The state of the path between one I/O node and one switch, and the probes that measure it.
//
// One probe goes out at each interval, to the routers that answer in turn. All other probes are extra, and
// leave as far as the budget allows (probe_budget.h): retries while no reply comes, a comparison with a
// standby (path_comparison.h), a check that the leader has asked for, and a measurement after a loss.
//
//     unknown <--- 5 retries --- up <--- replies for 1 s --- recovering
//      |   |                     ^                            ^     |
//      |   +------- reply -------+                          reply  9 retries
//      |                                                      |     v
//      +----------------------- 9 retries ------------------>  down
//
// Retries are counted as well as timed, so a stall of this node costs one retry at most.
//
// A sweep tries all source ports in quick succession. Any customer can set one off, so sweeps have a budget
// of their own, and leave the other extra probes theirs.
//
// A gateway that returns echoes (echo.h) is probed by those, which only this node's own budget limits. It is
// still asked by ARP before it is given up, since echoes have more ways to go missing.

#include <vector>

#include "io/underlay/echo.h"
#include "io/underlay/probe_budget.h"
#include "io/underlay/switch_mtu.h"
#include "node/socket_watch.h"

namespace perch::io {

using node::PathState;

class SwitchPath {
 public:
  // What the probes have found.
  struct Findings {
    PathState state = PathState::unknown;
    node::Grade grade = node::Grade::clean;

    // A router that answers, if all that do belong to one customer. That customer can answer some nodes and
    // not others, so the path then counts as reached for it alone.
    std::optional<ProbeTarget> sole_witness;
    std::optional<ProbeTarget> sole_loser;  // likewise, for the grade

    std::optional<size_t> mtu;  // see SwitchMtu
    CustomerId mtu_witness{};
    bool is_measured = false;
    bool is_stale = false;  // this node is about to use the path, and has yet to test it again
    uint64_t checked = 0;   // the latest of the leader's checks that `state` is newer than

    [[nodiscard]] node::LinkVerdict verdict() const { return node::verdict_of(state, grade); }
    [[nodiscard]] bool is_reached_for(CustomerId customer) const {
      return state == PathState::up && (!sole_witness || sole_witness->customer == customer);
    }
    [[nodiscard]] bool is_lossy_for(CustomerId customer) const {
      return verdict() == node::LinkVerdict::lossy && (!sole_loser || sole_loser->customer == customer);
    }
    bool operator==(const Findings&) const = default;
  };

  // A sample of the probes since the leader asked for the measurement with that id.
  struct Measurement {
    uint64_t id = 0;
    node::ProbeCount count;
    Time until{};
    Time sample_at{};
  };

  // A reply may take `slack` longer than its router's round trip.
  SwitchPath(MacAddress mac, uint64_t seed, Duration slack, ProbeSender& out, EchoSender& echoes)
      : mac_(mac), random_{seed}, phase_(random_.unit()), slack_(slack), out_(out), echoes_(echoes) {}

  void set_targets(const std::vector<ProbeTarget>& targets);
  void set_share(Time now, const ProbeShare& share);
  void set_gateways(std::span<const Ipv4Address> gateways);

  // False if the frame is not addressed to this path's probes.
  [[nodiscard]] bool take_reply(Time now, const wire::Frame& frame, node::SocketWatch& socket);
  void take_echo(Time now, const Echo& echo, node::SocketWatch& socket);

  // Other frames still come from the switch.
  void note_traffic(Time now) { traffic_at_ = now; }

  // Returns the router whose turn it was, if it has sent it a probe or found its reply overdue.
  const ProbeTarget* poll(Time now, node::SocketWatch& socket);
  [[nodiscard]] Time next_deadline() const;

  // Tests the path now, and not at the next interval. Each of the leader's orders has an id.
  void check(Time now);
  void check(Time now, uint64_t id);
  void measure(Time now, uint64_t id);

  // A packet that should have come from the switch has not, perhaps by a dead link.
  void sweep(Time now);

  // For PathComparison: at a gate whose standby is doing better, and at that standby.
  void hurry(Time now, int credit);
  void probe_for_gate(Time now, uint32_t router_digest, int credit);

  [[nodiscard]] const Findings& findings() const { return found_; }
  [[nodiscard]] const Measurement& measurement() const { return measurement_; }
  [[nodiscard]] std::span<const ProbedRouter> routers() const { return routers_; }
  [[nodiscard]] Time answered_at() const { return answered_at_; }
  [[nodiscard]] Time heard_at() const { return heard_at_; }  // by any reply, even one that proves nothing new
  [[nodiscard]] bool has_ever_answered() const { return answered_at_ != Time{}; }
  [[nodiscard]] bool is_of_core() const { return routers_.front().target.customer == CustomerId{}; }
  [[nodiscard]] bool is_overdue() const { return is_overdue_; }
  [[nodiscard]] bool is_hurried() const { return evidence_credit_ > 0; }
  [[nodiscard]] int credit() const;
  [[nodiscard]] const SourcePorts& ports() const { return ports_; }
  // It has lost a probe, and is finding out whether a standby does better. That takes a bounded number of
  // probes.
  [[nodiscard]] bool is_comparing_links() const {
    return ports_.has_losses() && found_.state == PathState::up && (sweep_left_ > 0 || is_hurried());
  }
  [[nodiscard]] bool is_in_doubt() const {
    return has_ever_answered() && found_.state != PathState::down &&
           (is_overdue_ || samples_wanted_ > 0 || found_.grade != node::Grade::clean);
  }

  // Since the start. A reply that is late counts as lost until it comes.
  [[nodiscard]] node::ProbeCount count() const { return count_; }

  // Whether several routers and customers have each missed one of that many probes. Any one of them can drop
  // what it likes.
  [[nodiscard]] bool is_loss_widespread(Time now, int probes) const;

  // The routers with the widest circuits that answer, of two customers if there are that many. None that one
  // of the core makes needless.
  [[nodiscard]] std::vector<ProbeTarget> witnesses() const;
  // Whether that station would be among them, if it answered.
  [[nodiscard]] bool wants_witness(const ProbeTarget& candidate) const;

 private:
  void on_reply(Time now, ProbedRouter& router, uint8_t address, std::optional<MacAddress> from,
                node::SocketWatch& socket);
  void review_mtu(Time now, const ProbedRouter& router, bool has_missed);
  void on_answer(Time now, const ProbedRouter& router, node::SocketWatch& socket);
  void count_losses(Time now, node::ProbeCount settled, bool spans_outage);
  void count_retry(Time now, node::SocketWatch& socket);
  void review_routers();
  void end_check();
  [[nodiscard]] Time next_regular_after(Time time) const;
  [[nodiscard]] Time extra_probe_at() const;
  [[nodiscard]] Time sweep_probe_at() const;
  [[nodiscard]] Time padded_probe_at() const;
  [[nodiscard]] Time follow_up_at(const ProbedRouter& router) const;
  [[nodiscard]] Duration extra_gap() const { return share_.extra_gap(routers_in_use_, share_.is_gate); }
  [[nodiscard]] bool is_echoed() const;
  [[nodiscard]] Duration interval() const;
  [[nodiscard]] Time extra_ready_at(bool by_echo, int credit) const;
  void charge_extra(Time now, const ProbedRouter& router);
  [[nodiscard]] bool is_arp_due(Time now, const ProbedRouter& router) const;
  ProbedRouter& next_router(Time now);
  ProbedRouter* send_padded(Time now);
  [[nodiscard]] Time trial_echo_at() const;
  void send_trial_echoes(Time now);
  void probe_idle_routers(Time now);
  void probe_all_routers(Time now);
  void probe(Time now, ProbedRouter& router);
  void expect_reply(Time now, const ProbedRouter& router);

  MacAddress mac_;
  Random random_;
  double phase_;
  Duration slack_;
  ProbeSender& out_;
  EchoSender& echoes_;
  std::vector<ProbedRouter> routers_;
  int routers_in_use_ = 1;  // at least
  Findings found_;
  SwitchMtu mtu_;
  SourcePorts ports_;

  ProbeShare share_;
  ExtraProbes extra_;
  ExtraProbes extra_for_gates_;
  ExtraProbes extra_echoes_;
  int evidence_credit_ = 0;
  Time regular_at_{};
  Time probed_at_{};
  Time quick_until_{};
  Time tried_echoes_at_{};
  Time swept_at_{};
  Time may_sweep_at_{};
  int sweep_left_ = 0;  // in answers

  Duration timeout_{};        // of the router that was probed last
  Time overdue_at_ = kNever;  // unless some router answers by then
  bool is_overdue_ = false;
  int retries_ = 0;
  Time doubted_at_{};
  Time answered_at_{};
  Time heard_at_{};
  Time traffic_at_{};
  Time returned_at_{};  // from the latest outage
  node::ProbeCount count_;

  node::LossMeter loss_{node::LossMeter::kMostPerSample};  // one short outage leaves it clean
  node::FlapCounter flaps_;
  std::optional<Time> lossy_at_;  // the latest loss that left the meter at `lossy`
  int samples_wanted_ = 0;

  std::optional<Time> checking_since_;
  uint64_t check_id_ = 0;
  Measurement measurement_;
};

}  // namespace perch::io

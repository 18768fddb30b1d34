#pragma once

// Tells a gate whether the trouble on its path to a switch is its own.
//
// A switch that falters for everybody looks to each node like a fault of its own path. So once a reply is
// overdue, the gate asks a standby to match each of its probes with one to the same router. The standby says
// when it has had a reply, and that ends a round. The gate counts what each has lost in each round, and is
// outdone once the difference is beyond chance (node/link_verdict.h).
//
// No clock is compared, and lateness is no evidence: while the switch or the standby stalls, no round ends.
// And it is the standby's replies that keep the gate probing quickly, so a fault that all share adds little.

#include <deque>
#include <map>

#include "io/underlay/reachability.h"
#include "node/fabric.h"

namespace perch::io {

class PathComparison {
 public:
  PathComparison(Reachability& paths, node::Fabric& fabric) : paths_(paths), fabric_(fabric) {}

  // `change` more of this gate's customers at that switch have that standby.
  void count_standby(Ipv4Address its_switch, const ownership::Process& standby, int change);

  // For a `path_question` or a `path_answer` of another I/O node.
  void on_record(Time now, node::Link& from, const wire::Record& record);

  // Call it after Reachability::poll(). Returns the switches for which a standby has just outdone this node.
  std::set<Ipv4Address> poll(Time now);

  // By the word of routers that count for the customer, which uses `switches`.
  [[nodiscard]] bool is_outdone(Ipv4Address its_switch, Incarnation standby, CustomerId customer,
                                std::span<const Ipv4Address> switches) const;

  // At a standby.
  [[nodiscard]] bool has_gate_lost(Ipv4Address its_switch, Incarnation gate) const {
    return lost_by_gates_.contains({its_switch, gate});
  }

  // Rises whenever either of those changes.
  [[nodiscard]] uint64_t version() const { return version_; }

 private:
  // What each side has lost beside one probe that the standby did not. A late reply makes it negative.
  struct Round {
    int64_t gate_lost = 0;
    int64_t standby_lost = 0;
  };

  struct Answer {
    int64_t lost = 0;  // see SwitchPath::count()
    CustomerId sole_witness{};
    Time arrived_at{};
    bool is_clean = false;
  };

  struct Standby {
    [[nodiscard]] size_t sound_rounds() const;  // the latest, in which it has lost nothing

    ownership::Process process;
    int customers = 0;
    std::optional<Answer> unread;
    std::optional<Answer> last;
    node::ProbeCount own_count;  // at the end of the last round
    std::deque<Round> rounds;    // the latest first
    bool is_ahead = false;
    bool has_won = false;
    wire::SwitchMtus drawbacks;  // its narrow paths, if it has won by no more than a dead link
  };

  struct Contest {
    std::map<Incarnation, Standby> standbys;
    bool is_on = false;
    bool has_told_of_loss = false;
    size_t questions = 0;
  };

  void take_turn(Time now, const Reachability::Turn& turn, Contest& contest, std::set<Ipv4Address>& outdone);
  void end_round(Time now, const Reachability::Turn& turn, Standby& standby);
  void judge(Time now, Ipv4Address its_switch, Standby& standby);
  void ask(const Reachability::Turn& turn, Contest& contest, bool asks_all);
  void answer_gates(Time now);

  Reachability& paths_;
  node::Fabric& fabric_;
  std::map<Ipv4Address, Contest> contests_;
  uint64_t version_ = 0;

  // At a standby.
  struct Question {
    ownership::Process gate;
    Time first_at{};
    Time last_at{};
  };
  std::map<std::pair<Ipv4Address, Incarnation>, Question> questions_;
  std::set<std::pair<Ipv4Address, Incarnation>> lost_by_gates_;
};

}  // namespace perch::io

#pragma once

// A gate as the go-between of the leader and the hosts that the leader does not reach. It asks each of them
// whether it has a leader, and tells it what it must know in order to be replaced by an ordinary move.

#include "ownership/signal_port.h"

namespace perch::ownership {

class Notices {
 public:
  void set(std::vector<Incarnation> unreached, std::vector<Notice::Learner> learners);
  // From then on every host is told so, as the leader keeps no track of a deleted customer.
  void note_deletion() { notice_.is_deleted = true; }
  void on_leaderless(Time now, const Process& from);

  // The gate lets `epoch` of `running` out. Returns when to call again.
  Time poll(Time now, const SignalPort& port, const Members& running, Epoch epoch, const Members& latest);

  // The hosts that have lately answered a Notice for that epoch.
  [[nodiscard]] std::vector<Incarnation> leaderless() const;

 private:
  std::vector<Incarnation> unreached_;
  Notice notice_;
  Time repeat_at_{};
  std::vector<std::pair<Incarnation, Time>> answers_;  // and until when each holds
};

}  // namespace perch::ownership

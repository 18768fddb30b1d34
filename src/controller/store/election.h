#pragma once

// Who leads. A controller that does not lead reads the leader key ten times a second, and takes it by
// compare-and-set once it has stood still for a second. No clocks are compared and nothing expires: a wrong
// guess deposes a working leader, whose next write then fails (see ledger.h). The leader's pulse
// counts as a change of its key.

#include "base/random.h"
#include "base/time.h"
#include "controller/store/records.h"
#include "runtime/node.h"

namespace perch::controller {

class Election {
 public:
  static constexpr Duration kTakeover = 1s;

  struct Victory {
    LeaderRecord leader;
    StoreRevision revision{};
  };

  Election(Process self, uint64_t seed, const runtime::Network& clock, Store& store);

  // A leader calls this only while its writes hang, and then only to learn of a successor.
  Time poll(bool may_stand);

  std::optional<Victory> take_victory() { return std::exchange(victory_, std::nullopt); }

  // As last read, however long ago.
  [[nodiscard]] uint64_t generation() const { return leader_.generation; }

  // Another controller whose heartbeat was seen lately.
  [[nodiscard]] const Process* other_leader() const;

  [[nodiscard]] bool has_quorum() const { return clock_.now() < read_ok_at_ + kTakeover; }

  // What the store said of the latest attempt to take the lead, if that failed and no rival was the cause.
  [[nodiscard]] const std::string& problem() const { return problem_; }

 private:
  void read();
  void on_read(const Listing& listing, Time asked_at);
  void stand();

  Process self_;
  Random random_;
  const runtime::Network& clock_;
  Store& store_;

  LeaderRecord leader_;
  std::optional<StoreRevision> revision_;
  StoreRevision pulse_{};
  Time changed_at_{};
  Time read_ok_at_ = Time::min();
  Time next_read_ = Time::min();
  Time next_stand_ = Time::min();
  bool may_stand_ = false;
  int reads_in_flight_ = 0;
  std::string problem_;
  std::optional<Victory> victory_;
};

}  // namespace perch::controller

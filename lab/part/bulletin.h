#pragma once

// Keeps the machines of a run in step.
//
// The operator's machine posts the cues on a bulletin. Every other machine keeps asking for those that it has
// not seen, and says with each request how it is doing. Only the operator listens, and all that it can tell a
// machine is how far that machine's own copy of the scenario has come. At the end it may give some a piece of
// its record to keep (pieces.h).

#include <condition_variable>

#include "lab/part/part.h"
#include "lab/part/pieces.h"

namespace httplib {
class Client;
class Server;
}  // namespace httplib

namespace perch::lab {

// What all the machines of one run have in common.
struct RunLabel {
  uint64_t id = 0;
  uint64_t seed = 0;
  uint32_t machines = 0;
  uint32_t shards = 0;
  uint32_t customers = 0;
  uint32_t steps = 0;

  static RunLabel of(uint64_t id, const Plan& plan, const Layout& layout);
  bool operator==(const RunLabel&) const = default;
};

struct TimedCue {
  Cue cue;
  Time at{};
};

struct Inquiry {
  uint32_t machine = 0;
  uint64_t seen = 0;           // of the cues for this machine
  std::optional<Pulse> pulse;  // nothing until its part is running, and then there is no waiting for news
  bool kept_piece = false;
};

struct News {
  RunLabel run;
  Time now{};
  std::vector<TimedCue> cues;
  FleetKeys keys;  // for a part that is not yet running; in the clear, as the lab trusts its network
  std::optional<Piece> piece;
};

class Bulletin : public Stage {
 public:
  // `own` is the part of the operator's machine, which is the last.
  static Result<std::unique_ptr<Bulletin>> open(const RunLabel& run, const FleetKeys& keys, const Plan& plan,
                                                const Layout& layout, Ipv4Address address, Part& own);
  ~Bulletin() override;

  // The nodes' machines will not ask, as somebody else runs the fleet.
  void expect_only_peers();

  void give(const Cue& cue, Time at) override;
  Pulse pulse() override;

  // Leaves each piece of the record with two of the nodes' machines that saw the run out. Returns the pieces
  // that two did not take.
  std::vector<Piece> hand_out(Bytes record);

 private:
  struct Reader {
    bool plays_peers = false;
    std::vector<TimedCue> cues;
    std::condition_variable posted;
    uint64_t seen = 0;
    Time heard{};
    std::optional<Pulse> pulse;
    std::optional<Piece> piece;  // until it has kept it
  };

  Bulletin(const RunLabel& run, const Plan& plan, const Layout& layout, Part& own);
  [[nodiscard]] bool concerns(const Cue& cue, uint32_t machine) const;
  News answer(const Inquiry& inquiry);

  RunLabel run_;
  FleetKeys keys_;
  const Plan& plan_;
  Part& own_;
  Nodes daemons_;  // by machine
  std::vector<uint32_t> machine_of_shard_;

  std::mutex mutex_;
  std::condition_variable confirmed_;
  std::deque<Reader> readers_;

  std::unique_ptr<httplib::Server> server_;
  std::jthread listener_;
};

// A machine's connection to the bulletin.
class Subscription {
 public:
  explicit Subscription(Ipv4Address operator_address);
  ~Subscription();

  // Nothing if no answer came. The cues' times are by this machine's clock, and late by the answer's delay.
  std::optional<News> inquire(const Inquiry& inquiry);

 private:
  std::unique_ptr<httplib::Client> client_;
};

// Whether all that it refers to exists.
bool fits(const Cue& cue, const Plan& plan);

}  // namespace perch::lab

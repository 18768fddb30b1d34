#pragma once

// Counts the session resets of a site's customers, by whose doing they were.
//
// They are counted in each sandbox's history. That is read only when the customer's figure of resets has
// changed, or the leader has an event of it. The figure alone would not do, as it falls when a neighbour is
// removed or the sandbox starts from config.

#include <chrono>
#include <map>

#include "cli/sites/client.h"

namespace perch::cli {

class ResetCounter {
 public:
  struct Resets {
    uint64_t by_routers = 0;
    uint64_t by_operators = 0;
    uint64_t others = 0;
  };

  explicit ResetCounter(Client& client) : client_(client) {}

  // Once for each listing of the customers.
  void read_events();

  // Since the last call for this row of the listing; none at the first. Null if the sandbox does not answer,
  // as when it has been deleted or moved since it was listed.
  std::optional<Resets> take(const Json& customer);

 private:
  using Clock = std::chrono::steady_clock;
  using EventId = std::pair<uint64_t, uint64_t>;  // the leader's generation, and its sequence number

  struct Seen {
    Clock::time_point first_at;
    Clock::time_point read_at;
    uint64_t figure = 0;
    EventId event{};
    uint64_t last_change = 0;  // its sequence number in the history
    uint64_t ahead = 0;        // resets that have been counted, and have not raised the figure
  };

  Resets count(const std::string& customer, uint64_t figure, Seen& seen);

  Client& client_;
  Clock::time_point began_at_ = Clock::now();
  std::map<std::string, EventId> latest_events_;
  std::map<uint64_t, Seen> seen_;  // by the customer's id
};

}  // namespace perch::cli

#pragma once

// Finds, from samples of what is read, whose datagrams to divert to the excess queue, and for how long.

#include <map>
#include <set>
#include <vector>

#include "runtime/queue_sorter.h"

namespace perch::runtime {

class HeavySenders {
 public:
  void count(Queue queue, const Sender& sender);
  void forget_counts(Queue queue) { counts_[raw(queue)].clear(); }

  // Each of these starts the queue's counts anew, and returns whether the diversions have changed.

  // Diverts whoever has sent at least half as much to that queue as the heaviest.
  bool divert_from(Queue queue);

  // Ends the diversion of those who now send little beside the heaviest in the excess queue.
  bool pardon_light();

  [[nodiscard]] std::vector<Diversion> diversions() const;
  [[nodiscard]] bool has_diverted(CustomerId customer) const;

 private:
  struct Count {
    uint64_t samples = 0;
    std::map<Sender::Mark, uint64_t> marks;  // and their samples
  };
  using Counts = std::map<CustomerId, Count>;

  static uint64_t most_in(const Counts& counts);

  std::array<Counts, 3> counts_;  // by Queue
  std::set<std::tuple<CustomerId, Queue, Sender::Mark>> diverted_;
};

}  // namespace perch::runtime

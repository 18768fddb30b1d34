#pragma once

#include <deque>
#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "lab/operator/api.h"
#include "lab/operator/clock.h"
#include "lab/operator/history.h"

namespace perch::lab {

// Polls every site's API for its health, where its customers are and which of them are moving, and remembers
// the changes.
class Observer {
 public:
  Observer(const Plan& plan, std::deque<Api>& apis, const Clock& clock);

  [[nodiscard]] std::optional<NodeName> leader(uint32_t site) const;
  [[nodiscard]] std::optional<Placement> placement(CustomerIndex customer) const;
  [[nodiscard]] Customers find(const std::function<bool(uint32_t site, const Placement&)>& wanted,
                               const std::function<bool(uint32_t site)>& in_site = {}) const;
  [[nodiscard]] Customers moving_since(Duration moment) const;
  [[nodiscard]] std::vector<MoveTotals> totals() const;  // by site

  struct Copy {
    std::string customer;
    std::string from;  // the node that is left
    uint64_t bytes = 0;
  };
  [[nodiscard]] std::vector<Copy> copies(uint32_t site) const;  // under way

  // When a move was last seen in that phase, by a request that was made then.
  [[nodiscard]] std::optional<Duration> last_seen(When phase, std::optional<uint32_t> site) const;
  // While anyone is, moves are polled every millisecond.
  void set_eager(bool eager) { eager_ += eager ? 1 : -1; }

  // Asks now. False if a site did not answer.
  bool refresh(uint32_t site);

  void write_to(History& history) const;

 private:
  struct Site {
    std::optional<NodeName> leader;
    MoveTotals totals;
    std::vector<Copy> copies;
    std::map<When, Duration> phase_seen;
    Duration answered{};
    std::vector<Span> unanswered;
    std::vector<Span> healthy;
    std::atomic<bool> is_refreshing = false;  // one request at a time, since each answer builds on the last
    std::string cursor;

    void note_answer(Duration now, bool came);
  };

  void watch_customers(uint32_t site, const std::stop_token& stop);
  void watch_moves(uint32_t site, const std::stop_token& stop);
  void watch_health(uint32_t site, const std::stop_token& stop);
  void find_leader(uint32_t site);
  void catch_up_on_phases(uint32_t site, uint64_t& last_event);
  void note_moves(uint32_t site, const Json& answer, Span asked);
  void note_placement(CustomerIndex customer, const std::optional<Placement>& placement);
  void note_moving(CustomerIndex customer, Span span);
  [[nodiscard]] std::optional<CustomerIndex> index_of(uint32_t site, const std::string& name) const;

  const Plan& plan_;
  std::deque<Api>& apis_;
  const Clock& clock_;
  absl::flat_hash_map<std::pair<uint32_t, std::string>, CustomerIndex> by_name_;
  std::atomic<int> eager_ = 0;

  mutable std::mutex mutex_;
  std::vector<Site> sites_;
  std::vector<std::vector<Sighting>> sightings_;
  std::vector<std::vector<Span>> moving_;

  std::deque<Thread> threads_;
};

}  // namespace perch::lab

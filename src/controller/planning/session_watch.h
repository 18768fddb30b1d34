#pragma once

// Whether the customers of one drain still have the BGP sessions that they had when it began.
//
// The leader cannot tell a session that the drain broke from one whose router went down by itself. So a drain
// waits a while for both kinds, and then ends and names the customers.

#include "controller/site/cell.h"

namespace perch::controller {

struct LostSessions {
  std::string customer;
  uint32_t before = 0;  // established
  uint32_t now = 0;
};

class SessionWatch {
 public:
  static constexpr Duration kPatience = 10s;

  explicit SessionWatch(std::map<CustomerId, SessionCounts> before = {}) : before_(std::move(before)) {}

  void add(const Customer& customer);

  // `emptied`: all that is left of the drain is to wait for these sessions.
  void tick(Cell& cell, bool emptied);

  [[nodiscard]] std::vector<LostSessions> losses(Cell& cell) const;
  [[nodiscard]] bool is_waiting(Cell& cell) const;
  [[nodiscard]] const std::map<CustomerId, SessionCounts>& before() const { return before_; }

 private:
  using Sessions = SessionCounts;

  static Sessions sessions_of(const Customer& customer);
  static bool has_lost(const Customer* customer, Sessions before);

  std::map<CustomerId, Sessions> before_;
  Time give_up_at_ = kNever;
};

}  // namespace perch::controller

#pragma once

// What the leader has done lately, for the log and for the API.

#include <deque>
#include <optional>

#include "controller/site/customer.h"

namespace perch::controller {

struct Event {
  std::string_view kind;
  std::string customer;  // or empty
  std::optional<Seat> seat;
  std::string message;
  std::string from;  // nodes
  std::string to;
  std::string cause;
  std::optional<Duration> duration;
  std::optional<Duration> pause;  // for which the gate held the customer's frames
  uint64_t sequence = 0;
  Time at{};
};

class Events {
 public:
  void add(Time now, Event event);

  // For a move whose end the owner reported before the gate did.
  void add_pause(const std::string& customer, Duration pause);

  [[nodiscard]] const std::deque<Event>& recent() const { return recent_; }
  [[nodiscard]] uint64_t last() const { return last_; }

 private:
  std::deque<Event> recent_;
  uint64_t last_ = 0;
};

}  // namespace perch::controller

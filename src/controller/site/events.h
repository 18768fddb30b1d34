#pragma once

// What has happened lately, for the log and for the API. event_store.h keeps it for the next leader.

#include <deque>
#include <optional>

#include "controller/site/customer.h"

namespace perch::controller {

struct Event {
  std::string kind;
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

// Sessions of one customer that changed alike; see bgp::SessionHistory::digest().
struct SessionEvent {
  Event event;
  uint64_t id = 0;
  std::string_view by;
  std::string peer;  // the first
  uint32_t peers = 0;
  bool is_news = false;  // no leader had been told of it
};

// For the leader's log.
std::string log_line(const Event& event);

// Like all of the leader's picture, these may be ahead of etcd.
class Events {
 public:
  static constexpr size_t kKept = 20'000;
  static constexpr size_t kKeptOfSessions = 32;  // for each customer, so that none pushes out another's

  void add(Time now, Event event);

  // For a move whose end the owner reported before the gate did.
  void add_pause(const std::string& customer, Duration pause);

  // Puts the events of earlier leaders before this one's.
  void restore(std::deque<Event> earlier);

  void add_of_sessions(Time now, const Customer& customer, const proto::SessionEvents& reported);
  void forget_sessions_of(CustomerId customer) { of_sessions_.erase(customer); }

  [[nodiscard]] const std::deque<Event>& recent() const { return recent_; }
  [[nodiscard]] const std::map<CustomerId, std::vector<SessionEvent>>& of_sessions() const {
    return of_sessions_;
  }
  [[nodiscard]] uint64_t last() const { return last_; }
  [[nodiscard]] uint64_t last_restored() const { return last_restored_; }

 private:
  std::deque<Event> recent_;
  std::map<CustomerId, std::vector<SessionEvent>> of_sessions_;
  uint64_t last_ = 0;  // both kinds are numbered together
  uint64_t last_restored_ = 0;
};

}  // namespace perch::controller

#pragma once

// Keeps planned terms from taking the time that an I/O node needs for its packets.
//
// Each term costs its gate and a new standby about as much as a few thousand packets, and their work on it
// goes first. A drain that went as fast as it could would take a whole core. So a node has only so many
// planned terms starting at once: one more for each that starts, and a single one while it says that its
// packets wait.
//
// A term that changes only hosts costs the gate far less, and yet waits as long in its queues. Those have a
// lane of their own, with short turns. See journal/bugs/drain-of-a-gate-overloads-the-others.md.

#include "controller/site/customer.h"

namespace perch::controller {

class TermPace {
 public:
  // Whether the customer may be given that term now. If so it has a place at each of the term's nodes until
  // end_turn(), or for a short while. If not it waits in line, where the heaviest are first.
  bool take_turn(Time now, const Customer& customer, const Members& next, const Fleet& fleet);

  // These two add to `to_plan` those whose turn may have come.
  void end_turn(CustomerId id, const Fleet& fleet, std::set<CustomerId>& to_plan);
  void tick(Time now, const Fleet& fleet, std::set<CustomerId>& to_plan);

 private:
  static constexpr size_t kFirstWindow = 4;

  struct Lane {
    size_t window = kFirstWindow;
    std::map<CustomerId, Time> starting;
    std::set<std::pair<int64_t, CustomerId>> line;
    std::map<CustomerId, int64_t> places;  // in `line`
  };

  static size_t room_in(Lane& lane, const Node* node);
  static void call_next(Lane& lane, const Node* node, std::set<CustomerId>& to_plan);

  // By I/O node, while it has any terms to start, and by whether they change only hosts.
  std::map<std::pair<std::string, bool>, Lane> lanes_;
};

}  // namespace perch::controller

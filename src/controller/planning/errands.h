#pragma once

// Leads a drain through a site that is nearly full, by the packing that a rehearsal has found. While no drain
// needs that, it makes room in the same way for a new customer or a lost shadow.
//
// Each errand ties one seat to one host. They begin in order, each when its host has room, so that none takes
// what an earlier one is waiting for. Nothing is stored, and nothing is mended: when a mark changes or the
// errands come to a stand, they are all dropped and the drains are rehearsed again from where they are.

#include <deque>

#include "controller/planning/rehearsal.h"

namespace perch::controller {

class Errands {
 public:
  explicit Errands(Cell& cell) : cell_(cell) {}

  void start_over();

  // Comes before the planner, which would give away the room that is left.
  void poll();
  void tick();

 private:
  void hand_out(const Forecast& forecast);
  void make_room_for_one();
  void forget_finished();
  void release_next();
  [[nodiscard]] bool has_begun(SeatOf seat) const;
  [[nodiscard]] bool is_any_drain_obstructed() const;

  Cell& cell_;
  std::deque<SeatOf> errands_;  // in order
  bool needs_rehearsal_ = true;
  CustomerId helped_{};  // the last for which room was sought
  Time seek_room_at_{};
  Time active_at_{};  // when one last moved, or the last rehearsal
};

}  // namespace perch::controller

#pragma once

// Draws faults, and springs them at a random time or at a chosen step of a change of term.

#include "site.h"

namespace perch::sim {

class Saboteur {
 public:
  Saboteur(Timeline& timeline, Underlay& underlay, Site& site, uint64_t seed)
      : timeline_(timeline), underlay_(underlay), site_(site), random_{seed} {}

  // Each fault is undone within kLongestFault.
  static constexpr Duration kLongestFault = 6s;

  // Stops `victim`, or cuts it off from everyone, one way or both.
  void take_out(Machine& victim);

  // Anything at all: that, or a single link cut, or bad weather.
  void harass(Machine& victim);

  void split_site();
  void cut_off_controllers();
  void switch_off(const Site::Machines& machines, Duration span);

  // Calls `strike` on one of the parties to the next signal of a random kind, just before or after it
  // arrives. If there is none within `limit`, on any host or I/O node.
  void ambush(Duration limit, std::function<void(Machine&)> strike);
  void observe(Machine& sender, const Datagram& bundle);

  Machine& any(const Site::Machines& machines) { return *machines[random_.below(machines.size())]; }
  Machine& any_member() { return any(random_.chance(0.4) ? site_.io_nodes() : site_.hosts()); }

  [[nodiscard]] bool is_done() const { return active_ == 0 && ambushes_.empty(); }

 private:
  struct Ambush {
    uint64_t id = 0;
    size_t signal = 0;
    std::function<void(Machine&)> strike;
  };

  Duration draw_span();
  void until(Duration span, std::string what, std::function<void()> undo);
  void partition(const Site::Machines& from, const Site::Machines& to, bool both_ways);
  [[nodiscard]] Site::Machines all_but(const Site::Machines& some) const;
  void spring(uint64_t id, Machine& victim);

  Timeline& timeline_;
  Underlay& underlay_;
  Site& site_;
  Random random_;
  int active_ = 0;
  std::vector<Ambush> ambushes_;
  uint64_t last_ambush_ = 0;
};

}  // namespace perch::sim

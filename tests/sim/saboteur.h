#pragma once

// Draws faults, and springs them at a random time or at a chosen step of a change of term.

#include "site.h"

namespace perch::sim {

class Saboteur {
 public:
  struct Times {
    Duration begin_within;
    Duration longest;  // for a fault that is given no time of its own
  };

  Saboteur(Timeline& timeline, Underlay& underlay, Site& site, uint64_t seed, Times times)
      : timeline_(timeline), underlay_(underlay), site_(site), random_{seed}, times_(times) {}

  // --- When.

  // Is given a host or an I/O node.
  using Fault = std::function<void(Machine&)>;

  // Runs `fault` at a random time, or at a step of a change of term.
  void sometime(Fault fault);
  void several_times(const Fault& fault);

  // Runs `fault` between 10 ms and `longest_gap` after `delay` has passed.
  void follow_up(Duration delay, Duration longest_gap, std::function<void()> fault);

  // As sometime(), but the victim has the given role, and in half of the runs no controller can help.
  using Role = const Site::Machines& (Site::*)() const;
  void sometime_at(Role role, Fault fault);

  // --- Faults. Each is undone after a while.

  // Stops `victim`, or cuts it off from the other nodes, one way or both.
  void take_out(Machine& victim);

  void pause(Machine& victim, Duration span);
  void pause_briefly(Machine& victim) { pause(victim, 35ms + random_.below(40'000) * 1us); }

  // For less than the expiry, so that what it has queued can still leave.
  void pause_within_expiry(Machine& victim) { pause(victim, 450ms + random_.below(300'000) * 1us); }

  // Some of the nodes that have the role. Each is back within 50 ms, and so proves its predecessor gone.
  void restart_some(Role role);

  // Between `victim` and any other node, one way or both.
  void cut_one_link(Machine& victim);

  // A host from some other hosts, or an I/O node from some other I/O nodes.
  void cut_from_its_kind(Machine& victim);

  // From all of the switches or from one, one way or both. The other nodes still reach it.
  void cut_uplink(Machine& io_node);

  // Any fault that concerns one node: those above, or loss, duplication and reordering.
  void harass(Machine& victim);

  void harm_controllers();
  void split_site();

  // The hosts, the hosts and I/O nodes, or every machine. Returns for how long.
  Duration switch_off_site(Duration longest);
  void cut_off_routers(Duration span);

  // --- Conditions, for the whole run.

  // In some runs only.
  void lose_etcd_answers();

  // Delays the paths that a handover takes, so that its gate holds many frames, and at times calls it off.
  void slow_down_handovers();

  // A connection over a cut path is refused, as by a firewall that rejects. Its other end is none the wiser.
  void reject_at_cuts() { cut_kind_ = Underlay::Cut::rejects; }

  void observe(Machine& sender, const Datagram& bundle);

  bool chance(double probability) { return random_.chance(probability); }
  [[nodiscard]] Time first_fault_at() const { return first_fault_at_; }

  // Data frames that an old gate was relaying to a new one when their path was cut. Neither gate could have
  // known, and promise 3 gives them 50 ms to find out.
  [[nodiscard]] uint64_t relayed_frames_destroyed() const { return relayed_frames_destroyed_; }

  [[nodiscard]] bool is_done() const { return active_ == 0 && ambushes_.empty(); }

 private:
  struct Ambush {
    uint64_t id = 0;
    size_t signal = 0;
    Fault strike;
  };

  // One side of a cut.
  struct Side {
    Side(const Site::Machines& machines);  // NOLINT(google-explicit-constructor)
    Side(std::string name, std::vector<Ipv4Address> addresses)
        : name(std::move(name)), addresses(std::move(addresses)) {}

    std::string name;
    std::vector<Ipv4Address> addresses;
  };

  Duration draw_span(Duration longest);
  Duration draw_span() { return draw_span(times_.longest); }
  Machine& any(const Site::Machines& machines) { return *machines[random_.below(machines.size())]; }
  Machine& any_member() { return any(random_.chance(0.4) ? site_.io_nodes() : site_.hosts()); }
  Site::Machines some_of(const Site::Machines& machines, double share);
  [[nodiscard]] bool is_io_node(const Machine& machine) const;

  void until(Duration span, std::string what, std::function<void()> undo);
  void switch_off(const Site::Machines& machines, Duration span);
  void cut(const Side& from, const Side& to, bool both_ways, Duration span);
  void cut_any_way(const Side& one, const Side& other);
  void spoil_weather(Machine& victim);

  // Calls `strike` on one of the parties to the next signal of a random kind, just before or after it
  // arrives. If there is none within `limit`, on any host or I/O node.
  void ambush(Duration limit, Fault strike);
  void on_signal(Machine& sender, Machine& receiver, Bytes signal);
  void spring(uint64_t id, Machine& victim);

  Timeline& timeline_;
  Underlay& underlay_;
  Site& site_;
  Random random_;
  Times times_;
  Underlay::Cut cut_kind_ = Underlay::Cut::drops;
  Time first_fault_at_ = kNever;
  uint64_t relayed_frames_destroyed_ = 0;
  int active_ = 0;
  std::vector<Ambush> ambushes_;
  uint64_t last_ambush_ = 0;
};

}  // namespace perch::sim

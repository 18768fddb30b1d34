#pragma once

// Faults that never end, and what a site could still do in spite of them. Its answers err toward "nothing":
// a link that is bad in any way counts as cut both ways.

#include "stage.h"

namespace perch::sim {

class Damage {
 public:
  explicit Damage(Stage& stage) : stage_(stage) {}

  // Killed, switched off, stopped, or cut off from all the other nodes.
  void take_out(Machine& victim);
  void switch_off(Machine& victim);

  enum class Way : uint8_t { cut, lossy, flapping };
  void spoil_link(const Machine& one, const Machine& other, Way way);
  void spoil_uplink(const Machine& io_node, Way way);

  // In the underlay's filter.
  [[nodiscard]] bool drops(Ipv4Address from, Ipv4Address to);

  [[nodiscard]] bool has_majority() const;

  // It runs, and reaches a controller of the majority.
  [[nodiscard]] bool takes_orders(const Machine& node) const;

  // Whether so many I/O nodes and as many hosts, all but `spared`, take orders and reach each other, and the
  // I/O nodes the switches. One of each can serve a customer, and two protect it.
  [[nodiscard]] bool leaves(size_t of_each, const Machine* spared = nullptr) const;

  // A planned move needs a link from the node to its successor.
  [[nodiscard]] bool reaches_its_kind(const Machine& node, const Machine& spared) const;

  [[nodiscard]] const std::vector<std::string>& story() const { return story_; }

 private:
  using Path = std::pair<Ipv4Address, Ipv4Address>;

  void note(std::string what);
  void spoil(const std::vector<Path>& links, const std::string& one, const std::string& other, Way way);
  void flap(const std::vector<Path>& paths, Duration down, Duration up);
  [[nodiscard]] bool is_sound(const Machine& one, const Machine& other) const;
  [[nodiscard]] bool has_uplink(const Machine& io_node) const;
  [[nodiscard]] bool can_add(Site::Machines chosen, size_t of_each, const Machine* spared) const;

  Stage& stage_;
  std::set<Path> spoiled_;  // both ways
  std::map<Path, double> loss_;
  std::vector<std::string> story_;
};

}  // namespace perch::sim

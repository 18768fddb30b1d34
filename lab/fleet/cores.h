#pragma once

#include <map>

#include <sched.h>

#include "lab/scenario/scenario.h"
#include "runtime/descriptor.h"

namespace perch::lab {

// Which cores each process may use.
class Cores {
 public:
  // Anything runs anywhere.
  Cores();

  // Gives each host and I/O node the cores that the fleet asks for, if the machine has enough: the idlest
  // that no other lab has taken. Failing that, the I/O nodes alone. Everything else keeps off them if half as
  // many are left over.
  static Cores pin(const std::vector<NodeName>& nodes, const FleetSpec& fleet);

  [[nodiscard]] std::string_view describe() const;
  [[nodiscard]] const cpu_set_t& of(NodeName node) const;
  [[nodiscard]] std::vector<int> own_of(NodeName node) const;  // none if it is not pinned

  // For the calling thread, and those that it starts afterwards.
  void confine_lab() const;

 private:
  std::map<NodeName, cpu_set_t> own_;
  cpu_set_t shared_{};
  std::vector<runtime::Descriptor> claims_;
};

}  // namespace perch::lab

#pragma once

// The nodes to which a customer's moves have lately failed. A node can pass the trials of its links and
// yet be unable to take a copy or a handover, and only a try shows that. So the planner tries first what has
// failed least, and a move whose best target keeps failing has nowhere to go.

#include <map>
#include <optional>
#include <string>

#include "base/time.h"

namespace perch::controller {

class FailedTargets {
 public:
  // A copy has stood for many seconds before it fails. A handover can be called off by a passing stall, and
  // its copy is worth a second try.
  enum class Kind : uint8_t { handover = 1, copy = 2 };

  void add(Time now, const std::string& node, Kind kind);
  void forget(const std::string& node) { failures_.erase(node); }
  void forget_old(Time now);
  [[nodiscard]] bool empty() const { return failures_.empty(); }

  // How often the node has had its turn.
  [[nodiscard]] int turns(const std::string& node) const;

  // Why a move to the node is not expected to end, if it is not.
  [[nodiscard]] std::optional<std::string> obstacle(const std::string& node) const;

 private:
  struct Failures {
    Time first_at{};
    Time last_at{};
    int weight = 0;
    Kind last_kind{};
  };

  std::map<std::string, Failures> failures_;
};

}  // namespace perch::controller

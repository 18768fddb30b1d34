#pragma once

// What an operator does through the API. Each returns when it is done or cannot be.

#include "lab/operator/desk.h"

namespace perch::lab {

// Probes are begun this long before what they are to measure, and kept this long after.
inline constexpr Duration kProbeMargin = 500ms;

Customers customers_on(const Desk& desk, const Nodes& nodes);

// Also ends, as a success, when another step undrains the nodes. Adds to `drains` one for each site
// that did not refuse outright. `hints` are more keys for the request.
Result<> drain(Desk& desk, const Nodes& nodes, std::vector<DrainLog>& drains,
               const Json& hints = Json::object());
Result<> undrain(Desk& desk, const Nodes& nodes);
Result<> fence(Desk& desk, const Nodes& nodes);
Result<> move(Desk& desk, CustomerIndex customer, std::optional<NodeName> to);

// Gives up on something that has stopped making progress. Time under a fault that will end is not counted.
class Patience {
 public:
  Patience(const Desk& desk, Duration limit) : desk_(desk), limit_(limit), since_(desk.clock.now()) {}

  // False once `state` has been the same for too long.
  bool lasts(const std::string& state);

 private:
  const Desk& desk_;
  Duration limit_;
  Duration since_;
  std::string state_;
};

}  // namespace perch::lab

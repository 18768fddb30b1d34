#pragma once

#include "lab/scenario/scenario.h"

namespace perch::sim {

// What perch-sim's options change in the scenario of every seed.
struct Variant {
  std::string forwarding;
  bool is_plain = false;  // VXLAN, which the I/O nodes' kernels forward
  std::string backbone;
  bool has_two_builds = false;
  uint32_t border_pairs = 0;

  [[nodiscard]] lab::Scenario applied_to(lab::Scenario scenario) const {
    if (!forwarding.empty()) scenario.fleet.forwarding = forwarding;
    if (is_plain) scenario.load.framing = lab::LoadFraming::plain;
    if (!backbone.empty()) scenario.fleet.backbone = lab::backbone_named(backbone);
    if (border_pairs != 0) scenario.fleet.border_pairs = border_pairs;
    return scenario;
  }
};

inline Variant& chosen_variant() {
  static Variant variant;
  return variant;
}

}  // namespace perch::sim

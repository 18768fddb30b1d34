#pragma once

// The little that a gate knows of a customer: which frames are its own, coming in and going out.

#include <absl/container/inlined_vector.h>

#include "base/result.h"
#include "config/site.h"
#include "io/drops.h"
#include "wire/frame.h"

namespace perch::io {

struct Circuit {
  Vni vni{};
  config::Framing framing{};
  bool is_core = false;
  absl::InlinedVector<Endpoint, 2> switches;
  absl::InlinedVector<IpAddress, 2> addresses;  // the sandbox's own

  [[nodiscard]] const Endpoint* find_switch(Ipv4Address address) const {
    const auto* const found = std::ranges::find(switches, address, &Endpoint::address);
    return found == switches.end() ? nullptr : found;
  }
};

enum class Plane : uint8_t { data, control };

class Attachment {
 public:
  Attachment() = default;
  explicit Attachment(const config::Router& config);

  [[nodiscard]] const Circuit* find_circuit(Vni vni) const;

  // For a frame that a switch has sent on one of its circuits.
  [[nodiscard]] Result<Plane, Drop> admit(const Circuit& circuit, const wire::Frame& frame) const;

  // For a frame that its sandbox has sent.
  [[nodiscard]] Result<const Circuit*, Drop> check_outbound(const wire::Frame& frame) const;

  [[nodiscard]] Revision revision() const { return revision_; }
  [[nodiscard]] MacAddress mac() const { return mac_; }
  [[nodiscard]] const Circuit& core() const { return core_; }
  [[nodiscard]] const std::vector<Circuit>& circuits() const { return circuits_; }
  [[nodiscard]] const config::Limits& limits() const { return limits_; }

 private:
  Revision revision_{};
  MacAddress mac_;
  Circuit core_;
  std::vector<Vni> vnis_;  // sorted, and in step with circuits_
  std::vector<Circuit> circuits_;
  config::Limits limits_;
};

}  // namespace perch::io

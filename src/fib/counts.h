#pragma once

#include <array>
#include <string_view>

#include "base/ids.h"
#include "fib/layout.h"

namespace perch::fib {

// What the fast path has counted on a circuit. Every packet that it has sent is one that it has forwarded.
struct Counts {
  Vni circuit{};
  Traffic traffic{};
  std::array<uint64_t, kDropSlots> drops{};  // from kFirstDrop on
};

// Empty for the reasons that only a sandbox has.
inline constexpr std::array<std::string_view, kDropSlots> kDropNames{"martian",
                                                                     "labelled",
                                                                     "wrong_label",
                                                                     "unknown_pe",
                                                                     "tunnel_port",
                                                                     "policer",
                                                                     "data_limit",
                                                                     "",
                                                                     "",
                                                                     "congestion",
                                                                     "acl_in",
                                                                     "acl_out",
                                                                     "urpf",
                                                                     "not_public",
                                                                     "ttl_expired",
                                                                     "no_route",
                                                                     "blackhole",
                                                                     "too_big",
                                                                     "unresolved",
                                                                     "policer_out"};

}  // namespace perch::fib

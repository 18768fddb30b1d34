#pragma once

#include <cstdint>
#include <string_view>

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>

namespace perch::forwarding {

// Why a sandbox drops a frame. docs/sandbox.md explains each; the numbers travel in journals.
// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(Drop, uint8_t,
    unknown_circuit, malformed, bad_checksum, not_for_us, unsupported, martian,
    labelled, wrong_label, unknown_pe, tunnel_port,
    policer, data_limit, control_limit, echo_limit, congestion,
    acl_in, acl_out, urpf, not_public,
    ttl_expired, no_route, blackhole, too_big, unresolved, policer_out,
    closed_port, fragment_for_us, standing_in)
// clang-format on

inline constexpr size_t kDropReasons = static_cast<size_t>(Drop::standing_in) + 1;

inline std::string_view to_string(Drop drop) { return boost::describe::enum_to_string(drop, "unknown"); }

}  // namespace perch::forwarding

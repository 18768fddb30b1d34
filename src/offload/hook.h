#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace perch::offload {

// Where an I/O node's fast path runs, fastest first. The last is user space, behind a UDP socket.
enum class Hook : uint8_t { xdp, tc, udp };
inline constexpr std::array<std::string_view, 3> kHookNames{"xdp", "tc", "udp"};

constexpr std::string_view name_of(Hook hook) { return kHookNames[static_cast<size_t>(hook)]; }

// The verifier allows no larger offset into a map.
inline constexpr uint32_t kMostTableMegabytes = 512;
inline constexpr uint32_t kLeastTableMegabytes = 8;

}  // namespace perch::offload

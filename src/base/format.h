#pragma once

// The number of all that nodes exchange and controllers store. docs/releases.md says when it must rise.

#include <cstdint>
#include <string>

#include "base/ids.h"

namespace perch {

enum class Format : uint8_t {};

inline constexpr Format kFirstFormat{1};
inline constexpr Format kMonitoringFormat{2};     // adds BMP, ping and capture
inline constexpr Format kParkingFormat{3};        // frames may stay at their gate
inline constexpr Format kFeedFormat{3};           // a large table is fed in the order of its attributes
inline constexpr Format kCrampedFormat{4};        // a follower says when it has no room for a feed's index
inline constexpr Format kSuccessorFormat{4};      // a new BGP session ends the connection of the one before
inline constexpr Format kWholeHeadFormat{4};      // a frame that its host is sent whole stays at the gate too
inline constexpr Format kSilentGatewayFormat{4};  // a gate tells of a core gateway that does not answer

struct Formats {
  Format oldest{};
  Format newest{};

  [[nodiscard]] constexpr bool has(uint32_t number) const {
    return raw(oldest) <= number && number <= raw(newest);
  }
  [[nodiscard]] constexpr bool has(Format format) const { return has(raw(format)); }
  bool operator==(const Formats&) const = default;
};

// What this release speaks.
inline constexpr Formats kFormats{kFirstFormat, kSuccessorFormat};

constexpr Format after(Format format) { return Format(raw(format) + 1); }

// Protocol buffers leave out what an older release does not know of, and that reads as zero.
constexpr Format format_or(uint32_t number, Format if_absent) {
  return number == 0 ? if_absent : Format(number < UINT8_MAX ? number : UINT8_MAX);
}

inline std::string to_string(Formats formats) {
  return std::to_string(raw(formats.oldest)) + "-" + std::to_string(raw(formats.newest));
}

}  // namespace perch

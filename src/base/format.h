#pragma once

// The number of all that nodes exchange and controllers store. docs/releases.md says when it must rise.

#include <cstdint>
#include <string>

#include "base/ids.h"

namespace perch {

enum class Format : uint8_t {};

// What is stored and came with this format is marked with it; see `since` in base/archive.h.
inline constexpr Format kTenantFormat{5};
inline constexpr Format kPairsFormat{6};  // a site enters it only by using what format 5 cannot hold
inline constexpr Format kAsbrFormat = kPairsFormat;
inline constexpr Format kPolicyFormat = kPairsFormat;
inline constexpr Format kIdentityFormat{7};  // entered in the same way; its settings say who is who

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
inline constexpr Formats kFormats{kTenantFormat, kIdentityFormat};

// What its controllers read from etcd: the format of every release.
inline constexpr Formats kStoredFormats{Format{4}, kFormats.newest};

constexpr Format after(Format format) { return Format(raw(format) + 1); }

// Protocol buffers leave out what an older release does not know of, and that reads as zero.
constexpr Format format_or(uint32_t number, Format if_absent) {
  return number == 0 ? if_absent : Format(number < UINT8_MAX ? number : UINT8_MAX);
}

inline std::string to_string(Formats formats) {
  return std::to_string(raw(formats.oldest)) + "-" + std::to_string(raw(formats.newest));
}

}  // namespace perch

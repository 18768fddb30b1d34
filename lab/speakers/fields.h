#pragma once

// What the encoders and decoders of BGP messages have in common.

#include "base/reader.h"
#include "base/writer.h"
#include "lab/speakers/messages.h"

namespace perch::lab {

inline constexpr size_t kMarkerBytes = 16;

constexpr uint16_t afi_of(Family family) { return family == Family::ipv4 ? 1 : 2; }

// Nothing if it is not one of the session's two families.
inline std::optional<Family> family_of(uint16_t afi, uint8_t safi, Safi expected) {
  if (Safi{safi} != expected || afi < 1 || afi > 2) return std::nullopt;
  return kFamilies[afi - 1];
}

// Writes what `fill` appends behind a length of type `Size`.
template <class Size, class Fill>
void with_length(Buffer& out, Fill&& fill) {
  const size_t at = out.size();
  out.resize(at + sizeof(Size));
  fill();
  store_be(&out[at], static_cast<Size>(out.size() - at - sizeof(Size)));
}

template <class Fill>
void with_header(Buffer& out, MessageType type, Fill&& fill) {
  const size_t at = out.size();
  out.resize(at + kBgpHeaderBytes, 0xff);
  out.back() = static_cast<uint8_t>(type);
  fill();
  store_be(&out[at + kMarkerBytes], static_cast<uint16_t>(out.size() - at));
}

}  // namespace perch::lab

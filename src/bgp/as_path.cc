#include "bgp/as_path.h"

namespace perch::bgp {
namespace {

using routing::AsPath;
using routing::AsSegment;

constexpr size_t kMaxSegmentLength = 255;

// Sequences that follow one another are one sequence, however the wire had to cut them.
AsSegment& continue_with(AsPath& path, AsSegment::Type type) {
  const bool joins = type == AsSegment::Type::sequence && !path.segments.empty() &&
                     path.segments.back().type == AsSegment::Type::sequence;
  if (!joins) path.segments.emplace_back().type = type;
  return path.segments.back();
}

size_t encoded_bytes(const AsPath& path, size_t asn_bytes) {
  size_t bytes = 0;
  for (const AsSegment& segment : path.segments) {
    const size_t pieces = (segment.asns.size() + kMaxSegmentLength - 1) / kMaxSegmentLength;
    bytes += 2 * pieces + asn_bytes * segment.asns.size();
  }
  return bytes;
}

void write_asn(Writer& out, config::Asn asn, bool four_byte_as) {
  if (four_byte_as) return out.u32(asn);
  out.u16(config::in_two_bytes(asn));
}

}  // namespace

bool decode_as_path(Bytes value, bool four_byte_as, AsPath& path) {
  path.segments.clear();
  Reader in(value);
  while (!in.empty()) {
    const AsSegment::Type type{in.u8()};
    const uint8_t length = in.u8();
    if (length == 0 || (type != AsSegment::Type::set && type != AsSegment::Type::sequence)) return false;
    AsSegment& segment = continue_with(path, type);
    for (uint8_t i = 0; i < length; ++i) {
      const config::Asn asn = four_byte_as ? in.u32() : in.u16();
      if (asn == 0) return false;  // as is what lies past the end
      segment.asns.push_back(asn);
    }
  }
  return true;
}

void encode_as_path(Buffer& out, AttributeType type, const AsPath& path, bool four_byte_as) {
  Writer value = add_attribute(out, type, encoded_bytes(path, four_byte_as ? 4 : 2));
  for (const AsSegment& segment : path.segments) {
    for (std::span rest(segment.asns); !rest.empty();) {
      const auto piece = rest.first(std::min(rest.size(), kMaxSegmentLength));
      rest = rest.subspan(piece.size());
      value.u8(raw(segment.type));
      value.u8(static_cast<uint8_t>(piece.size()));
      for (const config::Asn asn : piece) write_asn(value, asn, four_byte_as);
    }
  }
}

bool needs_four_bytes(const AsPath& path) {
  return std::ranges::any_of(path.segments, [](const AsSegment& segment) {
    return std::ranges::any_of(segment.asns, [](config::Asn asn) { return asn > 0xffff; });
  });
}

void merge_as4_path(AsPath& path, const AsPath& as4_path) {
  if (path.length() < as4_path.length()) return;
  size_t missing = path.length() - as4_path.length();
  AsPath merged;
  for (AsSegment& segment : path.segments) {
    if (missing == 0) break;
    const bool is_set = segment.type == AsSegment::Type::set;
    if (!is_set) segment.asns.resize(std::min(segment.asns.size(), missing));
    missing -= is_set ? 1 : segment.asns.size();
    merged.segments.push_back(std::move(segment));
  }
  for (const AsSegment& segment : as4_path.segments) {
    auto& asns = continue_with(merged, segment.type).asns;
    asns.insert(asns.end(), segment.asns.begin(), segment.asns.end());
  }
  path = std::move(merged);
}

}  // namespace perch::bgp

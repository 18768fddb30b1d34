#pragma once

// Wire bytes and values, written as text.

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "bgp/message.h"
#include "config/text.h"
#include "routing/attributes.h"

namespace perch::bgp::testing {

// Spaces are ignored.
inline Buffer hex(std::string_view text) {
  const std::string digits = absl::StrReplaceAll(absl::string_view(text.data(), text.size()), {{" ", ""}});
  return copy_of(bytes_of(absl::HexStringToBytes(digits)));
}

inline Buffer message(MessageType type, Bytes body) {
  Buffer out;
  MessageWriter(out, type).bytes(body);
  return out;
}

// Fills in the two lengths.
inline Buffer update_body(std::string_view withdrawn, std::string_view attributes,
                          std::string_view announced) {
  Buffer body;
  Appender out(body);
  for (const Buffer& field : {hex(withdrawn), hex(attributes)}) {
    out.u16(static_cast<uint16_t>(field.size()));
    out.bytes(field);
  }
  out.bytes(hex(announced));
  return body;
}

inline IpAddress ip(std::string_view text) { return IpAddress::parse(text).value(); }
inline Prefix prefix(std::string_view text) { return Prefix::parse(text).value(); }
inline config::ExtendedCommunity extended(std::string_view text) {
  return config::parse_extended_community(text).value();
}

inline routing::Attributes via_ases(const std::vector<config::Asn>& asns) {
  routing::Attributes attributes;
  for (auto asn = asns.rbegin(); asn != asns.rend(); ++asn) attributes.as_path.prepend(*asn);
  return attributes;
}

// So many /24s, from 20.0.0.0 on.
inline std::vector<Prefix> many_prefixes(uint32_t count, uint32_t first = 0) {
  std::vector<Prefix> prefixes;
  for (uint32_t i = first; i < first + count; ++i) {
    prefixes.push_back({IpAddress::from(Ipv4Address{(20U << 24) + (i << 8)}), 24});
  }
  return prefixes;
}

}  // namespace perch::bgp::testing

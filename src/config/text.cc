#include "config/text.h"

#include <charconv>
#include <functional>

#include "base/legible.h"

namespace perch::config {
namespace {

constexpr std::array<std::pair<std::string_view, uint32_t>, 7> kWellKnown{{
    {"graceful-shutdown", 0xffff0000},    // RFC 8326
    {"llgr-stale", 0xffff0006},           // RFC 9494
    {"no-llgr", 0xffff0007},              // RFC 9494
    {"blackhole", 0xffff029a},            // RFC 7999
    {"no-export", 0xffffff01},            // RFC 1997
    {"no-advertise", 0xffffff02},         // RFC 1997
    {"no-export-subconfed", 0xffffff03},  // RFC 1997
}};

// Subtypes of extended communities (RFC 4360, 4 and 5).
constexpr std::array<std::pair<std::string_view, uint64_t>, 2> kSubtypes{{{"target:", 2}, {"origin:", 3}}};

// Route distinguishers and extended communities split six bytes in the same three ways, by the same numbers.
enum Layout : uint64_t { kShortAs, kAddress, kLongAs };
constexpr uint64_t kSixBytes = (uint64_t{1} << 48) - 1;

struct Assigned {
  uint64_t layout;
  uint64_t value;
};

bool printable(char c) { return c >= ' ' && c <= '~'; }

// Around the first `separator`; the second part is empty if there is none.
std::pair<std::string_view, std::string_view> cut(std::string_view text, char separator) {
  const size_t at = text.find(separator);
  return {text.substr(0, at), at == std::string_view::npos ? "" : text.substr(at + 1)};
}

std::optional<uint64_t> parse_digits(std::string_view text, int base) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

std::optional<uint64_t> parse_raw(std::string_view text) {
  return text.size() == 18 && text.starts_with("0x") ? parse_digits(text.substr(2), 16) : std::nullopt;
}

std::optional<Assigned> parse_assigned(std::string_view text) {
  auto [authority, rest] = cut(text, ':');
  const auto number = parse_number(rest, UINT32_MAX);
  if (!number) return std::nullopt;
  if (const auto asn = parse_number(authority, UINT16_MAX)) return Assigned{kShortAs, *asn << 32 | *number};
  if (*number > UINT16_MAX) return std::nullopt;
  if (const auto address = Ipv4Address::parse(authority))
    return Assigned{kAddress, uint64_t{address->value} << 16 | *number};
  if (authority.ends_with('L')) authority.remove_suffix(1);
  if (const auto asn = parse_number(authority, UINT32_MAX)) return Assigned{kLongAs, *asn << 16 | *number};
  return std::nullopt;
}

std::string format_assigned(Assigned assigned) {
  const auto [layout, value] = assigned;
  if (layout == kShortAs) return fmt::format("{}:{}", value >> 32, value & UINT32_MAX);
  const auto authority = static_cast<uint32_t>(value >> 16);
  if (layout == kAddress) return fmt::format("{}:{}", Ipv4Address{authority}, value & UINT16_MAX);
  return fmt::format("{}{}:{}", authority, authority <= UINT16_MAX ? "L" : "", value & UINT16_MAX);
}

// The bits of a route target that hold its number.
uint64_t number_mask(ExtendedCommunity target) {
  return raw(target) >> 56 == kShortAs ? UINT32_MAX : UINT16_MAX;
}

// Takes " ge 16" from the front of `rest`, if it is there. False if what follows the word is no length.
bool take_length(std::string_view& rest, std::string_view word, std::optional<uint8_t>& length) {
  const auto [first, after] = cut(rest, ' ');
  if (first != word) return true;
  const auto [digits, remainder] = cut(after, ' ');
  length = parse_number(digits, UINT8_MAX);
  rest = remainder;
  return length.has_value();
}

}  // namespace

std::string abridged(std::string_view text) {
  constexpr size_t kLongest = 64;
  return legible(text, kLongest);
}

bool is_printable(std::string_view text) { return std::ranges::all_of(text, printable); }

std::optional<uint64_t> parse_number(std::string_view text, uint64_t max) {
  const auto value = parse_digits(text, 10);
  return value && *value <= max ? value : std::nullopt;
}

std::optional<Community> parse_community(std::string_view text) {
  for (const auto& [name, value] : kWellKnown) {
    if (text == name) return Community{value};
  }
  const auto [left, right] = cut(text, ':');
  const auto high = parse_number(left, UINT16_MAX);
  const auto low = parse_number(right, UINT16_MAX);
  if (!high || !low) return std::nullopt;
  return static_cast<Community>(*high << 16 | *low);
}

std::string to_string(Community community) {
  for (const auto& [name, value] : kWellKnown) {
    if (raw(community) == value) return std::string(name);
  }
  return fmt::format("{}:{}", raw(community) >> 16, raw(community) & UINT16_MAX);
}

std::optional<ExtendedCommunity> parse_extended_community(std::string_view text) {
  if (const auto value = parse_raw(text)) return ExtendedCommunity{*value};
  for (const auto& [name, subtype] : kSubtypes) {
    if (!text.starts_with(name)) continue;
    if (const auto assigned = parse_assigned(text.substr(name.size())))
      return ExtendedCommunity{assigned->layout << 56 | subtype << 48 | assigned->value};
  }
  return std::nullopt;
}

std::string to_string(ExtendedCommunity community) {
  const uint64_t value = raw(community);
  for (const auto& [name, subtype] : kSubtypes) {
    if (value >> 56 <= kLongAs && (value >> 48 & 0xff) == subtype)
      return std::string(name) + format_assigned({value >> 56, value & kSixBytes});
  }
  return fmt::format("{:#018x}", value);
}

std::optional<ExtendedType> parse_extended_type(std::string_view text) {
  if (text.size() != 6 || !text.starts_with("0x")) return std::nullopt;
  const auto value = parse_digits(text.substr(2), 16);
  return value ? std::optional(static_cast<ExtendedType>(*value)) : std::nullopt;
}

std::string to_string(ExtendedType type) { return fmt::format("{:#06x}", raw(type)); }

std::optional<LargeCommunity> parse_large_community(std::string_view text) {
  const auto [left, rest] = cut(text, ':');
  const auto [middle, right] = cut(rest, ':');
  const auto global = parse_number(left, UINT32_MAX);
  const auto first = parse_number(middle, UINT32_MAX);
  const auto second = parse_number(right, UINT32_MAX);
  if (!global || !first || !second) return std::nullopt;
  return LargeCommunity{static_cast<uint32_t>(*global), static_cast<uint32_t>(*first),
                        static_cast<uint32_t>(*second)};
}

std::string to_string(const LargeCommunity& community) {
  return fmt::format("{}:{}:{}", community.global, community.first, community.second);
}

std::optional<CommunityWildcard> parse_community_wildcard(std::string_view text) {
  const auto fields = static_cast<size_t>(std::ranges::count(text, ':') + 1);
  if (fields < 2 || fields > 3 || text.find('*') == std::string_view::npos) return std::nullopt;
  const bool is_large = fields == 3;
  const uint32_t all = is_large ? UINT32_MAX : UINT16_MAX;
  std::array<uint32_t, 3> values{};
  std::array<uint32_t, 3> masks{};
  for (size_t i = 0; i < fields; ++i) {
    const auto [field, rest] = cut(text, ':');
    text = rest;
    if (field == "*") continue;
    const auto number = parse_number(field, all);
    if (!number) return std::nullopt;
    values[i] = static_cast<uint32_t>(*number);
    masks[i] = all;
  }
  const auto pack = [&](const auto& n) {
    return is_large ? LargeCommunity{n[0], n[1], n[2]} : LargeCommunity{n[0] << 16 | n[1]};
  };
  return CommunityWildcard{is_large, pack(values), pack(masks)};
}

std::string to_string(const CommunityWildcard& wildcard) {
  const auto field = [](uint32_t value, uint32_t mask) { return mask == 0 ? "*" : fmt::to_string(value); };
  const auto& [is_large, value, mask] = wildcard;
  if (is_large) {
    return fmt::format("{}:{}:{}", field(value.global, mask.global), field(value.first, mask.first),
                       field(value.second, mask.second));
  }
  return fmt::format("{}:{}", field(value.global >> 16, mask.global >> 16),
                     field(value.global & UINT16_MAX, mask.global & UINT16_MAX));
}

std::vector<std::string> to_strings(const Communities& communities) {
  std::vector<std::string> all;
  for (const auto community : communities.standard) all.push_back(to_string(community));
  for (const auto community : communities.extended) all.push_back(to_string(community));
  for (const auto& community : communities.large) all.push_back(to_string(community));
  for (const auto& wildcard : communities.wildcards) all.push_back(to_string(wildcard));
  return all;
}

std::optional<bool> parse_truth(std::string_view text) {
  const auto is = [text](std::string_view word) {
    return std::ranges::equal(text, word, [](unsigned char a, char b) { return std::tolower(a) == b; });
  };
  if (is("true") || is("yes") || is("on")) return true;
  if (is("false") || is("no") || is("off")) return false;
  return std::nullopt;
}

std::optional<RouteDistinguisher> parse_route_distinguisher(std::string_view text) {
  if (const auto value = parse_raw(text)) return RouteDistinguisher{*value};
  const auto assigned = parse_assigned(text);
  if (!assigned) return std::nullopt;
  return RouteDistinguisher{assigned->layout << 48 | assigned->value};
}

std::string to_string(RouteDistinguisher rd) {
  const uint64_t value = raw(rd);
  return value >> 48 <= kLongAs ? format_assigned({value >> 48, value & kSixBytes})
                                : fmt::format("{:#018x}", value);
}

std::optional<TargetRange> parse_target_range(std::string_view text) {
  const auto [authority, numbers] = cut(text, ':');
  const auto target = [authority = authority](std::string_view number) {
    return parse_extended_community(fmt::format("target:{}:{}", authority, number));
  };
  const auto [low, high] = cut(numbers, '-');
  const auto first = target(numbers == "*" ? "0" : low);
  if (!first) return std::nullopt;
  if (numbers == "*") return TargetRange{*first, ExtendedCommunity{raw(*first) | number_mask(*first)}};
  const auto last = low == numbers ? first : target(high);
  return last && *first <= *last ? std::optional(TargetRange{*first, *last}) : std::nullopt;
}

std::string to_string(TargetRange range) {
  const uint64_t mask = number_mask(range.first);
  const std::string first = format_assigned({raw(range.first) >> 56, raw(range.first) & kSixBytes});
  if (range.first == range.last) return first;
  if (raw(range.last) - raw(range.first) == mask) return first.substr(0, first.find(':')) + ":*";
  return fmt::format("{}-{}", first, raw(range.last) & mask);
}

std::optional<PrefixRange> parse_prefix_range(std::string_view text) {
  auto [first, rest] = cut(text, ' ');
  const auto prefix = Prefix::parse(first);
  std::optional<uint8_t> ge;
  std::optional<uint8_t> le;
  if (!prefix || !take_length(rest, "ge", ge) || !take_length(rest, "le", le) || !rest.empty())
    return std::nullopt;
  return PrefixRange{*prefix, ge.value_or(prefix->length),
                     le.value_or(ge ? address_bits(prefix->family()) : prefix->length)};
}

std::string to_string(const PrefixRange& range) {
  std::string text = perch::to_string(range.prefix);
  const bool ge = range.min_length != range.prefix.length;
  if (ge) text += fmt::format(" ge {}", range.min_length);
  if (range.max_length != (ge ? address_bits(range.prefix.family()) : range.prefix.length))
    text += fmt::format(" le {}", range.max_length);
  return text;
}

// RFC 2474, 4.2.2 has the class selectors, and RFC 2597, 6 assured forwarding.
std::optional<uint8_t> parse_dscp(std::string_view text) {
  std::string name(text);
  for (char& letter : name) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  if (name == "ef") return kEfDscp;
  for (int precedence = 0; precedence < 8; ++precedence) {
    if (name == fmt::format("cs{}", precedence)) return 8 * precedence;
    for (int drop = 1; drop <= 3 && precedence >= 1 && precedence <= 4; ++drop) {
      if (name == fmt::format("af{}{}", precedence, drop)) return 8 * precedence + 2 * drop;
    }
  }
  return parse_number(text, kMaxDscp);
}

std::optional<PortRange> parse_port_range(std::string_view text) {
  const auto [left, right] = cut(text, '-');
  const auto first = parse_number(left, UINT16_MAX);
  const auto last = left == text ? first : parse_number(right, UINT16_MAX);
  if (!first || !last || *first > *last) return std::nullopt;
  return PortRange{static_cast<uint16_t>(*first), static_cast<uint16_t>(*last)};
}

std::string to_string(PortRange range) {
  return range.first == range.last ? fmt::to_string(range.first)
                                   : fmt::format("{}-{}", range.first, range.last);
}

}  // namespace perch::config

#pragma once

// Values as they are written in config and shown to operators. Each parser takes what to_string() gives.

#include "config/circuit.h"
#include "config/policy.h"

namespace perch::config {

// Someone else's text, made short and printable enough to quote in a message.
std::string abridged(std::string_view text);
[[nodiscard]] bool is_printable(std::string_view text);  // ASCII

// Decimal digits alone.
std::optional<uint64_t> parse_number(std::string_view text, uint64_t max);

std::optional<Community> parse_community(std::string_view text);
std::optional<ExtendedCommunity> parse_extended_community(std::string_view text);
std::optional<ExtendedType> parse_extended_type(std::string_view text);
std::optional<LargeCommunity> parse_large_community(std::string_view text);
std::optional<RouteDistinguisher> parse_route_distinguisher(std::string_view text);
std::optional<TargetRange> parse_target_range(std::string_view text);
std::optional<PrefixRange> parse_prefix_range(std::string_view text);
std::optional<PortRange> parse_port_range(std::string_view text);
std::optional<uint8_t> parse_dscp(std::string_view text);  // a number, or a name such as EF, af41 or cs5

// "64500L:7" has a four-byte AS field although two would do. Unknown types are written in hexadecimal.
std::string to_string(Community community);
std::string to_string(ExtendedCommunity community);
std::string to_string(ExtendedType type);
std::string to_string(const LargeCommunity& community);
std::string to_string(RouteDistinguisher rd);
std::string to_string(TargetRange range);
std::string to_string(const PrefixRange& range);
std::string to_string(PortRange range);

// Starts every reference to a policy, prefix list or ACL of the site's. No name of a customer's own has a
// slash.
inline constexpr std::string_view kSharedPrefix = "shared/";

// True, yes or on, or their opposites, in any case.
std::optional<bool> parse_truth(std::string_view text);

std::optional<CommunityWildcard> parse_community_wildcard(std::string_view text);
std::string to_string(const CommunityWildcard& wildcard);
std::vector<std::string> to_strings(const Communities& communities);

}  // namespace perch::config

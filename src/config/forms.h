#pragma once

// How each kind of value is written as a scalar. A form has parse(text), print(value) and expected().

#include <algorithm>
#include <limits>

#include <fmt/ranges.h>

#include "config/site.h"
#include "config/text.h"

namespace perch::config {

template <class T>
struct Form;

template <>
struct Form<std::string> {
  static std::optional<std::string> parse(std::string_view text) { return std::string(text); }
  static std::string print(const std::string& value) { return value; }
  static std::string expected() { return "text"; }
};

template <>
struct Form<TemplateUse> {
  static std::optional<TemplateUse> parse(std::string_view text) {
    if (text.starts_with(kSharedPrefix)) text.remove_prefix(kSharedPrefix.size());
    return TemplateUse{std::string(text)};
  }
  static std::string print(const TemplateUse& value) { return value.name; }
  static std::string expected() { return "the name of one of site.shared.neighbour_templates"; }
};

template <>
struct Form<bool> {
  static std::optional<bool> parse(std::string_view text) { return parse_truth(text); }
  static bool print(bool value) { return value; }
  static std::string expected() { return "true or false"; }
};

template <class T, uint64_t max>
struct NumberForm {
  static std::optional<T> parse(std::string_view text) {
    const auto number = parse_number(text, max);
    return number ? std::optional(static_cast<T>(*number)) : std::nullopt;
  }
  static uint64_t print(T value) { return static_cast<uint64_t>(value); }
  static std::string expected() { return fmt::format("a whole number up to {}", max); }
};

template <std::unsigned_integral T>
struct Form<T> : NumberForm<T, std::numeric_limits<T>::max()> {};
// It is printed with its sign, and so as text.
template <>
struct Form<int32_t> {
  static std::optional<int32_t> parse(std::string_view text) {
    const bool is_negative = text.starts_with('-');
    if (is_negative || text.starts_with('+')) text.remove_prefix(1);
    const auto size = NumberForm<int32_t, INT32_MAX>::parse(text);
    return size && is_negative ? -*size : size;
  }
  static std::string print(int32_t value) { return fmt::format("{:+}", value); }
  static std::string expected() { return "a whole number such as +20 or -20"; }
};
template <>
struct Form<CircuitKey> : NumberForm<CircuitKey, kMaxVni> {
  static uint64_t print(CircuitKey key) { return vni_of(key); }
};
template <>
struct Form<Label> : NumberForm<Label, kMaxLabel> {};

// The words for an enum's values, in their order.
template <class T>
inline constexpr std::nullptr_t kWords{};
template <>
inline constexpr std::array kWords<Family>{"ipv4", "ipv6"};
template <>
inline constexpr std::array kWords<Framing>{"plain", "bundled"};
template <>
inline constexpr std::array kWords<VlanProtocol>{"dot1q", "dot1ad"};
template <>
inline constexpr std::array kWords<Forwarding>{"gate", "host"};
template <>
inline constexpr std::array kWords<Urpf>{"off", "loose", "strict"};
template <>
inline constexpr std::array kWords<BorderId>{"a", "b"};
template <>
inline constexpr std::array kWords<PeerRole>{"reflector", "site", "internet", "asbr"};
template <>
inline constexpr std::array kWords<TargetForm>{"vni", "rfc8365"};
template <>
inline constexpr std::array kWords<Vpns>{"external", "all"};
template <>
inline constexpr std::array kWords<Internet>{"none", "default", "full", "gateway"};
template <>
inline constexpr std::array kWords<OriginValidation>{"off", "mark", "reject_invalid"};
template <>
inline constexpr std::array kWords<Validity>{"unverified", "not_found", "valid", "invalid"};
template <>
inline constexpr std::array kWords<RouteProtocol>{"connected", "static", "aggregate", "ebgp", "ibgp"};
template <>
inline constexpr std::array kWords<AclAction>{"permit", "deny"};
template <>
inline constexpr std::array kWords<Action>{"accept", "reject", "next"};

template <class T>
requires std::ranges::range<decltype(kWords<T>)>
struct Form<T> {
  static std::optional<T> parse(std::string_view text) {
    const auto word = std::find(kWords<T>.begin(), kWords<T>.end(), text);
    return word == kWords<T>.end() ? std::nullopt : std::optional(static_cast<T>(word - kWords<T>.begin()));
  }
  static std::string print(T value) { return kWords<T>.at(raw(value)); }
  static std::string expected() { return fmt::format("one of {}", fmt::join(kWords<T>, ", ")); }
};

#define PERCH_TEXT_FORM(Type, parser, description)                                   \
  template <>                                                                        \
  struct Form<Type> {                                                                \
    static std::optional<Type> parse(std::string_view text) { return parser(text); } \
    static std::string print(const Type& value) { return to_string(value); }         \
    static std::string expected() { return description; }                            \
  }
PERCH_TEXT_FORM(Ipv4Address, Ipv4Address::parse, "an IPv4 address");
PERCH_TEXT_FORM(IpAddress, IpAddress::parse, "an IP address");
PERCH_TEXT_FORM(MacAddress, MacAddress::parse, "a MAC address such as 02:00:00:00:00:01");
PERCH_TEXT_FORM(Prefix, Prefix::parse, "an address and a length such as 192.0.2.0/24");
PERCH_TEXT_FORM(PrefixRange, parse_prefix_range, "a prefix such as 10.0.0.0/8, or 10.0.0.0/8 ge 16 le 24");
PERCH_TEXT_FORM(PortRange, parse_port_range, "a port, or a range such as 1024-65535");
PERCH_TEXT_FORM(RouteDistinguisher, parse_route_distinguisher, "a route distinguisher such as 64500:7");
PERCH_TEXT_FORM(TargetRange, parse_target_range, "a range such as 64500:7, 64500:100-199 or 64500:*");
PERCH_TEXT_FORM(ExtendedType, parse_extended_type, "a type and subtype such as 0x030b");
#undef PERCH_TEXT_FORM

// Of a switch.
template <>
struct Form<Endpoint> {
  static std::optional<Endpoint> parse(std::string_view text) { return Endpoint::parse(text, kVxlanPort); }
  static std::string print(Endpoint value) {
    return value.port == kVxlanPort ? to_string(value.address) : to_string(value);
  }
  static std::string expected() { return "an IPv4 address, with or without :PORT"; }
};

// A CircuitKey is written as several keys. Each of their forms parses to a CircuitKey that has only its part.
template <class T>
concept TagForm = T::kIsTag;

template <bool is_inner>
struct AnyVlanForm {
  static constexpr bool kIsTag = true;

  static std::optional<CircuitKey> parse(std::string_view text) {
    const uint16_t vlan = NumberForm<uint16_t, kMaxVlan>::parse(text).value_or(0);
    if (vlan == 0) return std::nullopt;
    return is_inner ? circuit_key(0, 0, vlan) : circuit_key(0, vlan);
  }
  static uint64_t print(CircuitKey key) { return is_inner ? inner_vlan_of(key) : vlan_of(key); }
  static std::string expected() { return fmt::format("a VLAN from 1 to {}", kMaxVlan); }
};
using VlanForm = AnyVlanForm<false>;
using InnerVlanForm = AnyVlanForm<true>;

struct VlanProtocolForm {
  static constexpr bool kIsTag = true;

  static std::optional<CircuitKey> parse(std::string_view text) {
    const auto protocol = Form<VlanProtocol>::parse(text);
    return protocol ? std::optional(circuit_key(0, 0, 0, *protocol)) : std::nullopt;
  }
  static std::string print(CircuitKey key) { return Form<VlanProtocol>::print(vlan_protocol_of(key)); }
  static std::string expected() { return "dot1q (EtherType 0x8100) or dot1ad (0x88a8)"; }
};

// One name, or a list of them that is held as a chain.
struct ChainForm : Form<std::string> {
  static std::optional<std::string> parse(std::string_view text) {
    return is_chain(text) ? std::nullopt : std::optional(std::string(text));
  }
  static std::string expected() { return "the name of a policy, or a list of such names"; }
};

struct DscpForm {
  static std::optional<uint8_t> parse(std::string_view text) { return parse_dscp(text); }
  static uint64_t print(uint8_t dscp) { return dscp; }
  static std::string expected() { return "a DSCP such as ef, af41, cs5 or a number up to 63"; }
};

struct ProtocolForm {
  static constexpr std::array<std::pair<std::string_view, uint8_t>, 4> kNames{
      {{"icmp", 1}, {"tcp", 6}, {"udp", 17}, {"icmpv6", 58}}};

  static std::optional<uint8_t> parse(std::string_view text) {
    for (const auto& [name, number] : kNames) {
      if (text == name) return number;
    }
    return Form<uint8_t>::parse(text);
  }
  static std::string print(uint8_t value) {
    for (const auto& [name, number] : kNames) {
      if (value == number) return std::string(name);
    }
    return fmt::to_string(value);
  }
  static std::string expected() { return "tcp, udp, icmp, icmpv6 or a number up to 255"; }
};

// For keys that hold one kind of extended community, so that its name may be left out.
template <const std::string_view& kind>
struct ExtendedForm {
  static std::optional<ExtendedCommunity> parse(std::string_view text) {
    if (text.starts_with(kind)) text.remove_prefix(kind.size());
    return parse_extended_community(fmt::format("{}{}", kind, text));
  }
  static std::string print(ExtendedCommunity value) {
    const std::string text = to_string(value);
    return text.starts_with(kind) ? text.substr(kind.size()) : text;
  }
  static std::string expected() { return "ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"; }
};

inline constexpr std::string_view kTarget = "target:";
inline constexpr std::string_view kOrigin = "origin:";

// A policy can also add a non-transitive route target, which has only the raw form.
struct AnyTargetForm : ExtendedForm<kTarget> {
  static std::optional<ExtendedCommunity> parse(std::string_view text) {
    const auto whole = parse_extended_community(text);
    return whole && is_route_target(type_of(*whole)) ? whole : ExtendedForm::parse(text);
  }
};

}  // namespace perch::config

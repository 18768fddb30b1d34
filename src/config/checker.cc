#include "config/checker.h"

#include "config/one_line.h"

namespace perch::config {
namespace {

constexpr size_t kMaxNameLength = 63;
constexpr size_t kMaxSwitches = 256;
constexpr size_t kMaxPasswordLength = 80;  // as in Linux

bool is_alphanumeric(char c) {
  return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
}

}  // namespace

void Checker::range(std::string_view key, uint64_t value, uint64_t least, uint64_t most) {
  require(value >= least && value <= most, key, "must be from {} to {}, not {}", least, most, value);
}

void Checker::name(std::string_view key, std::string_view name) {
  const auto allowed = [](char c) { return is_alphanumeric(c) || c == '-' || c == '_' || c == '.'; };
  require(!name.empty() && name.size() <= kMaxNameLength && is_alphanumeric(name[0]) &&
              std::ranges::all_of(name, allowed),
          key, "a name is 1 to {} letters, digits, '-', '_' or '.', and starts with a letter or digit",
          kMaxNameLength);
}

void Checker::description(std::string_view text, std::string_view key) {
  if (allows_any_text ? text.size() <= kMaxDescriptionBytes : is_one_line(text, kMaxDescriptionBytes)) return;
  require(/*holds=*/false, key, "{}", one_line_rule(kMaxDescriptionBytes));
}

void Checker::reference(std::string_view key, std::string_view name, const std::set<std::string_view>& names,
                        std::string_view list) {
  if (name.empty() || names.contains(name) || name.starts_with(kSharedPrefix)) return;
  require(false, key, "\"{}\" is not among this customer's {}", abridged(name), list);
}

void Checker::asn(std::string_view key, Asn asn) {
  require(asn != 0 && asn != kAsTrans && asn != UINT32_MAX, key, "AS {} is reserved", asn);
}

// RFC 4271, 4.2, allows zero too.
void Checker::hold_time(std::string_view key, uint16_t hold_s) {
  require(hold_s >= 3, key, "must be 3 or more, not {}{}", hold_s,
          hold_s == 0 ? ": with no hold timer, a router would keep a dead sandbox's routes for ever" : "");
}

void Checker::unicast(std::string_view key, const IpAddress& address) {
  const bool reserved =
      address.family == Family::ipv4 && (address.octets[0] == 0 || address.octets[0] >= 240);
  require(!address.is_unspecified() && !address.is_multicast() && !reserved, key,
          "{} is not a unicast address", address);
}

void Checker::host_of(std::string_view key, const IpAddress& address, const Prefix& subnet) {
  unicast(key, address);
  require(subnet.contains(address), key, "{} is not on the subnet {}", address, subnet.network());
  if (address.family != Family::ipv4 || subnet.length >= 31) return;  // RFC 3021
  const uint32_t mask = UINT32_MAX >> subnet.length;
  const uint32_t host = address.v4().value & mask;
  require(host != 0 && host != mask, key, "{} is the {} address of {}", address,
          host == 0 ? "network" : "broadcast", subnet.network());
}

void Checker::network(std::string_view key, const Prefix& prefix) {
  require(prefix == prefix.network(), key, "{} has host bits set; its network is {}", prefix,
          prefix.network());
}

void Checker::backbone_prefixes(std::string_view key, const std::vector<Prefix>& prefixes) {
  constexpr size_t kMaxPrefixes = 64;  // a packet may be compared with each
  each(key, prefixes, kMaxPrefixes, [&](const Prefix& prefix) {
    require(prefix.family() == Family::ipv4, "", "{} is not IPv4, as the backbone is", prefix);
    network("", prefix);
  });
}

void Checker::password(std::string_view key, std::string_view password) {
  require(password.size() <= kMaxPasswordLength && is_printable(password), key,
          "must be at most {} printable ASCII characters", kMaxPasswordLength);
}

void Checker::bfd(const std::optional<Bfd>& bfd) {
  if (!bfd) return;
  range("bfd.interval_ms", bfd->interval_ms, 10, 60'000);
  range("bfd.multiplier", bfd->multiplier, 1, UINT8_MAX);
}

void Checker::max_prefix(const std::optional<MaxPrefix>& max_prefix) {
  if (!max_prefix) return;
  range("max_prefix.limit", max_prefix->limit, 1, UINT32_MAX);
  range("max_prefix.warn_percent", max_prefix->warn_percent, 1, 100);
}

void Checker::switches(const std::vector<Endpoint>& switches) {
  require(!switches.empty(), "switches", "needs at least one switch");
  std::set<Ipv4Address> seen;
  each("switches", switches, kMaxSwitches, [&](Endpoint endpoint) {
    unicast("", IpAddress::from(endpoint.address));
    range("", endpoint.port, 1, UINT16_MAX);
    unique("", seen, endpoint.address);
  });
}

}  // namespace perch::config

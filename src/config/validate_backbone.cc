// What a customer shares with others through the backbone: route targets, and the reflectors.

#include "config/checker.h"
#include "config/route_targets.h"

namespace perch::config {
namespace {

constexpr size_t kMaxSharedTargets = 128;
constexpr size_t kMaxSharers = 64;
constexpr size_t kMaxPassedTypes = 64;
constexpr uint16_t kLeastAttributeBytes = 64;

void check_sharers(Checker& check, const std::vector<std::string>& with) {
  check.require(!with.empty(), "with", "needs at least one customer's name");
  check.each("with", with, kMaxSharers, [&](std::string_view name) {
    if (name == "*") return;
    if (name.ends_with('*')) name.remove_suffix(1);
    check.name("", name);
  });
}

// Reflectors parse the other types. Perch does not, so it could not keep a malformed one from them.
bool is_opaque_to_reflectors(uint8_t attribute_type) {
  constexpr uint8_t kFirstUnassigned = 42;
  constexpr uint8_t kLastUnused = 240;  // vendors have used higher ones (RFC 8093), and BIRD uses 254
  constexpr uint8_t kAttributeSet = 128;
  return attribute_type >= kFirstUnassigned && attribute_type <= kLastUnused &&
         attribute_type != kAttributeSet;
}

// The AS, address and opaque layouts, in which any six bytes are well formed (RFC 4360, 3; RFC 5668).
bool has_plain_layout(ExtendedType type) { return (raw(type) >> 8 & 0xbf) <= 3; }

}  // namespace

void check_shared_targets(Checker& check, const Customer& customer) {
  if (customer.vpn.shared_targets.empty()) return;
  const std::vector<SharedTarget> used = targets_used_by(customer);
  std::set<std::string> seen;
  check.each("shared_targets", customer.vpn.shared_targets, kMaxSharedTargets, [&](const auto& shared) {
    check.unique("target", seen, to_string(shared.target));
    check.require(std::ranges::binary_search(used, shared.target, {}, &SharedTarget::target), "target",
                  "{} is not imported, exported or added by a policy", to_string(shared.target));
    check_sharers(check, shared.with);
  });
}

void check_backbone_filter(Checker& check, const BackboneFilter& filter) {
  check.range("max_as_path_length", filter.max_as_path_length, 1, kMostAsPathLength);
  check.range("max_attribute_bytes", filter.max_attribute_bytes, kLeastAttributeBytes, kMostAttributeBytes);
  check.each("pass_attributes", filter.pass_attributes, kMaxPassedTypes, [&](uint8_t type) {
    check.require(
        is_opaque_to_reflectors(type), "",
        "must be 42 to 240, and not 128: reflectors parse type {}, and a malformed one can crash them", type);
  });
  check.each("pass_extended_communities", filter.pass_extended_communities, kMaxPassedTypes, [&](auto type) {
    check.require(has_plain_layout(type), "",
                  "must begin with 0x00 to 0x03 or 0x40 to 0x43: a malformed {} can crash a reflector",
                  to_string(type));
    check.require(!is_route_target(type), "", "{} is a route target, which only the config can set",
                  to_string(type));
  });
}

}  // namespace perch::config

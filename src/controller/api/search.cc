#include "controller/api/search.h"

#include <absl/strings/ascii.h>

#include "config/route_targets.h"
#include "config/text.h"

namespace perch::controller {

Search::Search(const std::string& text)
    : text_(absl::AsciiStrToLower(text)),
      asn_(config::parse_number(text_.substr(text_.starts_with("as") ? 2 : 0), UINT32_MAX)),
      target_(config::parse_extended_community(text.starts_with("target:") ? text : "target:" + text)),
      rd_(config::parse_route_distinguisher(text)),
      vni_(config::parse_number(text, UINT32_MAX)),
      address_(IpAddress::parse(text)),
      prefix_(Prefix::parse(text)) {}

bool Search::is_in(const std::string& text) const {
  const auto same = [](char found, char wanted) { return absl::ascii_tolower(found) == wanted; };
  return text_.empty() || !std::ranges::search(text, text_, same).empty();
}

bool Search::has(Ipv4Address address) const {
  const IpAddress own = IpAddress::from(address);
  return address_ == own || (prefix_ && prefix_->network().contains(own));
}

bool Search::matches(const config::Customer& customer) const {
  if (is_in(customer.name) || is_in(customer.description)) return true;
  if ((rd_ && customer.identity.rd == rd_) || (customer.identity.address && has(*customer.identity.address)))
    return true;
  if (target_ &&
      std::ranges::count(config::targets_used_by(customer), *target_, &config::SharedTarget::target) != 0)
    return true;
  const auto is_its_router = [&](const config::Neighbour& neighbour) {
    return (asn_ && neighbour.asn == *asn_) || address_ == neighbour.address || is_in(neighbour.description);
  };
  const auto is_described = [&](const auto& filter) { return is_in(filter.description); };
  return std::ranges::any_of(customer.neighbours, is_its_router) ||
         std::ranges::any_of(customer.policies, is_described) ||
         std::ranges::any_of(customer.prefix_lists, is_described) ||
         std::ranges::any_of(customer.acls, is_described) ||
         std::ranges::any_of(customer.circuits, [&](const auto& circuit) { return matches(circuit); });
}

bool Search::matches(const config::Circuit& circuit) const {
  const auto is_on = [&](const Prefix& own) {
    return (address_ && own.network().contains(*address_)) ||
           (prefix_ && prefix_->network().contains(own.address));
  };
  return vni_ == vni_of(circuit.vni) || is_in(circuit.name) || is_in(circuit.description) ||
         std::ranges::any_of(circuit.addresses, is_on) ||
         std::ranges::any_of(circuit.switches, [&](Endpoint its_switch) { return has(its_switch.address); });
}

}  // namespace perch::controller

#include "controller/api/search.h"

#include <absl/strings/ascii.h>

#include "config/text.h"

namespace perch::controller {

Search::Search(const std::string& text)
    : text_(absl::AsciiStrToLower(text)),
      vni_(config::parse_number(text, UINT32_MAX)),
      address_(IpAddress::parse(text)),
      prefix_(Prefix::parse(text)) {}

bool Search::matches(const config::Customer& customer) const {
  if (absl::AsciiStrToLower(customer.name).find(text_) != std::string::npos) return true;
  return (vni_ || address_ || prefix_) &&
         std::ranges::any_of(customer.circuits, [&](const auto& circuit) { return matches(circuit); });
}

bool Search::matches(const config::Circuit& circuit) const {
  return vni_ == vni_of(circuit.vni) || std::ranges::any_of(circuit.addresses, [&](const Prefix& own) {
           return (address_ && own.network().contains(*address_)) ||
                  (prefix_ && prefix_->network().contains(own.address));
         });
}

}  // namespace perch::controller

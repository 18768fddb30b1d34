#pragma once

// What an operator types to find a customer: part of its name or of a description; a VNI, an AS, a route
// target or its RD; or an address or prefix that has one of its circuits, its switches or its sandbox.

#include "config/customer.h"

namespace perch::controller {

class Search {
 public:
  explicit Search(const std::string& text);

  [[nodiscard]] bool matches(const config::Customer& customer) const;

 private:
  [[nodiscard]] bool matches(const config::Circuit& circuit) const;
  [[nodiscard]] bool is_in(const std::string& text) const;
  [[nodiscard]] bool has(Ipv4Address address) const;

  std::string text_;
  std::optional<uint64_t> asn_;
  std::optional<config::ExtendedCommunity> target_;
  std::optional<config::RouteDistinguisher> rd_;
  std::optional<uint64_t> vni_;
  std::optional<IpAddress> address_;
  std::optional<Prefix> prefix_;
};

}  // namespace perch::controller

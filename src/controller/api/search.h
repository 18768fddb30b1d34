#pragma once

// What an operator types to find a customer: part of its name, one of its VNIs, or an address or prefix on
// one of its circuits.

#include "config/customer.h"

namespace perch::controller {

class Search {
 public:
  explicit Search(const std::string& text);

  [[nodiscard]] bool matches(const config::Customer& customer) const;

 private:
  [[nodiscard]] bool matches(const config::Circuit& circuit) const;

  std::string text_;
  std::optional<uint64_t> vni_;
  std::optional<IpAddress> address_;
  std::optional<Prefix> prefix_;
};

}  // namespace perch::controller

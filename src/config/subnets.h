#pragma once

// Finds the circuit on which a customer's config places an address. Subnets do not overlap, except that
// several circuits may have the very same link-local one. An address in that must come with its circuit's
// name.

#include <map>
#include <span>

#include "base/result.h"
#include "config/customer.h"

namespace perch::config {

struct Subnet {
  Prefix ours;  // our address, with the subnet's length
  const Circuit* circuit = nullptr;
};

// A view into the circuits, which must outlive it.
class Subnets {
 public:
  Subnets() = default;
  explicit Subnets(std::span<const Circuit> circuits);

  // Returns an earlier subnet that it may not overlap, and does.
  std::optional<Subnet> add(const Subnet& subnet);

  // `circuit` may be empty.
  [[nodiscard]] Result<Subnet> find(const IpAddress& address, std::string_view circuit) const;
  [[nodiscard]] bool contains(const IpAddress& address) const { return entry_of(address) != nullptr; }

  // The one that has our end of the session.
  [[nodiscard]] Result<Subnet> of_session(const Neighbour& neighbour) const;

 private:
  struct Entry {
    Subnet first;
    bool is_repeated = false;
  };

  [[nodiscard]] const Entry* entry_of(const IpAddress& address) const;

  std::map<IpAddress, Entry> by_network_;
  std::map<std::string_view, const Circuit*> by_name_;
  std::array<std::optional<Entry>, kFamilies.size()> routable_;  // by family
};

}  // namespace perch::config

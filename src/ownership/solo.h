#pragma once

// A solo is a process that a host runs for one customer alone. It is named after both: "host-3+17".

#include <string>

#include "base/ids.h"

namespace perch::ownership {

inline std::string solo_name(std::string_view host, CustomerId customer) {
  return std::string(host) + '+' + std::to_string(raw(customer));
}

// Any other node is its own host.
inline std::string_view host_of(std::string_view node) { return node.substr(0, node.find('+')); }

}  // namespace perch::ownership

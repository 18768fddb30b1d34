#pragma once

#include <string>

#include "base/ids.h"

namespace perch::controller {

// The roles of tokens. They are stored by number.
enum class Access : uint8_t {
  customer,      // reads its own sandbox
  operations,    // "operator": reads everything, drains, moves and fences
  admin,         // changes config and tokens too
  provisioning,  // "provisioner": reads everything, and creates, changes and deletes customers
  reading,       // "reader": reads what an operator may, and changes nothing
};

// Whose token came with a request.
struct Principal {
  std::string name;
  Access access = Access::customer;
  CustomerId customer{};  // for Access::customer

  bool operator==(const Principal&) const = default;
};

}  // namespace perch::controller

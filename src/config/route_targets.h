#pragma once

// Which route targets a customer uses, and whom it lets use them too.

#include "config/customer.h"

namespace perch::config {

// All that it imports, exports or adds in a policy, in order of value. `with` is empty where it shares none.
std::vector<SharedTarget> targets_used_by(const Customer& customer);

bool adds_target(const Customer& before, const Customer& after);

// Whether `name` is among those that a SharedTarget's `with` stands for.
bool names_customer(const std::vector<std::string>& with, std::string_view name);

}  // namespace perch::config

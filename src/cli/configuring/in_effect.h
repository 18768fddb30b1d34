#pragma once

#include <set>

#include "cli/sites/client.h"

namespace perch::cli {

// Returns once these customers, and with `all` every other too, run `revision` or something later. Throws a
// Failure that names the laggards.
void wait_until_in_effect(Client& client, const std::set<std::string>& names, bool all, uint64_t revision,
                          double timeout_s);

}  // namespace perch::cli

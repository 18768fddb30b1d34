#pragma once

#include <set>

#include "cli/sites/client.h"

namespace perch::cli {

struct Awaited {
  std::set<std::string> names;
  bool all = false;  // every other customer too
  std::set<std::string> deleted;
};

// Returns once these customers run `revision` or something later, and those that it deleted run no more.
// Throws a Failure that names the laggards.
void wait_until_in_effect(Client& client, const Awaited& awaited, uint64_t revision, double timeout_s);

}  // namespace perch::cli

#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace perch {

void invariant_broken(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant broken: %s\n", file, line, condition);
  std::abort();
}

}  // namespace perch

// Linked before perchd's own definitions, this makes it a release of the same format whose BGP differs.

#include "../sim/other_release.h"
#include "version/build_name.h"

const char* perch::build_name() { return "0.3.1+0"; }

namespace {

// Sandboxes run on the main thread.
[[gnu::constructor]] void become_other_release() { perch::sim::is_other_release = true; }

}  // namespace

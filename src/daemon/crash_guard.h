#pragma once

// When a host crashes or hangs while it works for a customer, it starts again in place and tells the
// controllers whose fault that was. Nothing in a crashed process can be trusted to reach them, but exec can
// be. Before that it tries to tell its gates, which is quicker, and may fail.

#include <optional>

#include "base/time.h"
#include "node/settings.h"
#include "runtime/node.h"

namespace perch::daemon {

// Call it on the thread that runs the host. A solo passes a `delay`, as its customer may well crash it again.
void guard_against_crashes(runtime::Node& host, Incarnation self, Duration delay);

// What ended the run before this one, if that is how this one began.
std::optional<node::Crash> take_previous_crash();

}  // namespace perch::daemon

#pragma once

#include "fib/update.h"
#include "sandbox/control_plane.h"

namespace perch::sandbox {

// Nothing, unless the sandbox is relearning its routes.
fib::Awaited awaited_by(const ControlPlane& control);

}  // namespace perch::sandbox

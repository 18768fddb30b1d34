#pragma once

// Labs on one machine share out cores and loopback addresses by holding names. A name is an abstract Unix
// socket, so it needs no file and is free again as soon as its holder is gone.

#include <optional>
#include <string>

#include <sys/types.h>

#include "runtime/descriptor.h"

namespace perch::lab {

// Invalid if another process holds the name.
runtime::Descriptor claim(const std::string& name);

std::optional<pid_t> holder_of(const std::string& name);

}  // namespace perch::lab

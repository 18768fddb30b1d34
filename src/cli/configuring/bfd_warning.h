#pragma once

#include "cli/configuring/config_file.h"

namespace perch::cli {

// Names, on stderr, the customers whose BFD would reset a session before a failover had finished.
void warn_of_fast_bfd(const ConfigFile& file);

}  // namespace perch::cli

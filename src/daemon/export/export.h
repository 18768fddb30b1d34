#pragma once

// `perchd export`: makes a backup from a stopped controller's disk, which it does not change.

#include <filesystem>

#include "base/result.h"

namespace perch::daemon {

// Prints what it has written, and warns of what may be missing. `file` must not exist.
Result<> export_disk(const std::filesystem::path& data_dir, const std::filesystem::path& file);

}  // namespace perch::daemon

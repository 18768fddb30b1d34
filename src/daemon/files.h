#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "runtime/descriptor.h"

namespace perch::daemon {

Result<std::string> read_file(const std::filesystem::path& file);

// Once this returns the text survives a loss of power. Until then the file has the old text or the new.
Result<> replace_file(const std::filesystem::path& file, std::string_view text);

// Makes the folder if need be, and keeps other processes out of it while the descriptor lives.
Result<runtime::Descriptor> claim_folder(const std::filesystem::path& folder);

}  // namespace perch::daemon

#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/result.h"
#include "runtime/descriptor.h"

namespace perch::daemon {

Result<std::string> read_file(const std::filesystem::path& file);

// Once this returns the text survives a loss of power. Until then the file has the old text or the new.
Result<> replace_file(const std::filesystem::path& file, std::string_view text);

// These are as durable. Only its owner can read a file that any of the four has made.
Result<> create_file(const std::filesystem::path& file, std::string_view text);  // which must not exist
Result<> append_to_file(const std::filesystem::path& file, std::string_view text);
Result<> overwrite_start_of_file(const std::filesystem::path& file, std::string_view text);

// Makes the folder if need be, and keeps other processes out of it while the descriptor lives.
Result<runtime::Descriptor> claim_folder(const std::filesystem::path& folder);

std::set<std::filesystem::path> files_in(const std::filesystem::path& folder, std::string_view extension,
                                         std::error_code& error);

}  // namespace perch::daemon

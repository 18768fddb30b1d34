#pragma once

#include <filesystem>
#include <string_view>

namespace perch::cli {

// Makes a file that only its owner can read. Throws a Failure, and never touches a file that exists.
void create_private_file(const std::filesystem::path& file, std::string_view text);

// Makes the creation or renaming of a file or folder survive a loss of power. Throws a Failure.
void sync_folder_of(const std::filesystem::path& file);

}  // namespace perch::cli

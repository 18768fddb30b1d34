#pragma once

#include <filesystem>
#include <string_view>

#include "security/whole_file.h"

namespace perch::cli {

// The file is whole or as it was, whenever the process ends. Throws a Failure.
void write_file(const std::filesystem::path& file, std::string_view text, security::IfThere if_there,
                security::Readers readers);

// Makes a file that only its owner can read. Throws a Failure, and never touches a file that exists.
void create_private_file(const std::filesystem::path& file, std::string_view text);

// Makes the creation or renaming of a file or folder survive a loss of power. Throws a Failure.
void sync_folder_of(const std::filesystem::path& file);

}  // namespace perch::cli

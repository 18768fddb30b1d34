#pragma once

#include <filesystem>
#include <string_view>

namespace perch::security {

enum class Readers : uint8_t { owner, all };
enum class IfThere : uint8_t { refuse, replace };

// The file gets its name only once all its text is on the disk. Its folder is not synced.
[[nodiscard]] std::error_code write_whole_file(const std::filesystem::path& file, std::string_view text,
                                               IfThere if_there, Readers readers = Readers::owner);

}  // namespace perch::security

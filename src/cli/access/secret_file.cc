#include "cli/access/secret_file.h"

#include <algorithm>
#include <array>
#include <cstring>

#include <fcntl.h>
#include <unistd.h>

#include "cli/failure.h"

namespace perch::cli {

void write_file(const std::filesystem::path& file, std::string_view text, security::IfThere if_there,
                security::Readers readers) {
  if (const std::error_code error = write_whole_file(file, text, if_there, readers)) {
    if (std::ranges::count(std::array{EEXIST, ENOENT, ENOTDIR, EACCES, EROFS, ENAMETOOLONG}, error.value()) !=
        0)
      give_up(Cause::bad_input, "cannot create {}: {}", file.string(), error.message());
    give_up(Cause::failed, "cannot write {}: {}", file.string(), error.message());
  }
  sync_folder_of(file);
}

void create_private_file(const std::filesystem::path& file, std::string_view text) {
  write_file(file, text, security::IfThere::refuse, security::Readers::owner);
}

void sync_folder_of(const std::filesystem::path& file) {
  const int folder = open(absolute(file).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int error = folder < 0 || fsync(folder) != 0 ? errno : 0;
  if (folder >= 0) close(folder);
  // A folder that we may only write to cannot be synced, nor can any on some file systems.
  if (error != 0 && error != EACCES && error != EINVAL)
    give_up(Cause::failed, "cannot sync the folder of {}: {}", file.string(), std::strerror(error));
}

}  // namespace perch::cli

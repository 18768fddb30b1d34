#include "cli/access/secret_file.h"

#include <cstring>

#include <fcntl.h>
#include <unistd.h>

#include "cli/failure.h"

namespace perch::cli {

void create_private_file(const std::filesystem::path& file, std::string_view text) {
  const int out = open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (out < 0) give_up(Cause::bad_input, "cannot create {}: {}", file.string(), std::strerror(errno));
  int error = 0;
  // A write that fills the disk is only cut short. It is the next that gives the reason.
  while (error == 0 && !text.empty()) {
    const ssize_t written = write(out, text.data(), text.size());
    if (written < 0) error = errno;
    if (written > 0) text.remove_prefix(static_cast<size_t>(written));
  }
  if (error == 0 && fsync(out) != 0) error = errno;
  if (close(out) != 0 && error == 0) error = errno;
  if (error != 0) {
    unlink(file.c_str());
    give_up(Cause::failed, "cannot write {}: {}", file.string(), std::strerror(error));
  }
  sync_folder_of(file);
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

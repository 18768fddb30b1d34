#include "security/whole_file.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace perch::security {
namespace {

bool write_and_sync(int out, std::string_view text) {
  // A write that fills the disk is only cut short. It is the next that gives the reason.
  while (!text.empty()) {
    const ssize_t written = write(out, text.data(), text.size());
    if (written < 0) return false;
    text.remove_prefix(static_cast<size_t>(written));
  }
  return fsync(out) == 0;
}

bool give_name(const char* draft, const char* name, IfThere if_there) {
  if (if_there == IfThere::replace) return std::rename(draft, name) == 0;
  if (renameat2(AT_FDCWD, draft, AT_FDCWD, name, RENAME_NOREPLACE) == 0) return true;
  if (errno != EINVAL) return false;
  // NFS lacks that flag, and some file systems lack links too. There an empty file holds the name meanwhile.
  if (link(draft, name) == 0) return unlink(draft) == 0;
  const int holder = open(name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  return holder >= 0 && close(holder) == 0 && std::rename(draft, name) == 0;
}

}  // namespace

std::error_code write_whole_file(const std::filesystem::path& file, std::string_view text, IfThere if_there,
                                 Readers readers) {
  std::string draft = file.parent_path() / ".perch-draft-XXXXXX";
  const int out = mkostemp(draft.data(), O_CLOEXEC);
  if (out < 0) return {errno, std::generic_category()};
  if (readers == Readers::all) fchmod(out, 0644);  // fails only where files have no modes
  int error = write_and_sync(out, text) ? 0 : errno;
  if (close(out) != 0 && error == 0) error = errno;
  if (error == 0 && !give_name(draft.c_str(), file.c_str(), if_there)) error = errno;
  if (error != 0) unlink(draft.c_str());
  return {error, std::generic_category()};
}

}  // namespace perch::security

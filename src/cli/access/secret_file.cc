#include "cli/access/secret_file.h"

#include <cstring>

#include <fcntl.h>
#include <unistd.h>

#include "cli/failure.h"

namespace perch::cli {

void create_private_file(const std::filesystem::path& file, std::string_view text) {
  const int out = open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (out < 0) give_up(Cause::bad_input, "cannot create {}: {}", file.string(), std::strerror(errno));
  const bool written = write(out, text.data(), text.size()) == std::ssize(text) && fsync(out) == 0;
  if (close(out) != 0 || !written)
    give_up(Cause::failed, "cannot write {}: {}", file.string(), std::strerror(errno));
}

}  // namespace perch::cli

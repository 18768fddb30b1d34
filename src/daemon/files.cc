#include "daemon/files.h"

#include <array>
#include <thread>

#include <fcntl.h>
#include <sys/file.h>

#include "runtime/system.h"
#include "security/whole_file.h"

namespace perch::daemon {
namespace {

using runtime::Descriptor;
using runtime::system_failure;

Descriptor open_folder(const std::filesystem::path& folder) {
  return Descriptor(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

bool write_and_sync(const std::filesystem::path& file, int flags, std::string_view text) {
  const Descriptor out(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, 0600));
  // A write that fills the disk is only cut short. It is the next that gives the reason.
  while (out && !text.empty()) {
    const ssize_t written = write(out.get(), text.data(), text.size());
    if (written <= 0) return false;
    text.remove_prefix(static_cast<size_t>(written));
  }
  return out && fsync(out.get()) == 0;
}

bool sync_folder_of(const std::filesystem::path& file) {
  return fsync(open_folder(absolute(file).parent_path()).get()) == 0;
}

Result<> write_in_place(const std::filesystem::path& file, int flags, std::string_view text) {
  if (write_and_sync(file, flags, text) && sync_folder_of(file)) return Ok{};
  return system_failure("cannot write " + file.string());
}

}  // namespace

Result<std::string> read_file(const std::filesystem::path& file) {
  const Descriptor in(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> chunk{};
  while (in) {
    const ssize_t size = read(in.get(), chunk.data(), chunk.size());
    if (size == 0) return text;
    if (size < 0) break;
    text.append(chunk.data(), static_cast<size_t>(size));
  }
  return system_failure("cannot read " + file.string());
}

Result<> replace_file(const std::filesystem::path& file, std::string_view text) {
  const std::string draft = file.string() + ".new";
  if (!write_and_sync(draft, O_TRUNC, text) || rename(draft.c_str(), file.c_str()) != 0 ||
      !sync_folder_of(file)) {
    return system_failure("cannot write " + file.string());
  }
  return Ok{};
}

Result<> create_file(const std::filesystem::path& file, std::string_view text) {
  if (const std::error_code error = write_whole_file(file, text, security::IfThere::refuse))
    return fail("cannot write {}: {}", file.string(), error.message());
  if (!sync_folder_of(file)) return system_failure("cannot write " + file.string());
  return Ok{};
}

Result<> append_to_file(const std::filesystem::path& file, std::string_view text) {
  return write_in_place(file, O_APPEND, text);
}

Result<> overwrite_start_of_file(const std::filesystem::path& file, std::string_view text) {
  return write_in_place(file, 0, text);
}

Result<Descriptor> claim_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return fail("cannot make {}: {}", folder.string(), error.message());
  Descriptor lock = open_folder(folder);
  if (!lock) return system_failure("cannot open " + folder.string());

  const Time give_up_at = runtime::monotonic_now() + runtime::kBindPatience;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (runtime::monotonic_now() >= give_up_at)
      return fail("{} is in use by another process", folder.string());
    std::this_thread::sleep_for(5ms);
  }
  return lock;
}

std::set<std::filesystem::path> files_in(const std::filesystem::path& folder, std::string_view extension,
                                         std::error_code& error) {
  using std::filesystem::directory_iterator;
  std::set<std::filesystem::path> files;
  for (directory_iterator file(folder, error); file != directory_iterator(); file.increment(error)) {
    if (file->path().extension() == extension) files.insert(*file);
  }
  return files;
}

}  // namespace perch::daemon

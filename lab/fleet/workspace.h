#pragma once

// A run's folder, which does not outlive the lab. A small process, the sweeper, holds one end of a pipe, and
// removes the folder when that closes, however the lab ended.

#include <filesystem>
#include <memory>

#include <sys/types.h>

#include "base/result.h"
#include "runtime/descriptor.h"

namespace perch::lab {

class Workspace {
 public:
  // Forks, so it comes before any thread.
  static Result<std::unique_ptr<Workspace>> create();
  ~Workspace();

  [[nodiscard]] const std::filesystem::path& scratch() const { return scratch_; }

 private:
  Workspace() = default;

  std::filesystem::path scratch_;
  runtime::Descriptor pipe_;
  pid_t sweeper_ = -1;
};

// Makes a folder in the system's place for temporary files.
Result<std::filesystem::path> make_temporary_folder(std::string_view prefix);

}  // namespace perch::lab

#pragma once

// A run's folder, and the promise that nothing of the run outlives the lab.
//
// A small process, the sweeper, holds one end of a pipe on which every child announces its process group
// before it becomes another program. When the pipe closes, however the lab ended, the sweeper kills the
// groups that are left and removes the scratch folder.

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

  // Both are safe between vfork and exec.
  void adopt(pid_t group) const { tell(group); }
  void disown(pid_t group) const { tell(-group); }

 private:
  Workspace() = default;
  void tell(pid_t news) const;

  std::filesystem::path scratch_;
  runtime::Descriptor pipe_;
  pid_t sweeper_ = -1;
};

// Makes a folder in the system's place for temporary files.
Result<std::filesystem::path> make_temporary_folder(std::string_view prefix);

}  // namespace perch::lab

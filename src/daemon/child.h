#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <sys/types.h>

#include "base/result.h"
#include "base/time.h"

namespace perch::daemon {

struct Command {
  std::filesystem::path program;
  std::vector<std::string> arguments;
  std::optional<std::vector<std::string>> environment;  // ours if not given
  int input = -1;                                       // its stdin; ours if not given
  int output = -1;                                      // its stdout; ours if not given
  bool own_group = false;                               // so that what it starts is killed with it
  std::filesystem::path folder;                         // that it runs in; ours if not given
};

// A process that is killed when this is destroyed, and when the thread that started it ends in any way.
class Child {
 public:
  static Result<std::unique_ptr<Child>> start(const Command& command);

  Child(pid_t pid, bool own_group) : pid_(pid), own_group_(own_group) {}
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  // Its exit status, as a shell would give it, if it has ended within `patience`.
  std::optional<int> wait(Duration patience = {}) const;

  void signal(int number) const;
  [[nodiscard]] pid_t pid() const { return pid_; }

 private:
  pid_t pid_;
  bool own_group_;
};

}  // namespace perch::daemon

#pragma once

#include <map>
#include <optional>
#include <string>

#include <sys/types.h>

namespace perch::cli {

// An operator's command, under /bin/sh, with all its output on stderr. It is never killed: half an upgrade is
// worse than a slow one.
class ShellCommand {
 public:
  // Each {key} becomes its value. Throws a Failure if a value could mean anything to the shell.
  ShellCommand(const std::string& pattern, const std::map<std::string, std::string>& values);

  // Once it has ended, as a shell would give it.
  std::optional<int> exit_status();

 private:
  pid_t pid_ = 0;
  std::optional<int> status_;
};

}  // namespace perch::cli

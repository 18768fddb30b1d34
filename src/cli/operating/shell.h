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

  // For process_of_command(), also in a later `perch`. Empty if the command has ended.
  [[nodiscard]] std::string id() const;

 private:
  pid_t pid_ = 0;
  std::optional<int> status_;
};

// The process of the command with that id, unless it has ended.
std::optional<pid_t> process_of_command(const std::string& id);

}  // namespace perch::cli

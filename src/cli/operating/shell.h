#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include <sys/types.h>

namespace perch::cli {

// Each {key} becomes its words. Throws a Failure if a word could mean anything to the shell.
using Placeholders = std::map<std::string, std::vector<std::string>>;
std::string filled_in(const std::string& pattern, const Placeholders& values);

// Throws a Failure if the shell could not parse it, or would not find its first program. Runs none of it.
void require_runnable(std::string_view option, const std::string& command);

// An operator's command, under /bin/sh, with all its output on stderr. It is never killed: half an upgrade is
// worse than a slow one.
class ShellCommand {
 public:
  explicit ShellCommand(const std::string& command);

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

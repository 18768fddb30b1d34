#pragma once

#include <optional>
#include <vector>

#include <sched.h>

#include "base/time.h"
#include "lab/fleet/workspace.h"

namespace perch::lab {

struct Command {
  std::vector<std::string> words;
  std::filesystem::path log;  // its output is appended there
  std::optional<cpu_set_t> cores;
  int network_namespace = -1;  // a descriptor; by default the caller's
};

// What the operating system says of a process and its children.
struct Usage {
  Duration cpu{};
  Duration cpu_wait{};  // of its first thread: ready to run, with no core to run on
  uint64_t resident_bytes = 0;
  uint64_t peak_bytes = 0;  // of the largest
};

// How often a process's first thread has been given a core, and how long it had waited for those in all.
struct Turns {
  uint64_t count = 0;
  Duration waited{};
};

// A program in a process group of its own, which is signalled as a whole and killed with this object.
class Process {
 public:
  static Result<std::unique_ptr<Process>> start(const Command& command);
  ~Process();

  void signal(int number) const;

  // How it ended, if it has: "exit code 1", "Segmentation fault", or empty for success.
  std::optional<std::string> ending(bool wait = false);

  [[nodiscard]] Usage usage() const;
  [[nodiscard]] std::optional<Turns> turns() const;  // quick

 private:
  Process(pid_t pid, runtime::Descriptor lifeline);

  pid_t pid_;
  runtime::Descriptor lifeline_;
  runtime::Descriptor schedstat_;
};

// Runs a helper such as nft to its end. The error has what it printed.
Result<> run_tool(std::vector<std::string> words, const Workspace& workspace, int network_namespace = -1);

std::string read_text(const std::filesystem::path& file);  // empty if it cannot be read

}  // namespace perch::lab

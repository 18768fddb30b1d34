#include "cli/operating/shell.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <regex>
#include <sstream>
#include <thread>
#include <vector>

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include "cli/failure.h"

namespace perch::cli {
namespace {

constexpr int kSignalled = 128;

// Process ids are used again, but not within one tick of one boot. proc(5) has the fields.
std::string id_of(pid_t pid) {
  constexpr int kFieldsFromStateToStart = 19;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string field;
  if (!(fields >> field) || field == "Z") return "";
  for (int i = 0; i < kFieldsFromStateToStart; ++i) fields >> field;
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return fmt::format("{} {} {}", pid, field, boot);
}

bool succeeds(const std::string& command) {
  ShellCommand shell(command);
  while (!shell.exit_status()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return shell.exit_status() == 0;
}

}  // namespace

// A node chooses its own name, and quoting cannot help where the operator has put {node} inside quotes.
std::string filled_in(const std::string& pattern, const Placeholders& values) {
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) || c == '.' || c == '-' || c == '_' || c == ':';
  };
  std::vector<std::pair<std::string, std::string>> replacements;
  for (const auto& [key, words] : values) {
    replacements.emplace_back("{" + key + "}", fmt::to_string(fmt::join(words, " ")));
    if (pattern.find(replacements.back().first) == std::string::npos) continue;
    for (const std::string& word : words) {
      if (word.starts_with('-') || !std::ranges::all_of(word, plain))
        give_up(Cause::failed, "the {} {:?} is not safe to put in a command", key, word);
    }
  }
  return absl::StrReplaceAll(pattern, replacements);
}

void require_runnable(std::string_view option, const std::string& command) {
  if (command.find_first_not_of(" \t\n") == std::string::npos)
    give_up(Cause::bad_input, "{} is empty", option);
  // Some shells overlook -n in a string, so it is also a function that nothing calls.
  if (!succeeds("set -n\nunused() {\n" + command + "\n\n}"))
    give_up(Cause::bad_input, "{}: /bin/sh cannot parse it", option);
  std::smatch first;
  if (!std::regex_search(command, first, std::regex(R"(^\s*([\w./][\w./-]*)(?!\s*\()([\s;&|]|$))"))) return;
  const std::string program = first[1];
  const bool is_path = program.find('/') != std::string::npos;
  if (!succeeds(
          fmt::format(fmt::runtime(is_path ? "test -f {0} -a -x {0}" : "command -v {} >/dev/null"), program)))
    give_up(Cause::bad_input, "{}: {} is no program that can be run here", option, program);
}

ShellCommand::ShellCommand(const std::string& command) {
  std::array<std::string, 3> words{"/bin/sh", "-c", command};
  const std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data(), nullptr};

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  sigset_t ignored_by_us;
  sigemptyset(&ignored_by_us);
  sigaddset(&ignored_by_us, SIGPIPE);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigdefault(&attributes, &ignored_by_us);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF);

  const int error = posix_spawn(&pid_, arguments[0], &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) give_up(Cause::failed, "cannot start /bin/sh: {}", std::strerror(error));
}

std::optional<int> ShellCommand::exit_status() {
  if (int status = 0; !status_ && waitpid(pid_, &status, WNOHANG) == pid_) {
    status_ = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalled + WTERMSIG(status);
  }
  return status_;
}

std::string ShellCommand::id() const { return status_ ? "" : id_of(pid_); }

std::optional<pid_t> process_of_command(const std::string& id) {
  pid_t pid = 0;
  return std::istringstream(id) >> pid && id_of(pid) == id ? std::optional(pid) : std::nullopt;
}

}  // namespace perch::cli

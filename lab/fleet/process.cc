#include "lab/fleet/process.h"

#include <atomic>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/wait.h>

#include "runtime/system.h"

namespace perch::lab {
namespace {

constexpr int kCannotRun = 127;

// Shares the parent's memory, so it makes system calls and nothing else.
[[noreturn]] void become(const char* program, char* const* words, const Command& command, int input,
                         int output) {
  ::setpgid(0, 0);
  // `input` is a pipe whose other end only the lab has. When that closes the kernel itself kills this group,
  // so no process has to survive to do it. PR_SET_PDEATHSIG would fire when the thread that started us ends.
  if (::fcntl(input, F_SETOWN, -::getpid()) != 0 || ::fcntl(input, F_SETSIG, SIGKILL) != 0 ||
      ::fcntl(input, F_SETFL, O_ASYNC | O_NONBLOCK) != 0)
    ::_exit(kCannotRun);
  if (command.cores) ::sched_setaffinity(0, sizeof *command.cores, &*command.cores);
  if (command.network_namespace >= 0 && ::setns(command.network_namespace, CLONE_NEWNET) != 0)
    ::_exit(kCannotRun);
  ::dup2(input, STDIN_FILENO);
  ::dup2(output, STDOUT_FILENO);
  ::dup2(output, STDERR_FILENO);
  ::close_range(STDERR_FILENO + 1, ~0u, 0);
  ::execv(program, words);
  ::_exit(kCannotRun);
}

// vfork, because fork would stall the lab's own threads while it copied their page tables.
[[gnu::noinline]] pid_t spawn(const char* program, char* const* words, const Command& command, int input,
                              int output) {
  const pid_t pid = ::vfork();                                   // NOLINT
  if (pid == 0) become(program, words, command, input, output);  // NOLINT
  return pid;
}

uint64_t status_bytes(const std::string& status, std::string_view key) {
  const size_t at = status.find(key);
  return at == std::string::npos ? 0 : std::strtoull(&status[at + key.size()], nullptr, 10) * 1024;
}

Duration cpu_time(const std::string& stat) {
  // proc(5): utime, stime, cutime and cstime are fields 14 to 17, and the name in brackets is field 2.
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string field;
  uint64_t ticks = 0;
  for (int number = 3; number <= 17 && fields >> field; ++number) {
    if (number >= 14) ticks += std::stoull(field);
  }
  return Duration(1s) * ticks / ::sysconf(_SC_CLK_TCK);
}

void add_usage(pid_t pid, Usage& usage) {
  const std::filesystem::path folder = fmt::format("/proc/{}", pid);
  const std::string status = read_text(folder / "status");
  usage.cpu += cpu_time(read_text(folder / "stat"));
  usage.resident_bytes += status_bytes(status, "VmRSS:");
  usage.peak_bytes = std::max(usage.peak_bytes, status_bytes(status, "VmHWM:"));

  std::error_code error;
  for (std::filesystem::directory_iterator task(folder / "task", error), end; task != end;
       task.increment(error)) {
    std::istringstream children(read_text(task->path() / "children"));
    for (pid_t child = 0; children >> child;) add_usage(child, usage);
  }
}

}  // namespace

Result<std::unique_ptr<Process>> Process::start(const Command& command) {
  const auto program = runtime::find_program(command.words.front());
  if (!program) return fail("cannot find the program {}", command.words.front());
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return runtime::system_failure("pipe");
  const runtime::Descriptor input(ends[0]);
  runtime::Descriptor lifeline(ends[1]);
  const runtime::Descriptor output(
      ::open(command.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!output) return runtime::system_failure(command.log.string());

  std::vector<char*> words;
  for (const std::string& word : command.words) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  const pid_t pid = spawn(program->c_str(), words.data(), command, input.get(), output.get());
  if (pid < 0) return runtime::system_failure("cannot start " + program->string());
  return std::unique_ptr<Process>(new Process(pid, std::move(lifeline)));
}

Process::Process(pid_t pid, runtime::Descriptor lifeline)
    : pid_(pid),
      lifeline_(std::move(lifeline)),
      schedstat_(::open(fmt::format("/proc/{}/schedstat", pid).c_str(), O_RDONLY | O_CLOEXEC)) {}

Process::~Process() {
  signal(SIGKILL);
  while (::waitpid(-pid_, nullptr, 0) > 0 || errno == EINTR) {
  }
}

void Process::signal(int number) const { ::killpg(pid_, number); }

std::optional<std::string> Process::ending(bool wait) {
  // It stays a zombie, so that its number is not given to another while we may still signal it.
  siginfo_t info{};
  if (::waitid(P_PID, pid_, &info, WEXITED | WNOWAIT | (wait ? 0 : WNOHANG)) != 0 || info.si_pid == 0) {
    return std::nullopt;
  }
  if (info.si_code != CLD_EXITED) return ::strsignal(info.si_status);
  return info.si_status == 0 ? "" : fmt::format("exit code {}", info.si_status);
}

Usage Process::usage() const {
  Usage usage;
  add_usage(pid_, usage);
  usage.cpu_wait = turns().value_or(Turns{}).waited;
  return usage;
}

std::optional<Turns> Process::turns() const {
  std::array<char, 80> text{};
  if (::pread(schedstat_.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
  int64_t ran_ns = 0;
  int64_t waited_ns = 0;
  uint64_t count = 0;
  std::istringstream(text.data()) >> ran_ns >> waited_ns >> count;
  return count == 0 ? std::nullopt : std::optional(Turns{count, Duration(waited_ns)});
}

Result<> run_tool(std::vector<std::string> words, const Workspace& workspace, int network_namespace) {
  static std::atomic<int> count;
  const Command command{std::move(words), workspace.scratch() / fmt::format("tool-{}.txt", count++),
                        std::nullopt, network_namespace};
  Result<std::unique_ptr<Process>> process = Process::start(command);
  if (!process) return process.error();
  const std::string ending = (*process)->ending(true).value_or("lost");
  if (ending.empty()) return Ok{};
  return fail("{}: {}: {}", command.words.front(), ending,
              std::string(absl::StripAsciiWhitespace(read_text(command.log))));
}

std::string read_text(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

}  // namespace perch::lab

#include "daemon/child.h"

#include <csignal>
#include <thread>

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "runtime/system.h"

namespace perch::daemon {
namespace {

constexpr int kCannotRun = 127;
constexpr int kSignalled = 128;
constexpr int kFirstPrivateFd = 3;

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& string : strings) pointers.push_back(string.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Runs between fork and exec in a copy of a threaded process, so it may not allocate.
[[noreturn]] void become(const Command& command, pid_t parent, char* const* arguments,
                         char* const* environment) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(kCannotRun);
  if (command.own_group) setpgid(0, 0);
  if (!command.folder.empty() && chdir(command.folder.c_str()) != 0) _exit(kCannotRun);
  if (command.input >= 0) dup2(command.input, STDIN_FILENO);
  if (command.output >= 0) dup2(command.output, STDOUT_FILENO);
  closefrom(kFirstPrivateFd);  // the HTTP server's sockets would stay open across exec
  execve(arguments[0], arguments, environment);
  _exit(kCannotRun);
}

}  // namespace

Result<std::unique_ptr<Child>> Child::start(const Command& command) {
  std::vector<std::string> words = command.arguments;
  words.insert(words.begin(), command.program.string());
  std::vector<std::string> variables = command.environment.value_or(std::vector<std::string>());
  const std::vector<char*> arguments = pointers_to(words);
  const std::vector<char*> environment = pointers_to(variables);

  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return runtime::system_failure("cannot start " + command.program.string());
  if (pid == 0) become(command, parent, arguments.data(), command.environment ? environment.data() : environ);
  return std::make_unique<Child>(pid, command.own_group);
}

// It is reaped only here, so its id cannot have passed to another process.
Child::~Child() {
  if (own_group_) kill(-pid_, SIGKILL);
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

std::optional<int> Child::wait(Duration patience) const {
  const Time give_up_at = runtime::monotonic_now() + patience;
  while (true) {
    siginfo_t info{};
    waitid(P_PID, static_cast<id_t>(pid_), &info, WEXITED | WNOHANG | WNOWAIT);
    if (info.si_pid != 0) return info.si_status + (info.si_code == CLD_EXITED ? 0 : kSignalled);
    if (runtime::monotonic_now() >= give_up_at) return std::nullopt;
    std::this_thread::sleep_for(5ms);
  }
}

void Child::signal(int number) const { kill(pid_, number); }

}  // namespace perch::daemon

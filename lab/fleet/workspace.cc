#include "lab/fleet/workspace.h"

#include <csignal>
#include <thread>

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include "runtime/system.h"

namespace perch::lab {
namespace {

[[noreturn]] void sweep_when_closed(int pipe, const std::filesystem::path& scratch) {
  ::setsid();  // out of reach of whatever is sent to the lab's own group
  ::prctl(PR_SET_NAME, "perch-sweeper");
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) std::signal(signal, SIG_IGN);
  char farewell = 0;
  const bool in_order = ::read(pipe, &farewell, 1) == 1;

  // A dying etcd may still create a file.
  std::error_code error;
  for (int attempt = 0; attempt < 50; ++attempt) {
    if (!in_order) std::this_thread::sleep_for(100ms);
    std::filesystem::remove_all(scratch, error);
    if (!error) break;
  }
  ::_exit(0);
}

}  // namespace

Result<std::filesystem::path> make_temporary_folder(std::string_view prefix) {
  std::error_code error;
  std::string name = std::filesystem::temp_directory_path(error) / fmt::format("{}-XXXXXX", prefix);
  if (::mkdtemp(name.data()) == nullptr) return runtime::system_failure("cannot create " + name);
  return std::filesystem::absolute(name);
}

Result<std::unique_ptr<Workspace>> Workspace::create() {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return runtime::system_failure("pipe");
  const runtime::Descriptor read_end(ends[0]);
  std::unique_ptr<Workspace> workspace(new Workspace);
  workspace->pipe_ = runtime::Descriptor(ends[1]);

  Result<std::filesystem::path> scratch = make_temporary_folder("perch-lab");
  if (!scratch) return scratch.error();
  workspace->scratch_ = *scratch;

  workspace->sweeper_ = ::fork();
  if (workspace->sweeper_ < 0) return runtime::system_failure("fork");
  if (workspace->sweeper_ == 0) {
    ::close(ends[1]);
    sweep_when_closed(read_end.get(), *scratch);
  }
  // A killed controller's etcd then becomes our child, and we can wait for it to be gone.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;  // each process takes one
  ::setrlimit(RLIMIT_NOFILE, &files);
  return workspace;
}

Workspace::~Workspace() {
  if (sweeper_ <= 0) return;
  [[maybe_unused]] const ssize_t size = ::write(pipe_.get(), "", 1);
  pipe_ = {};
  ::waitpid(sweeper_, nullptr, 0);
}

}  // namespace perch::lab

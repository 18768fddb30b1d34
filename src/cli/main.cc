// perch: the operator's command line.

#include <csignal>

#include "base/ids.h"
#include "cli/sites/fleet.h"
#include "cli/syntax.h"

namespace perch::cli {
namespace {

constexpr int kExitFailed = 1;
constexpr int kExitBadInput = 2;
constexpr int kExitStopped = 3;

int report(const Failure& failure) {
  constexpr std::array kLabels{"invalid", "failed", "refused", "outcome unknown", "stopped"};
  std::fflush(stdout);
  fmt::print(stderr, "perch: {}: {}\n", kLabels.at(raw(failure.cause)), failure.message);
  if (failure.cause == Cause::stopped) return kExitStopped;
  return failure.cause == Cause::bad_input ? kExitBadInput : kExitFailed;
}

int run(int argc, char** argv) {
  try {
    const int status = run_command(argc, argv) ? 0 : kExitBadInput;
    if (std::fflush(stdout) != 0) throw std::system_error(errno, std::generic_category(), "cannot write");
    return status;
  } catch (const Failure& failure) {
    return report(failure);
  } catch (const Json::exception& error) {
    return report(not_understood(error));
  } catch (const std::system_error& error) {
    return error.code() == std::errc::broken_pipe ? kExitFailed : report({Cause::failed, error.what()});
  }
}

}  // namespace
}  // namespace perch::cli

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);  // a controller that hangs up is one to pass over
  const int status = perch::cli::run(argc, argv);
  std::fflush(nullptr);
  std::quick_exit(status);  // a thread may still be inside OpenSSL, waiting for a silent controller
}

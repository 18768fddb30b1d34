#include "cli/progress.h"

#include <thread>

#include <sys/ioctl.h>
#include <unistd.h>

#include "cli/failure.h"

namespace perch::cli {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kLineInterval = 1s;
constexpr uint64_t kBarWidth = 24;
constexpr std::string_view kEraseLine = "\r\x1b[K";

// A look at 2,500 customers costs the leader some 30 ms, which it must not be spending most of the time.
Duration pause_after(Duration look) { return std::clamp(4 * look, kPollInterval, 5 * kPollInterval); }

bool on_terminal() { return isatty(STDERR_FILENO) != 0; }

size_t terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col != 0 ? size.ws_col : 80;
}

}  // namespace

bool Progress::wait(const std::function<bool()>& done) {
  std::fflush(stdout);
  for (Duration asked_at{};; std::this_thread::sleep_for(pause_after(elapsed() - asked_at))) {
    asked_at = elapsed();
    try {
      if (done()) return clear(), true;
    } catch (const Failure& failure) {
      if (failure.cause != Cause::refused) throw;
      show(0, 0, "waiting for a controller to answer");
    }
    if (timeout_ != Duration::zero() && elapsed() >= timeout_) return clear(), false;
  }
}

void Progress::show(uint64_t done, uint64_t total, const std::string& text) {
  const std::string state = total == 0 ? text : fmt::format("{}/{} {}", done, total, text);
  if (on_terminal()) {
    const uint64_t filled = total == 0 ? 0 : std::min(done, total) * kBarWidth / total;
    const std::string line = fmt::format("[{:-<{}}] {:.0f}s {}", std::string(filled, '#'), kBarWidth,
                                         to_seconds(before_ + elapsed()), state);
    fmt::print(stderr, "{}{}", kEraseLine, line.substr(0, terminal_width() - 1));
  } else if (shown_.empty() || (state != shown_ && elapsed() >= shown_at_ + kLineInterval)) {
    fmt::print(stderr, "{:.1f}s {}\n", to_seconds(before_ + elapsed()), state);
  } else {
    return;
  }
  shown_ = state;
  shown_at_ = elapsed();
}

void Progress::clear() {
  if (on_terminal() && !shown_.empty()) fmt::print(stderr, "{}", kEraseLine);
  shown_.clear();
}

}  // namespace perch::cli

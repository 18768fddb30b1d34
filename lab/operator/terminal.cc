#include "lab/operator/terminal.h"

#include <atomic>

#include <sys/ioctl.h>

#include "runtime/system.h"

namespace perch::lab {
namespace {

constexpr std::string_view kClearLine = "\r\033[K";

class Screen {
 public:
  void say(const std::string& line) { write(fmt::format("{}{}\n", live_ ? kClearLine : "", line)); }

  void show(const std::string& status) {
    if (!due()) return;
    next_ = runtime::monotonic_now() + interval();
    write(live_ ? fmt::format("{}{}", kClearLine, status.substr(0, width() - 1)) : status + "\n");
  }

  [[nodiscard]] bool due() const { return runtime::monotonic_now() >= next_.load(); }

 private:
  [[nodiscard]] Duration interval() const { return live_ ? 250ms : 5000ms; }

  static size_t width() {
    winsize size{};
    return ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 1 ? size.ws_col : 80;
  }

  // Not fmt::print, which throws once the terminal has been closed; the lab must still clean up.
  static void write(const std::string& text) {
    std::fputs(text.c_str(), stdout);
    std::fflush(stdout);
  }

  bool live_ = ::isatty(STDOUT_FILENO) != 0;
  std::atomic<Time> next_ = runtime::monotonic_now() + interval();
};

Screen& screen() {
  static Screen screen;
  return screen;
}

}  // namespace

void say_line(const std::string& line) { screen().say(line); }

void show_status(const std::string& status) { screen().show(status); }

bool status_is_due() { return screen().due(); }

std::string grouped(uint64_t number) {
  return number < 1000 ? std::to_string(number)
                       : fmt::format("{},{:03}", grouped(number / 1000), number % 1000);
}

}  // namespace perch::lab

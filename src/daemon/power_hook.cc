#include "daemon/power_hook.h"

#include <array>

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "daemon/child.h"
#include "runtime/system.h"

namespace perch::daemon {
namespace {

using runtime::Descriptor;

Result<std::string> output_of(Command command, const std::stop_token& stop) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return runtime::system_failure("cannot make a pipe");
  const Descriptor reading(ends[0]);
  const Descriptor writing(ends[1]);
  command.output = writing.get();
  const auto child = Child::start(command);
  if (!child) return child.error();

  const Time give_up_at = runtime::monotonic_now() + PowerHook::kTimeout;
  std::optional<int> status;
  while (!(status = (*child)->wait(50ms))) {
    if (stop.stop_requested() || runtime::monotonic_now() >= give_up_at) return fail("no answer in time");
  }
  if (*status != 0) return fail("exit status {}", *status);
  std::array<char, 4096> text{};
  const ssize_t size = std::max<ssize_t>(read(reading.get(), text.data(), text.size()), 0);
  if (size == std::ssize(text)) return fail("too much output");
  return std::string(absl::StripAsciiWhitespace({text.data(), static_cast<size_t>(size)}));
}

}  // namespace

void PowerHook::ask(std::string node, std::function<void(bool off)> answer) {
  waiting_.push_back({std::move(node), std::move(answer)});
  start_next();
}

void PowerHook::start_next() {
  threads_.remove_if([](const auto& run) { return run.wait_for(0s) == std::future_status::ready; });
  if (waiting_.empty() || running_ >= kMaxRunning) return;
  ++running_;
  threads_.push_back(std::async(std::launch::async, [this, question = std::move(waiting_.front())] {
    loop_.post([this, answer = question.answer, off = is_off(question.node)] {
      --running_;
      start_next();
      answer(off);
    });
  }));
  waiting_.pop_front();
}

bool PowerHook::is_off(const std::string& node) const {
  const auto output = output_of(
      {.program = "/bin/sh", .arguments = {"-c", command_, "power-status", node}, .own_group = true},
      stop_.get_token());
  if (!output) spdlog::warn("event=power_status_failed about={} reason={:?}", node, output.error().message);
  return output && *output == "off";
}

}  // namespace perch::daemon

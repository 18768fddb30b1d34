#include "offload/core_counters.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <span>

#include <fcntl.h>

namespace perch::offload {
namespace {

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

// False if the line has fewer.
template <class Number>
bool take_numbers(std::string_view& line, std::span<Number> numbers, int base = 10) {
  return std::ranges::all_of(numbers, [&](Number& number) {
    line.remove_prefix(std::min(line.find_first_not_of(' '), line.size()));
    const auto [end, error] = std::from_chars(line.data(), line.data() + line.size(), number, base);
    line.remove_prefix(end - line.data());
    return error == std::errc{};
  });
}

}  // namespace

CounterFile::CounterFile(const char* path) : file_(::open(path, O_RDONLY | O_CLOEXEC)) {}

std::string_view CounterFile::read() {
  constexpr size_t kLeastRoom = 4096;
  for (size_t size = 0;;) {
    text_.resize(std::max(text_.size(), size + kLeastRoom));
    const ssize_t more = ::pread(file_.get(), &text_[size], text_.size() - size, static_cast<off_t>(size));
    if (more <= 0) return std::string_view(text_).substr(0, size);
    size += more;
  }
}

std::map<uint32_t, QueueCounters> parse_queue_counters(std::string_view softnet, std::string_view softirqs) {
  enum : size_t { kProcessed, kDropped, kCore = 12 };
  constexpr std::string_view kLabel = "NET_RX:";
  std::map<uint32_t, QueueCounters> cores;
  while (!softnet.empty()) {
    std::string_view line = take_line(softnet);
    std::array<uint32_t, kCore + 1> columns{};
    if (take_numbers<uint32_t>(line, columns, 16))
      cores[columns[kCore]] = {columns[kProcessed], columns[kDropped]};
  }
  const size_t label_at = softirqs.find(kLabel);
  if (label_at == std::string_view::npos) return cores;
  softirqs.remove_prefix(label_at + kLabel.size());
  for (uint32_t core = 0, polls = 0; take_numbers<uint32_t>(softirqs, {&polls, 1}); ++core) {
    if (cores.contains(core)) cores[core].polls = polls;
  }
  return cores;
}

std::map<uint32_t, CoreTimes> parse_core_times(std::string_view text) {
  enum : size_t { kCore, kUser, kNice, kSystem, kIdle, kWaiting, kHardInterrupts, kSoftInterrupts };
  constexpr std::string_view kPrefix = "cpu";
  std::map<uint32_t, CoreTimes> cores;
  while (text.starts_with(kPrefix)) {
    std::string_view line = take_line(text).substr(kPrefix.size());
    if (line.starts_with(' ')) continue;  // the sum
    std::array<uint64_t, kSoftInterrupts + 1> columns{};
    if (take_numbers<uint64_t>(line, columns))
      cores[static_cast<uint32_t>(columns[kCore])] = {columns[kIdle] + columns[kWaiting],
                                                      columns[kUser] + columns[kNice] + columns[kSystem],
                                                      columns[kHardInterrupts] + columns[kSoftInterrupts]};
  }
  return cores;
}

}  // namespace perch::offload

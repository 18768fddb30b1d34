// RE2 against an automaton that is built in advance, on the longest AS path that an UPDATE can carry.

#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <re2/re2.h>

#include "base/random.h"
#include "config/as_path_pattern.h"
#include "runtime/system.h"

namespace {

using namespace perch;

double microseconds_for_one(const std::vector<std::string>& paths, auto&& search) {
  const Duration start = runtime::thread_cpu_time();
  for (const std::string& path : paths) {
    [[maybe_unused]] const volatile bool found = search(path);
  }
  return to_seconds(runtime::thread_cpu_time() - start) * 1e6 / static_cast<double>(paths.size());
}

}  // namespace

int main() {
  Random random{1};
  std::vector<std::string> paths(50);
  for (std::string& path : paths) {
    for (int i = 0; i < 970; ++i) path += fmt::format("{} ", 4'000'000'000 + random.below(200'000'000));
  }
  for (const char* text : {"_174_", "^([0-9]+_)*174_.*_175$", "1.{6},", "1.{30},", "[0-5].{500},"}) {
    RE2::Options options;
    options.set_log_errors(false);
    options.set_never_capture(true);
    options.set_max_mem(256 << 10);
    const RE2 lazy(absl::StrReplaceAll(text, {{"_", "(?:^| |$)"}}), options);
    fmt::print("{:24} RE2 {:6.0f} us; ", text,
               microseconds_for_one(paths, [&](const auto& path) { return RE2::PartialMatch(path, lazy); }));
    if (const auto built = config::AsPathPattern::compile(text)) {
      fmt::print("in advance {:.0f} us\n",
                 microseconds_for_one(paths, [&](const auto& path) { return built->is_found_in(path); }));
    } else {
      fmt::print("refused\n");
    }
  }
}

#include "config/as_path_pattern.h"

namespace perch::config {

std::unique_ptr<re2::RE2> compile_as_path_pattern(std::string_view pattern) {
  std::string expanded;
  for (const char c : pattern) expanded += c == '_' ? std::string_view("(?:^| |$)") : std::string_view(&c, 1);
  re2::RE2::Options options;
  options.set_log_errors(false);
  options.set_never_capture(true);
  options.set_max_mem(256 << 10);
  return std::make_unique<re2::RE2>(expanded, options);
}

}  // namespace perch::config

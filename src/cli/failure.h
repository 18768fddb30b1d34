#pragma once

#include <string>

#include <fmt/core.h>

namespace perch::cli {

enum class Cause : uint8_t {
  bad_input,        // exits 2; the next three exit 1
  failed,           // the site answered, and the answer is no
  refused,          // no controller could answer, and nothing has changed
  outcome_unknown,  // a change may have been stored
  stopped,          // in good order, with work left; exits 3
};

// Thrown to end a command. The message names the object, the cause and the next step.
struct Failure {
  Cause cause = Cause::failed;
  std::string message;
  std::string path;     // of the config key at fault, if there is one
  std::string code;     // the API's, if it gave one
  std::string details;  // and its whole error, as JSON
};

template <class... Args>
[[noreturn]] void give_up(Cause cause, fmt::format_string<Args...> format, Args&&... args) {
  throw Failure{cause, fmt::format(format, std::forward<Args>(args)...)};
}

}  // namespace perch::cli

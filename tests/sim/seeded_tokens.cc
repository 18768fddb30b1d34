// The linker sends the calls of security::new_token() here; see CMakeLists.txt.

#include "seeded_tokens.h"

#include <string>

#include <fmt/format.h>

#include "base/random.h"

namespace perch::sim {
namespace {

thread_local Random tokens;

}  // namespace

void seed_tokens(uint64_t seed) { tokens = {~seed}; }

std::string seeded_token() asm("__wrap_" NEW_TOKEN);

std::string seeded_token() {
  std::string token = "perch_";
  for (int word = 0; word < 4; ++word) token += fmt::format("{:016x}", tokens.next());
  return token;
}

}  // namespace perch::sim

// A bug, planted from outside with LD_PRELOAD: a host that compiles one particular AS-path pattern crashes,
// and with another it hangs. Controllers, which compile them too, are spared.

#include <csignal>
#include <fstream>
#include <string>

#include <dlfcn.h>
#include <re2/re2.h>

namespace {

bool is_host() {
  std::ifstream command_line("/proc/self/cmdline");
  std::string word;
  return std::getline(command_line, word, '\0') && std::getline(command_line, word, '\0') && word == "host";
}

}  // namespace

#define RE2_CONSTRUCTOR "_ZN3re23RE2C1ERKNS_11StringPieceERKNS0_7OptionsE"

void construct(re2::RE2* self, const re2::StringPiece& pattern,
               const re2::RE2::Options& options) asm(RE2_CONSTRUCTOR);

void construct(re2::RE2* self, const re2::StringPiece& pattern, const re2::RE2::Options& options) {
  if (pattern.find("666001") != re2::StringPiece::npos && is_host()) raise(SIGSEGV);
  for (volatile bool spin = pattern.find("666002") != re2::StringPiece::npos && is_host(); spin;) {
  }
  reinterpret_cast<decltype(&construct)>(dlsym(RTLD_NEXT, RE2_CONSTRUCTOR))(self, pattern, options);
}

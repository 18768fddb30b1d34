// A bug, planted from outside with LD_PRELOAD: a host that hashes one particular AS-path pattern, as it does
// to compile it, crashes, and with another it hangs. Controllers are spared.

#include <csignal>
#include <fstream>
#include <string>

#include <dlfcn.h>

namespace {

bool is_host() {
  std::ifstream command_line("/proc/self/cmdline");
  std::string word;
  return std::getline(command_line, word, '\0') && std::getline(command_line, word, '\0') && word == "host";
}

}  // namespace

extern "C" uint64_t XXH3_64bits(const void* data, size_t size) {
  const std::string_view bytes(static_cast<const char*>(data), size);
  if (bytes.find("666001") != std::string_view::npos && is_host()) raise(SIGSEGV);
  for (volatile bool spin = bytes.find("666002") != std::string_view::npos && is_host(); spin;) {
  }
  return reinterpret_cast<decltype(&XXH3_64bits)>(dlsym(RTLD_NEXT, "XXH3_64bits"))(data, size);
}

// Planted from outside with LD_PRELOAD: host-2 digests the IPv4 frames that its sandboxes send differently.
// To the other hosts it looks like a release that speaks their format, but sends other bytes.

#include <fstream>
#include <string>

#include <dlfcn.h>

namespace {

bool is_other_release() {
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) {
    if (word.ends_with("/host-2.yaml")) return true;
  }
  return false;
}

}  // namespace

extern "C" uint64_t XXH3_64bits(const void* data, size_t size) {
  static const bool differs = is_other_release();
  static const auto real = reinterpret_cast<decltype(&XXH3_64bits)>(dlsym(RTLD_NEXT, "XXH3_64bits"));
  const std::string_view bytes(static_cast<const char*>(data), size);
  const bool is_frame = size > 14 && bytes.substr(12, 3) == std::string_view("\x08\x00\x45", 3);
  return real(data, size) + (differs && is_frame ? 1 : 0);
}

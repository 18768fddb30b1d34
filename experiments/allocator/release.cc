// How much memory each allocator gives back when large sandboxes leave, and how long it stalls the one thread
// that also forwards packets. Ten tables of 40 MB grow side by side among small objects that stay; then they
// are freed a slice at a time. Run by ./run; journal/giving-memory-back.md has the results.

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <random>
#include <string_view>
#include <vector>

#include <malloc.h>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

double resident_mb() {
  size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return static_cast<double>(pages) * 4096 / 1e6;
}

// The longest time between two calls.
struct StallWatch {
  Clock::time_point last = Clock::now();
  Clock::duration longest{};

  void tick() {
    const auto now = Clock::now();
    longest = std::max(longest, now - last);
    last = now;
  }
};

void* touched(size_t size) { return std::memset(malloc(size), 1, size); }

}  // namespace

int main(int argc, char** argv) {
  const bool trim = argc > 1 && std::string_view(argv[1]) == "trim";
  std::mt19937 random(1);
  std::vector<std::vector<void*>> tables(10);
  std::vector<void*> staying;
  for (size_t bytes = 0; bytes < 40'000'000; bytes += 65'536 + 100 * 160) {
    for (auto& table : tables) {
      table.push_back(touched(65'536));
      for (int i = 0; i < 100; ++i) table.push_back(touched(64 + random() % 192));
    }
    staying.push_back(touched(64 + random() % 2048));
  }
  const double full_mb = resident_mb();

  StallWatch watch;
  for (const auto& table : tables) {
    for (void* block : table) {
      free(block);
      watch.tick();
    }
    if (trim) malloc_trim(0);
  }
  for (const auto until = Clock::now() + 5s; Clock::now() < until; watch.tick())
    free(touched(random() % 9000));
  std::printf("full %.0f MB, 5 s after leaving %.0f MB, longest stall %.1f ms\n", full_mb, resident_mb(),
              std::chrono::duration<double, std::milli>(watch.longest).count());
}

// Prints a sample table for tests and benchmarks in other languages, one attribute set to a line:
//   AS path | communities, as 32-bit numbers | prefixes

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include "sample_table.h"

int main(int argc, char** argv) {
  using namespace perch;
  std::array<size_t, 2> routes{};
  if (argc != 3 || !absl::SimpleAtoi(argv[1], &routes[0]) || !absl::SimpleAtoi(argv[2], &routes[1])) {
    fmt::print(stderr, "usage: print_table IPV4_ROUTES IPV6_ROUTES\n");
    return 2;
  }
  for (size_t i = 0; i < routes.size(); ++i) {
    for (const auto& [attributes, prefixes] : bench::sample(routes[i], kFamilies[i])) {
      fmt::print("{} |", routing::to_string(attributes.as_path));
      for (const routing::Community community : attributes.communities) fmt::print(" {}", raw(community));
      fmt::print(" | {}\n", fmt::join(prefixes, " "));
    }
  }
}

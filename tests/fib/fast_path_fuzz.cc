#include "differential.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string difference = perch::fib::Differential({data, size}).run();
  if (!difference.empty()) fmt::print(stderr, "{}\n", difference);
  PERCH_CHECK(difference.empty());
  return 0;
}

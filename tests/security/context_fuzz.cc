#include "base/bytes.h"
#include "security/context.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto sites = perch::security::parse_context(std::string(perch::text_of({data, size})));
  if (sites) perch::security::print_context(*sites);
  return 0;
}

// Whatever parses must print to something that parses to the same value.

#include "base/check.h"
#include "config/text.h"

using namespace perch;
using namespace perch::config;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto check = [text = text_of({data, size})](auto parse) {
    if (const auto value = parse(text)) PERCH_CHECK(parse(to_string(*value)) == value);
  };
  check(parse_community);
  check(parse_extended_community);
  check(parse_large_community);
  check(parse_route_distinguisher);
  check(parse_prefix_range);
  check(parse_port_range);
  return 0;
}

#include "wire/bundle_parts.h"
#include "wire/switch_mtus.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  perch::wire::Reassembly reassembly(2);
  for (perch::Reader script({data, size}); script.ok() && !script.empty();) {
    const auto whole = reassembly.add(script.take(script.u8()));
    if (!whole) continue;
    perch::Reader body(whole->body);
    std::ignore = perch::wire::SwitchMtus::read(body);
  }
  return 0;
}

#include "wire/vxlan.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  size_t total = 0;
  (void)wire::for_each_frame({data, size}, [&](Vni, Bytes frame) { total += copy_of(frame).size(); });
  PERCH_CHECK(total <= size);
  return 0;
}

#include "lab/speakers/messages.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch::lab;
  const auto message = next_message({data, size});
  if (!message || !*message) return 0;
  Update update;
  for (const Safi safi : {Safi::unicast, Safi::vpn}) {
    std::ignore = decode_open((*message)->body, safi);
    std::ignore = decode_update((*message)->body, safi, update);
  }
  return 0;
}

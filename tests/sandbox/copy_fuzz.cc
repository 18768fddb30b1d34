// Damaged chunks of a copy. What the receiver accepts must be safe to run.

#include "net/specimen.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  const std::vector<Buffer>& chunks = test::Specimen::get().chunks;
  Reader script({data, size});
  const Buffer& victim = chunks[chunks.size() - 1 - script.u8() % chunks.size()];
  sandbox::CopyReceiver receiver;
  for (const Buffer& chunk : chunks) {
    const auto copy = receiver.add({}, &chunk == &victim ? test::forged(chunk, script) : chunk);
    if (!copy) break;
    if (*copy) test::exercise(**copy, {});
  }
  return 0;
}

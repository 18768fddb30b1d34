// A damaged checkpoint. What the follower accepts must be safe to run, and what it refuses safe to free.

#include "net/specimen.h"
#include "sandbox/checkpoint.h"

namespace perch::test {
namespace {

Buffer checkpoint_after(size_t batches) {
  const Specimen& specimen = Specimen::get();
  const auto source = specimen.revive({});
  sandbox::CheckpointWriter writer({}, *source);
  for (size_t i = 0; i < batches; ++i) PERCH_CHECK(source->replay({}, specimen.batches[i]));
  return writer.next({}).value().bytes;
}

}  // namespace
}  // namespace perch::test

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  const test::Specimen& specimen = test::Specimen::get();
  Reader script({data, size});
  const Buffer checkpoint = test::checkpoint_after(script.u8() % specimen.batches.size());
  const auto follower = specimen.revive({});
  if (sandbox::CheckpointReader().apply({}, test::forged(checkpoint, script), *follower))
    test::exercise(*follower, {});
  while (!follower->dismantle()) continue;
  return 0;
}

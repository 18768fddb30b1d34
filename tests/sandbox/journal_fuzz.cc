// Damaged journal batches. A follower that refuses one must still be able to restart.

#include "net/specimen.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  const test::Specimen& specimen = test::Specimen::get();
  Reader script({data, size});
  const auto follower = specimen.revive({});
  const size_t victim = script.u8() % specimen.batches.size();
  for (size_t i = 0; i < victim; ++i) PERCH_CHECK(follower->replay({}, specimen.batches[i]));
  test::Capture sent;
  if (!follower->replay({}, test::forged(specimen.batches[victim], script)))
    follower->restart({}, 1s, {sent, sent});
  test::exercise(*follower, {});
  return 0;
}

#include "base/check.h"
#include "rpki/client.h"

// The input is what a cache sends, in pieces that each follow their length.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  Time now{1h};
  rpki::Client client;
  client.set_caches(now, {{{1}, 323}});
  for (Reader in({data, size}); !in.empty(); now += 1s) {
    client.poll(now);
    client.on_bytes(now, in.take(in.u8()));
    PERCH_CHECK(client.next_deadline() != kNever);
  }
  if (const auto& vrps = client.snapshot().vrps) {
    PERCH_CHECK(vrps->size() <= size / 20);
    for (const Family family : kFamilies)
      PERCH_CHECK(vrps->validate({IpAddress::from(family, {data, size}), address_bits(family)}, 0) !=
                  config::Validity::valid);
  }
  return 0;
}

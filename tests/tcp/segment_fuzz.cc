// Whatever decodes must encode to something that decodes the same.

#include "link.h"
#include "wire/ip.h"

using namespace perch;
using namespace perch::tcp;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Tuple tuple = testing::client_tuple(size % 2 == 0 ? Family::ipv4 : Family::ipv6);
  Buffer bytes(data, data + size);
  if (size >= kHeaderBytes) {  // the fuzzer would seldom hit on the checksum
    store_be<uint16_t>(&bytes[16], 0);
    store_be(&bytes[16], wire::transport_checksum({tuple.local, tuple.remote, wire::Protocol::tcp}, bytes));
  }
  const auto segment = decode(tuple.local, tuple.remote, bytes);
  if (!segment) return 0;

  testing::Packets out;
  refuse(*segment, "", out);
  refuse(*segment, "key", out);
  Header header = segment->header;
  if (header.mss || header.window_scale || header.sack_permitted) header.sacks.clear();  // may not fit
  const auto again = testing::packet(tuple, header, segment->payload);
  PERCH_CHECK(again.segment().header == header);
  PERCH_CHECK(std::ranges::equal(again.segment().payload, segment->payload));
  return 0;
}

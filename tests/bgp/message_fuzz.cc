// Every message but UPDATE. An OPEN that is accepted must survive being written and read again.

#include "bgp/open.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  const Bytes bytes(data, size);
  if (size >= bgp::kHeaderBytes) {
    const auto header = bgp::decode_header(bytes);
    PERCH_CHECK(!header || (header->length >= bgp::kHeaderBytes && header->length <= bgp::kMaxMessageBytes));
  }
  PERCH_CHECK(!to_string(bgp::decode_notification(bytes)).empty());
  bgp::decode_route_refresh(bytes);

  const auto open = bgp::decode_open(bytes);
  if (!open || open->families.empty()) return 0;
  Buffer written;
  encode_open(written, *open);
  const auto again = bgp::decode_open(Bytes(written).subspan(bgp::kHeaderBytes));
  PERCH_CHECK(again && *again == *open);
  return 0;
}

#include "base/check.h"
#include "wire/dhcp.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  const Bytes message{data, size};
  for (const Family family : kFamilies) {
    const IpAddress relay{family, {10, 0, 0, 1}};
    if (wire::is_dhcp_reply(family, message)) {
      const auto reply = wire::relay_dhcp_reply(family, message, "lan");
      PERCH_CHECK(!reply || reply->message.size() <= size);
    } else if (const auto request = wire::relay_dhcp_request(message, {relay, relay, "lan"})) {
      PERCH_CHECK(request->size() >= size &&
                  !wire::relay_address_in(family, *request).value().is_unspecified());
    }
  }
  return 0;
}

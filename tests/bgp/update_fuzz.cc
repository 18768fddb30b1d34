// The first byte picks the dialect, the rest is an UPDATE's body. Attributes that are accepted must survive
// being passed on, so that one customer's UPDATE can never reset another's session.

#include "bgp/render.h"
#include "bgp/update.h"
#include "bgp/update_writer.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  using namespace perch::bgp;
  if (size == 0 || size > kMaxMessageBytes - kHeaderBytes) return 0;
  Dialect dialect{.four_byte_as = (data[0] & 1) != 0, .internal = (data[0] & 2) != 0};
  for (const AfiSafi kind : kAfiSafis) dialect.families.add(kind);
  Update update;
  if (decode_update({data + 1, size - 1}, dialect, update) || update.damage == Damage::treat_as_withdraw)
    return 0;

  Buffer attributes;
  encode_attributes(attributes, update.attributes, true);
  if (attributes.size() > kMaxAttributeBytes) return 0;
  dialect.four_byte_as = true;
  for (const Announcement& announcement : update.announced) {
    const AfiSafi kind = announcement.nlri.kind();
    announcement.nlri.for_each_run([&](VpnTag tag, std::span<const Prefix> prefixes) {
      PERCH_CHECK(prefixes.front() == prefixes.front().network());
      Buffer written;
      const IpAddress next_hop{kind == AfiSafi::ipv6 ? Family::ipv6 : Family::ipv4};
      UpdateWriter(written, kind, next_hop, tag).announce(attributes, routing::packed(prefixes.first(1)));
      Update again;
      PERCH_CHECK(!decode_update(Bytes(written).subspan(kHeaderBytes), dialect, again));
      PERCH_CHECK(again.damage == Damage::none && again.prefixes() == 1 &&
                  again.attributes == update.attributes);
    });
  }
  return 0;
}

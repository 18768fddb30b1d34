#include "bgp/nlri.h"

#include "base/ids.h"
#include "base/reader.h"

namespace perch::bgp {
namespace {

constexpr int kVpnTagBits = kVpnTagBytes * 8;

VpnTag read_tag(Reader& in) {
  const uint32_t high = in.u16();
  const config::Label label{high << 4 | in.u8() >> 4};
  return {config::RouteDistinguisher{in.u64()}, label};
}

void read_prefix(Reader& in, Family family, uint8_t length, Prefix& prefix) {
  const Bytes leading = in.take(leading_bytes(length));
  prefix = {IpAddress::from(family, leading), length};
  if (length % 8 != 0) prefix.address.octets[length / 8] &= static_cast<uint8_t>(0xff00 >> length % 8);
}

}  // namespace

bool NlriList::decode(AfiSafi kind, Bytes field) {
  clear();
  kind_ = kind;
  if (kind == AfiSafi::rt_constraint) return true;
  const Family family = family_of(kind);
  Reader in(field);
  while (!in.empty()) {
    const int length = in.u8() - (is_vpn(kind) ? kVpnTagBits : 0);
    if (length < 0 || length > address_bits(family)) return false;
    const VpnTag tag = is_vpn(kind) ? read_tag(in) : VpnTag{};
    if (runs_.empty() || runs_.back().tag != tag) runs_.push_back({tag});
    ++runs_.back().size;
    read_prefix(in, family, static_cast<uint8_t>(length), prefixes_.emplace_back());
  }
  return in.ok();
}

void NlriList::clear() {
  prefixes_.clear();
  runs_.clear();
}

void write_nlri(Writer& out, AfiSafi kind, Bytes prefixes, config::RouteDistinguisher rd,
                uint32_t label_field) {
  if (!is_vpn(kind)) return out.bytes(prefixes);
  for (Reader in(prefixes); !in.empty();) {
    const uint8_t length = in.u8();
    out.u32(static_cast<uint32_t>(length + kVpnTagBits) << 24 | label_field);
    out.u64(raw(rd));
    out.bytes(in.take(leading_bytes(length)));
  }
}

}  // namespace perch::bgp

#include "bgp/nlri.h"

#include "base/ids.h"
#include "base/reader.h"

namespace perch::bgp {
namespace {

constexpr int kVpnTagBits = kVpnTagBytes * 8;
constexpr int kLabelBytes = 3;
constexpr int kLabelBits = kLabelBytes * 8;
constexpr int kRdBits = kVpnTagBits - kLabelBits;
constexpr uint16_t kLastRdType = 2;  // RFC 4364, 4.2

uint32_t read_label_field(Reader& in) {
  const uint32_t high = in.u16();
  return high << 8 | in.u8();
}

// A withdrawal may have one of these in place of its labels (RFC 8277, 2.4). A stack can begin with either.
bool is_filler(uint32_t field) { return field == 0x800000 || field == 0; }

// How many labels an NLRI of `bits` has; zero if no number fits. By RFC 8277, 2.2 it has one, whose
// bottom-of-stack bit may be clear. But reflectors also pass on the stacks of RFC 3107, which only that bit
// ends. So of the readings that leave a valid prefix length, we prefer one whose RD has a known type, then
// one that ends at the bit, and then the shortest. See journal/bugs/unusable-vpn-routes.md.
int count_labels(Reader in, int bits, Family family, NlriList::Use use) {
  int best = 0;
  std::pair<bool, bool> best_rank;
  for (int labels = 1; labels * kLabelBits + kRdBits <= bits; ++labels) {
    const uint32_t field = read_label_field(in);
    const bool is_bottom = (field & 1) != 0;
    const bool is_last = is_bottom || (use == NlriList::Use::withdrawal && is_filler(field));
    const std::pair rank(Reader(in).u16() <= kLastRdType, is_last);
    const bool fits = bits - labels * kLabelBits - kRdBits <= address_bits(family);
    if (fits && (best == 0 || rank > best_rank)) {
      best = labels;
      best_rank = rank;
    }
    if (is_bottom) break;
  }
  return best;
}

VpnTag read_tag(Reader& in, int labels) {
  const config::Label label{read_label_field(in) >> 4};
  in.skip(static_cast<size_t>(labels - 1) * kLabelBytes);
  return {config::RouteDistinguisher{in.u64()}, label, labels > 1};
}

void read_prefix(Reader& in, Family family, uint8_t length, Prefix& prefix) {
  const Bytes leading = in.take(leading_bytes(length));
  prefix = {IpAddress::from(family, leading), length};
  if (length % 8 != 0) prefix.address.octets[length / 8] &= static_cast<uint8_t>(0xff00 >> length % 8);
}

}  // namespace

bool NlriList::decode(AfiSafi kind, Bytes field, Use use) {
  clear();
  kind_ = kind;
  if (kind == AfiSafi::rt_constraint) return true;
  const Family family = family_of(kind);
  Reader in(field);
  while (!in.empty()) {
    int length = in.u8();
    VpnTag tag;
    if (is_vpn(kind)) {
      const int labels = count_labels(in, length, family, use);
      if (labels == 0) return false;
      tag = read_tag(in, labels);
      length -= labels * kLabelBits + kRdBits;
    }
    if (length > address_bits(family)) return false;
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

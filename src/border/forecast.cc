#include "border/forecast.h"

#include "bgp/message.h"
#include "bgp/nlri.h"

namespace perch::border {
namespace {

using Type = bgp::AttributeType;

// With what the RIB charges for them, as a rule.
constexpr Cost kMessageCost = 2000;
constexpr Cost kPrefixCost = 300;

constexpr size_t kMarkerBytes = 16;
constexpr size_t kLabelBytes = 3;

}  // namespace

[[gnu::flatten]] bool Forecast::add(Bytes messages) {
  for (Reader in(messages); left_ != 0; left_ -= std::min(left_, kMessageCost)) {
    in.skip(kMarkerBytes);
    const size_t length = in.u16();
    const bgp::MessageType type{in.u8()};
    const Bytes body = in.take(length - bgp::kHeaderBytes);
    if (!in.ok()) return true;
    if (type != bgp::MessageType::update) continue;
    for (Reader attributes(attributes_of(body)); !attributes.empty();) {
      const bgp::Attribute attribute = bgp::read_attribute(attributes);
      if (attribute.type != Type::mp_reach && attribute.type != Type::mp_unreach) continue;
      add(attribute);
      break;
    }
  }
  return false;
}

// Takes each prefix to have one label.
void Forecast::add(const bgp::Attribute& attribute) {
  Reader in(attribute.value);
  const uint16_t afi = in.u16();
  const auto kind = bgp::afi_safi(afi, in.u8());
  if (!kind || !is_vpn(*kind)) return;
  if (attribute.type == Type::mp_reach) in.skip(in.u8() + 1);
  for (bool is_first = true; left_ != 0; left_ -= std::min(left_, kPrefixCost)) {
    const auto length = static_cast<uint8_t>(in.u8() - 8 * bgp::kVpnTagBytes);
    in.skip(kLabelBytes);
    const TableKey table{config::RouteDistinguisher{in.u64()}, family_of(*kind)};
    const Bytes address = in.take(bgp::leading_bytes(length));
    if (!in.ok()) return;
    if (std::exchange(is_first, false) || runs_.back().table != table)
      runs_.push_back({table, prefixes_.size()});
    prefixes_.push_back(uint64_t{length} << 56 | PackedMap::head_of(address) >> 8);
  }
}

}  // namespace perch::border

#include "bgp/update_writer.h"

#include "bgp/attribute.h"

namespace perch::bgp {
namespace {

using Type = AttributeType;

constexpr size_t kLengthFieldsBytes = 4;
constexpr size_t kNextHopAttributeBytes = 7;
constexpr size_t kMultiprotocolHeaderBytes = 7;  // flags, type, two of length, AFI and SAFI
constexpr size_t kMembershipBytes = 13;
constexpr uint32_t kBottomOfStack = 1;
constexpr uint32_t kWithdrawnLabel = 0x800000;  // RFC 8277, 2.4

// Appends an UPDATE and returns room for what lies between its header and its end.
Writer add_update(Buffer& out, size_t body_bytes) {
  Writer message(Appender(out).extend(kHeaderBytes + body_bytes));
  write_header(message, {MessageType::update, static_cast<uint16_t>(kHeaderBytes + body_bytes)});
  return message;
}

// The multiprotocol attribute comes first (RFC 7606, 5.1). Returns room for the rest of it, then the others.
Writer add_multiprotocol_update(Buffer& out, Type type, AfiSafi kind, size_t rest_bytes, size_t other_bytes) {
  const size_t attribute_bytes = kMultiprotocolHeaderBytes + rest_bytes + other_bytes;
  Writer body = add_update(out, kLengthFieldsBytes + attribute_bytes);
  body.u16(0);
  body.u16(static_cast<uint16_t>(attribute_bytes));
  body.u8(kOptional | kExtendedLength);
  body.u8(raw(type));
  body.u16(static_cast<uint16_t>(3 + rest_bytes));
  body.u16(afi_number(kind));
  body.u8(safi_number(kind));
  return body;
}

// RFC 4659, 3.2.1.2.
bool needs_mapping(AfiSafi kind, const IpAddress& next_hop) {
  return family_of(kind) == Family::ipv6 && next_hop.family == Family::ipv4;
}

// With its length before it and the reserved byte after. A collector is sent other PEs' next hops as they
// came, so one need not be of its route's family.
size_t next_hop_field_bytes(AfiSafi kind, const IpAddress& next_hop) {
  const Family written = needs_mapping(kind, next_hop) ? Family::ipv6 : next_hop.family;
  return 1 + (is_vpn(kind) ? 8 : 0) + address_bytes(written) + 1;
}

void write_next_hop_field(Writer& out, AfiSafi kind, const IpAddress& next_hop) {
  out.u8(static_cast<uint8_t>(next_hop_field_bytes(kind, next_hop) - 2));
  if (is_vpn(kind)) out.u64(0);
  if (needs_mapping(kind, next_hop)) {
    out.u64(0);
    out.u32(0xffff);
  }
  out.bytes(next_hop.bytes());
  out.u8(0);
}

// Where NEXT_HOP belongs: after ORIGIN and AS_PATH.
size_t next_hop_offset(Bytes attributes) {
  Reader in(attributes);
  read_attribute(in);
  read_attribute(in);
  return attributes.size() - in.remaining();
}

void write_membership(Writer& out, config::Asn asn, config::ExtendedCommunity target) {
  out.u8((kMembershipBytes - 1) * 8);
  out.u32(asn);
  out.u64(raw(target));
}

}  // namespace

void NextHopPlaces::fill(MutableBytes messages, Family family, const IpAddress& next_hop) const {
  for (const size_t offset : offsets_[family == Family::ipv6])
    Writer(messages.subspan(offset)).bytes(next_hop.bytes());
}

void UpdateWriter::note_place(const uint8_t* next_hop) const {
  if (places_ != nullptr) places_->add(family_of(kind_), static_cast<size_t>(next_hop - out_.data()));
}

void UpdateWriter::announce(Bytes attributes, Bytes prefixes) {
  PERCH_CHECK(attributes.size() <= kMaxAttributeBytes);
  announce_at_any_length(attributes, prefixes);
}

void UpdateWriter::announce_at_any_length(Bytes attributes, Bytes prefixes) {
  while (!prefixes.empty()) {
    if (kind_ == AfiSafi::ipv4) {
      announce_plain(attributes, prefixes);
    } else {
      announce_multiprotocol(attributes, prefixes);
    }
  }
}

void UpdateWriter::withdraw(Bytes prefixes) {
  while (!prefixes.empty()) {
    kind_ == AfiSafi::ipv4 ? withdraw_plain(prefixes) : withdraw_multiprotocol(prefixes);
  }
}

UpdateWriter::Fitted UpdateWriter::take_what_fits(Bytes& prefixes, size_t other_bytes) const {
  constexpr size_t kBodyBytes = kMaxMessageBytes - kHeaderBytes - kLengthFieldsBytes;
  const size_t room = kBodyBytes - std::min(kBodyBytes, other_bytes);
  const size_t tag_bytes = is_vpn(kind_) ? kVpnTagBytes : 0;
  if (tag_bytes == 0 && prefixes.size() <= room) return {prefixes, std::exchange(prefixes, {}).size()};
  size_t taken = 0;
  size_t bytes = 0;
  while (taken < prefixes.size()) {
    const size_t next = 1 + leading_bytes(prefixes[taken]);
    if (taken != 0 && bytes + tag_bytes + next > room) break;
    taken += next;
    bytes += tag_bytes + next;
  }
  return {std::exchange(prefixes, prefixes.subspan(taken)).first(taken), bytes};
}

void UpdateWriter::announce_plain(Bytes attributes, Bytes& prefixes) {
  const size_t attribute_bytes = attributes.size() + kNextHopAttributeBytes;
  const Fitted fitted = take_what_fits(prefixes, attribute_bytes);
  const size_t offset = next_hop_offset(attributes);
  Writer body = add_update(out_, kLengthFieldsBytes + attribute_bytes + fitted.bytes);
  body.u16(0);
  body.u16(static_cast<uint16_t>(attribute_bytes));
  body.bytes(attributes.first(offset));
  body.u8(kTransitive);
  body.u8(raw(Type::next_hop));
  body.u8(4);
  body.u32(next_hop_.v4().value);
  note_place(body.written().last(4).data());
  body.bytes(attributes.subspan(offset));
  write_nlri(body, kind_, fitted.prefixes, {}, 0);
}

void UpdateWriter::announce_multiprotocol(Bytes attributes, Bytes& prefixes) {
  const size_t next_hop_bytes = next_hop_field_bytes(kind_, next_hop_);
  const Fitted fitted =
      take_what_fits(prefixes, kMultiprotocolHeaderBytes + next_hop_bytes + attributes.size());
  Writer body =
      add_multiprotocol_update(out_, Type::mp_reach, kind_, next_hop_bytes + fitted.bytes, attributes.size());
  write_next_hop_field(body, kind_, next_hop_);
  note_place(body.written().last(next_hop_.bytes().size() + 1).data());
  write_nlri(body, kind_, fitted.prefixes, tag_.rd, raw(tag_.label) << 4 | kBottomOfStack);
  body.bytes(attributes);
}

void UpdateWriter::withdraw_plain(Bytes& prefixes) {
  const Fitted fitted = take_what_fits(prefixes, 0);
  Writer body = add_update(out_, kLengthFieldsBytes + fitted.bytes);
  body.u16(static_cast<uint16_t>(fitted.bytes));
  write_nlri(body, kind_, fitted.prefixes, {}, 0);
  body.u16(0);
}

void UpdateWriter::withdraw_multiprotocol(Bytes& prefixes) {
  const Fitted fitted = take_what_fits(prefixes, kMultiprotocolHeaderBytes);
  Writer body = add_multiprotocol_update(out_, Type::mp_unreach, kind_, fitted.bytes, 0);
  write_nlri(body, kind_, fitted.prefixes, tag_.rd, kWithdrawnLabel);
}

// RFC 4724, 2.
void encode_end_of_rib(Buffer& out, AfiSafi kind) {
  MessageWriter message(out, MessageType::update);
  message.u16(0);
  if (kind == AfiSafi::ipv4) return message.u16(0);
  message.u16(6);
  Writer value = add_attribute(out, Type::mp_unreach, 3);
  value.u16(afi_number(kind));
  value.u8(safi_number(kind));
}

void encode_ends_of_rib(Buffer& out, AfiSafiSet families) {
  for (const AfiSafi kind : kAfiSafis) {
    if (families.has(kind) && kind != AfiSafi::rt_constraint) encode_end_of_rib(out, kind);
  }
}

void encode_membership(Buffer& out, config::Asn asn, config::ExtendedCommunity target, Ipv4Address next_hop) {
  constexpr AfiSafi kKind = AfiSafi::rt_constraint;
  Buffer attributes;
  add_attribute(attributes, Type::origin, 1).u8(0);
  add_attribute(attributes, Type::as_path, 0);
  add_attribute(attributes, Type::local_pref, 4).u32(100);
  const IpAddress address = IpAddress::from(next_hop);
  Writer body = add_multiprotocol_update(
      out, Type::mp_reach, kKind, next_hop_field_bytes(kKind, address) + kMembershipBytes, attributes.size());
  write_next_hop_field(body, kKind, address);
  write_membership(body, asn, target);
  body.bytes(attributes);
}

void encode_membership_withdrawal(Buffer& out, config::Asn asn, config::ExtendedCommunity target) {
  Writer body = add_multiprotocol_update(out, Type::mp_unreach, AfiSafi::rt_constraint, kMembershipBytes, 0);
  write_membership(body, asn, target);
}

}  // namespace perch::bgp

// A difference is a mask of what is as in the base, and then all that is not: the next hop, the label, and
// attributes. An attribute is its type, its flags if the type does not imply them, and its value. An AS_PATH
// of one sequence is stored as its numbers alone, each in as few bytes as it needs.

#include "border/path_codec.h"

namespace perch::border {
namespace {

using Type = bgp::AttributeType;

constexpr uint64_t kOtherNextHop = 1;
constexpr uint64_t kOtherLabel = 2;
constexpr int kFirstAttributeBit = 2;  // set for each attribute of the base that is left out
constexpr size_t kMaskedAttributes = 32;

// In place of a type. No attribute that is passed on has these.
constexpr Type kWithFlags = Type::mp_reach;
constexpr Type kAsSequence = Type::mp_unreach;

constexpr uint8_t kSequence = raw(routing::AsSegment::Type::sequence);

struct Encoded {
  Type type{};
  Bytes bytes;
};
using EncodedList = absl::InlinedVector<Encoded, 12>;

EncodedList split(Bytes attributes) {
  EncodedList list;
  for_each_attribute(attributes, [&](const bgp::Attribute& attribute, Bytes bytes) {
    list.push_back({attribute.type, bytes});
  });
  return list;
}

bool is_one_sequence(Bytes value) {
  return value.size() > 2 && value[0] == kSequence && value.size() == 2 + value[1] * sizeof(config::Asn);
}

void write_literal(Appender& out, const bgp::Attribute& attribute) {
  const uint8_t flags = attribute.flags & ~bgp::kExtendedLength;
  if (flags != bgp::category_of(attribute.type)) {
    out.u8(raw(kWithFlags));
    out.u8(flags);
  } else if (attribute.type == Type::as_path && is_one_sequence(attribute.value)) {
    out.u8(raw(kAsSequence));
    out.u8(attribute.value[1]);
    for (Reader in(attribute.value.subspan(2)); !in.empty();) out.varint(in.u32());
    return;
  }
  out.u8(raw(attribute.type));
  out.varint(attribute.value.size());
  out.bytes(attribute.value);
}

// Appends the next attribute of `in`, after calling `before(its type)`.
void read_literal(Reader& in, Buffer& out, const auto& before) {
  Type type{in.u8()};
  if (type == kAsSequence) {
    before(Type::as_path);
    const uint8_t count = in.u8();
    Writer value = bgp::add_attribute(out, Type::as_path, 2 + count * sizeof(config::Asn));
    value.u8(kSequence);
    value.u8(count);
    for (uint8_t i = 0; i < count; ++i) value.u32(static_cast<uint32_t>(in.varint()));
    return;
  }
  uint8_t flags = bgp::category_of(type);
  if (type == kWithFlags) {
    flags = in.u8();
    type = Type{in.u8()};
  }
  before(type);
  const Bytes value = in.take(in.varint());
  bgp::add_attribute(out, flags, type, value.size()).bytes(value);
}

}  // namespace

void encode_difference(Buffer& out, const Path& path, const Path& base) {
  EncodedList shared = split(base.attributes);
  shared.resize(std::min(shared.size(), kMaskedAttributes));
  uint64_t mask = ((uint64_t{1} << shared.size()) - 1) << kFirstAttributeBit;
  Buffer rest;
  Appender literals(rest);
  if (path.next_hop != base.next_hop) {
    mask |= kOtherNextHop;
    literals.u32(path.next_hop.value);
  }
  if (path.label != base.label) {
    mask |= kOtherLabel;
    literals.varint(raw(path.label));
  }
  for_each_attribute(path.attributes, [&](const bgp::Attribute& attribute, Bytes bytes) {
    const auto* const same = std::ranges::find(shared, attribute.type, &Encoded::type);
    if (same == shared.end() || !std::ranges::equal(same->bytes, bytes))
      return write_literal(literals, attribute);
    mask &= ~(uint64_t{1} << (kFirstAttributeBit + (same - shared.begin())));
  });
  Appender(out).varint(mask);
  append(out, rest);
}

Path decode_difference(Bytes difference, const Path& base) {
  Reader in(difference);
  const uint64_t mask = in.varint();
  Path path{(mask & kOtherNextHop) != 0 ? Ipv4Address{in.u32()} : base.next_hop,
            (mask & kOtherLabel) != 0 ? config::Label(in.varint()) : base.label};
  make_room(path.attributes, base.attributes.size() + difference.size());
  const EncodedList shared = split(base.attributes);
  size_t next = 0;
  const auto add_shared_through = [&](Type type) {
    for (; next < std::min(shared.size(), kMaskedAttributes) && shared[next].type <= type; ++next) {
      if ((mask >> (kFirstAttributeBit + next) & 1) == 0) append(path.attributes, shared[next].bytes);
    }
  };
  while (!in.empty()) read_literal(in, path.attributes, add_shared_through);
  add_shared_through(Type{UINT8_MAX});
  return path;
}

}  // namespace perch::border

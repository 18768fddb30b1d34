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

// Those of a base that the mask covers, in order of type.
class BaseAttributes {
 public:
  explicit BaseAttributes(Bytes attributes) : in_(attributes) { advance(); }

  [[nodiscard]] bool has_more() const { return !encoded_.empty(); }
  [[nodiscard]] Type type() const { return Type{encoded_[1]}; }
  [[nodiscard]] Bytes encoded() const { return encoded_; }
  [[nodiscard]] uint64_t bit() const { return uint64_t{1} << (kFirstAttributeBit + count_ - 1); }

  void advance() {
    const Bytes start = in_.rest();
    bgp::read_attribute(in_);
    encoded_ =
        in_.ok() && ++count_ <= kMaskedAttributes ? start.first(start.size() - in_.remaining()) : Bytes();
  }

 private:
  Reader in_;
  Bytes encoded_;
  size_t count_ = 0;
};

bool is_one_sequence(Bytes value) {
  return value.size() > 2 && value[0] == kSequence && value.size() == 2 + value[1] * sizeof(config::Asn);
}

void write_literal(Writer& out, const bgp::Attribute& attribute) {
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
void read_literal(Reader& in, Writer& out, const auto& before) {
  Type type{in.u8()};
  if (type == kAsSequence) {
    before(Type::as_path);
    const uint8_t count = in.u8();
    if (count > in.remaining()) return in.fail();
    write_attribute_header(out, bgp::kTransitive, Type::as_path, 2 + count * sizeof(config::Asn));
    out.u8(kSequence);
    out.u8(count);
    for (uint8_t i = 0; i < count; ++i) out.u32(static_cast<uint32_t>(in.varint()));
    return;
  }
  uint8_t flags = bgp::category_of(type);
  if (type == kWithFlags) {
    flags = in.u8();
    type = Type{in.u8()};
  }
  before(type);
  const Bytes value = in.take(in.varint());
  write_attribute_header(out, flags, type, value.size());
  out.bytes(value);
}

// For one call at a time.
Writer scratch(size_t bytes) {
  thread_local Buffer room;
  if (room.size() < bytes) room.resize(bytes);
  return Writer(room);
}

}  // namespace

// No literal takes more than twice the bytes of its attribute.
[[gnu::flatten]] void encode_difference(Buffer& out, const Path& path, const Path& base) {
  uint64_t mask = 0;
  Writer literals = scratch(16 + 2 * path.attributes.size());
  if (path.next_hop != base.next_hop) {
    mask |= kOtherNextHop;
    literals.u32(path.next_hop.value);
  }
  if (path.label != base.label) {
    mask |= kOtherLabel;
    literals.varint(raw(path.label));
  }
  BaseAttributes shared(base.attributes);
  for_each_attribute(path.attributes, [&](const bgp::Attribute& attribute, Bytes bytes) {
    for (; shared.has_more() && shared.type() < attribute.type; shared.advance()) mask |= shared.bit();
    if (shared.has_more() && std::ranges::equal(shared.encoded(), bytes)) return shared.advance();
    write_literal(literals, attribute);
  });
  for (; shared.has_more(); shared.advance()) mask |= shared.bit();
  Appender(out).varint(mask);
  append(out, literals.written());
}

// No attribute takes more than six times the bytes of its literal, or of what there is of that.
[[gnu::flatten]] Path decode_difference(Bytes difference, const Path& base) {
  Reader in(difference);
  const uint64_t mask = in.varint();
  Path path{(mask & kOtherNextHop) != 0 ? Ipv4Address{in.u32()} : base.next_hop,
            (mask & kOtherLabel) != 0 ? config::Label(in.varint()) : base.label};
  Writer out = scratch(base.attributes.size() + 6 * difference.size());
  BaseAttributes shared(base.attributes);
  const auto add_shared_through = [&](Type type) {
    for (; shared.has_more() && shared.type() <= type; shared.advance()) {
      if ((mask & shared.bit()) == 0) out.bytes(shared.encoded());
    }
  };
  while (!in.empty()) read_literal(in, out, add_shared_through);
  add_shared_through(Type{UINT8_MAX});
  path.attributes = copy_of(out.written());
  return path;
}

}  // namespace perch::border

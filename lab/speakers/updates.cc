// UPDATE messages. The decoder forgives nothing: a router that sends what RFC 7606 would have to mend has a
// bug.

#include <bitset>

#include "base/ids.h"
#include "lab/model/addresses.h"
#include "lab/speakers/fields.h"

namespace perch::lab {
namespace {

enum class Code : uint8_t {
  origin = 1,
  as_path = 2,
  next_hop = 3,
  med = 4,
  local_pref = 5,
  communities = 8,
  originator_id = 9,
  cluster_list = 10,
  mp_reach = 14,
  mp_unreach = 15,
  extended_communities = 16,
  large_communities = 32,
};

constexpr uint8_t kOptional = 0x80;
constexpr uint8_t kTransitive = 0x40;
constexpr uint8_t kExtendedLength = 0x10;
constexpr uint8_t kAsSequence = 2;
constexpr uint8_t kRouteTargetSubtype = 2;
constexpr std::array<uint16_t, 3> kSandboxMarkTypes{0xc050, 0xc051,
                                                    0xc052};     // its address, tenant and sharing
constexpr uint64_t kMplsInUdpCommunity = 0x030c'0000'0000'000d;  // RFC 9012, 4.1
constexpr uint8_t kLabelAndDistinguisherBits = 88;
constexpr size_t kDistinguisherBytes = 8;
constexpr uint32_t kWithdrawnLabelField = 0x800000;  // RFC 8277, 2.4
constexpr std::array<uint8_t, 12> kIpv4Mapped{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

constexpr uint8_t flags_of(Code code) {
  switch (code) {
    case Code::origin:
    case Code::as_path:
    case Code::next_hop:
    case Code::local_pref:
      return kTransitive;
    case Code::communities:
    case Code::extended_communities:
    case Code::large_communities:
      return kOptional | kTransitive;
    default:
      return kOptional;
  }
}

constexpr bool in_own_fields(Safi safi, Family family) {
  return safi == Safi::unicast && family == Family::ipv4;
}

// --- Decoding.

void read_destinations(Reader& in, Safi safi, Family family, std::vector<Destination>& destinations) {
  while (!in.empty()) {
    Destination destination;
    int length = in.u8();
    if (safi == Safi::vpn) {
      length -= kLabelAndDistinguisherBits;
      destination.label = uint32_t{in.u16()} << 4;
      destination.label |= in.u8() >> 4u;
      destination.distinguisher = in.u64();
    }
    if (length < 0 || length > address_bits(family)) return in.fail();
    const Bytes bytes = in.take(static_cast<size_t>(length + 7) / 8);
    uint64_t bits = 0;
    for (size_t i = 0; i < std::min<size_t>(bytes.size(), 8); ++i) bits |= uint64_t{bytes[i]} << (56 - 8 * i);
    if (length < 64) bits &= ~(~uint64_t{0} >> length);
    destination.prefix = {bits, static_cast<uint8_t>(length), family};
    destinations.push_back(destination);
  }
}

std::optional<Family> read_family(Reader& in, Safi safi) {
  const uint16_t afi = in.u16();
  const auto family = family_of(afi, in.u8(), safi);
  if (!family) in.fail();
  return family;
}

// Reads the AFI and SAFI if they are those of RT constraint.
bool read_rt_constraint_family(Reader& in, Safi safi) {
  Reader ahead = in;
  if (safi != Safi::vpn || ahead.u16() != 1 || Safi{ahead.u8()} != Safi::rt_constraint) return false;
  in = ahead;
  return true;
}

// Each is a prefix of an AS number followed by a route target.
void read_memberships(Reader& in, bool are_wanted, Update& update) {
  constexpr int kAsBits = 32;
  while (!in.empty()) {
    const int length = in.u8();
    if (length > kAsBits + 64) return in.fail();
    std::array<uint8_t, 12> prefix{};
    std::ranges::copy(in.take(static_cast<size_t>(length + 7) / 8), prefix.begin());
    const int target_bits = std::max(length - kAsBits, 0);
    const uint64_t rest = target_bits == 64 ? 0 : ~uint64_t{0} >> target_bits;
    const auto target = load_be<uint64_t>(&prefix[4]);
    update.memberships.push_back({target & ~rest, target | rest, are_wanted});
  }
}

void read_mp_reach(Reader& in, Safi safi, Update& update) {
  if (read_rt_constraint_family(in, safi)) {
    in.skip(in.u8() + size_t{1});  // the next hop
    return read_memberships(in, /*are_wanted=*/true, update);
  }
  const auto family = read_family(in, safi);
  if (!family) return;
  Reader next_hop(in.take(in.u8()));
  if (safi == Safi::vpn && next_hop.u64() != 0) return in.fail();
  const Bytes address = next_hop.take(address_bytes(*family));
  const bool link_local_follows = *family == Family::ipv6 && next_hop.remaining() == address.size();
  if (!next_hop.ok() || (!next_hop.empty() && !link_local_follows)) return in.fail();
  const bool mapped =
      *family == Family::ipv6 && std::ranges::equal(address.first(kIpv4Mapped.size()), kIpv4Mapped);
  update.extended_next_hop =
      mapped ? IpAddress::from(Family::ipv4, address.last(4)) : IpAddress::from(*family, address);
  in.skip(1);
  read_destinations(in, safi, *family, update.announced_extended);
}

void read_mp_unreach(Reader& in, Safi safi, Update& update) {
  if (read_rt_constraint_family(in, safi)) {
    update.end_of_memberships = in.empty();
    return read_memberships(in, /*are_wanted=*/false, update);
  }
  const auto family = read_family(in, safi);
  if (!family) return;
  if (in.empty()) update.end_of_rib = family;
  read_destinations(in, safi, *family, update.withdrawn);
}

void read_as_path(Reader& in, Path& path) {
  while (!in.empty()) {
    if (in.u8() != kAsSequence) path.foreign = true;
    const uint8_t count = in.u8();
    if (count == 0) in.fail();
    for (uint8_t i = 0; i < count; ++i) path.attributes.as_path.push_back(in.u32());
  }
}

void read_extended_communities(Reader& in, Safi safi, Path& path) {
  while (!in.empty()) {
    const uint64_t community = in.u64();
    if ((community >> 48 & 0xff) == kRouteTargetSubtype) {
      path.targets.push_back(community);
    } else if (safi != Safi::vpn || (std::ranges::count(kSandboxMarkTypes, community >> 48) == 0 &&
                                     community != kMplsInUdpCommunity)) {
      path.foreign = true;
    } else {
      path.has_inner_marks = true;
    }
  }
}

// False if the code is not one that the lab's routes carry to a peer.
bool read_attribute(Code code, Reader& in, Safi safi, Update& update) {
  Attributes& attributes = update.path.attributes;
  switch (code) {
    case Code::origin:
      attributes.origin = in.u8();
      return true;
    case Code::as_path:
      read_as_path(in, update.path);
      return true;
    case Code::next_hop:
      update.path.next_hop = IpAddress::from({in.u32()});
      return true;
    case Code::med:
      attributes.med = in.u32();
      return true;
    case Code::local_pref:
      attributes.local_pref = in.u32();
      return true;
    case Code::communities:
      while (!in.empty()) attributes.add_community(in.u32());
      return true;
    case Code::originator_id:
      update.path.reflection.originator = {in.u32()};
      return true;
    case Code::cluster_list:
      update.path.reflection.cluster = {in.u32()};
      if (!in.empty()) update.path.reflection.earlier_cluster = {in.u32()};
      return in.empty();
    case Code::mp_reach:
      read_mp_reach(in, safi, update);
      return true;
    case Code::mp_unreach:
      read_mp_unreach(in, safi, update);
      return true;
    case Code::extended_communities:
      read_extended_communities(in, safi, update.path);
      return true;
    case Code::large_communities:
      while (!in.empty()) update.path.large_communities.push_back({in.u32(), in.u32(), in.u32()});
      return true;
    default:
      return false;
  }
}

Result<std::bitset<256>> read_attributes(Reader in, Safi safi, Update& update) {
  std::bitset<256> seen;
  while (!in.empty()) {
    const uint8_t flags = in.u8();
    const Code code{in.u8()};
    Reader value(in.take((flags & kExtendedLength) != 0 ? in.u16() : in.u8()));
    if (!in.ok() || seen[raw(code)]) return fail("attribute {} is cut short or repeated", raw(code));
    seen.set(raw(code));
    if (!read_attribute(code, value, safi, update)) {
      update.path.foreign = true;
    } else if (!value.ok() || !value.empty() || (flags & (kOptional | kTransitive)) != flags_of(code)) {
      return fail("attribute {} is malformed", raw(code));
    }
  }
  return seen;
}

// --- Encoding.

template <class Fill>
void write_attribute(Buffer& out, Code code, Fill&& fill, size_t numbers = 0) {
  constexpr size_t kMostShortNumbers = 63;  // of four bytes, in a length of one byte
  const bool may_be_long = code == Code::mp_reach || code == Code::mp_unreach || numbers > kMostShortNumbers;
  out.insert(out.end(),
             {static_cast<uint8_t>(flags_of(code) | (may_be_long ? kExtendedLength : 0)), raw(code)});
  may_be_long ? with_length<uint16_t>(out, fill) : with_length<uint8_t>(out, fill);
}

void write_number(Buffer& out, Code code, uint32_t value) {
  write_attribute(out, code, [&] { Appender(out).u32(value); });
}

void write_destinations(Buffer& buffer, Safi safi, std::span<const Destination> destinations,
                        bool withdrawn) {
  Appender out(buffer);
  for (const auto& [prefix, label, distinguisher] : destinations) {
    if (safi == Safi::vpn) {
      const uint32_t length = prefix.length + uint32_t{kLabelAndDistinguisherBits};
      out.u32(length << 24 | (withdrawn ? kWithdrawnLabelField : label << 4 | 1));
      out.u64(distinguisher);
    } else {
      out.u8(prefix.length);
    }
    for (int bit = 0; bit < prefix.length; bit += 8)
      buffer.push_back(static_cast<uint8_t>(prefix.bits >> (56 - bit)));
  }
}

void write_mp_reach(Buffer& buffer, Safi safi, const IpAddress& next_hop,
                    std::span<const Destination> destinations) {
  Appender out(buffer);
  const Family family = destinations.front().prefix.family;
  out.u16(afi_of(family));
  out.u8(raw(safi));
  with_length<uint8_t>(buffer, [&] {
    if (safi == Safi::vpn) out.extend(kDistinguisherBytes);
    if (next_hop.family != family) out.bytes(kIpv4Mapped);  // RFC 4659, 3.2.1.2
    out.bytes(next_hop.bytes());
  });
  out.u8(0);
  write_destinations(buffer, safi, destinations, false);
}

void write_as_path(Appender& out, const Attributes& attributes) {
  const size_t length = attributes.as_path.size();
  for (size_t i = 0; i < length; ++i) {
    if (i % UINT8_MAX == 0) {
      out.u8(kAsSequence);
      out.u8(static_cast<uint8_t>(std::min<size_t>(length - i, UINT8_MAX)));
    }
    out.u32(attributes.as_path[i]);
  }
}

void write_path(Buffer& buffer, const Path& path, bool with_next_hop) {
  Appender out(buffer);
  const Attributes& attributes = path.attributes;
  write_attribute(buffer, Code::origin, [&] { out.u8(attributes.origin); });
  write_attribute(
      buffer, Code::as_path, [&] { write_as_path(out, attributes); }, attributes.as_path.size());
  if (with_next_hop) write_number(buffer, Code::next_hop, path.next_hop.v4().value);
  if (attributes.med) write_number(buffer, Code::med, *attributes.med);
  if (attributes.local_pref) write_number(buffer, Code::local_pref, *attributes.local_pref);
  if (attributes.communities.empty()) return;
  write_attribute(
      buffer, Code::communities,
      [&] {
        for (const uint32_t community : attributes.communities) out.u32(community);
      },
      attributes.communities.size());
}

}  // namespace

Result<> decode_update(Bytes body, Safi safi, Update& update) {
  update.path = {};
  update.withdrawn.clear();
  update.announced.clear();
  update.announced_extended.clear();
  update.end_of_rib.reset();
  update.memberships.clear();
  update.end_of_memberships = false;

  Reader in(body);
  Reader withdrawn(in.take(in.u16()));
  const Reader attributes(in.take(in.u16()));
  if (safi != Safi::unicast && (!withdrawn.empty() || !in.empty()))
    return fail("plain routes in a VPN session");
  if (safi == Safi::unicast && body.size() == 4) update.end_of_rib = Family::ipv4;  // RFC 4724, 2
  read_destinations(withdrawn, safi, Family::ipv4, update.withdrawn);
  read_destinations(in, safi, Family::ipv4, update.announced);
  if (!in.ok() || !withdrawn.ok()) return fail("an UPDATE's lengths or prefixes are malformed");

  const auto seen = read_attributes(attributes, safi, update);
  if (!seen) return seen.error();
  const bool announces = !update.announced.empty() || !update.announced_extended.empty();
  const auto has = [&](Code code) { return (*seen)[raw(code)]; };
  if ((announces && (!has(Code::origin) || !has(Code::as_path))) ||
      (!update.announced.empty() && !has(Code::next_hop))) {
    return fail("an UPDATE lacks a mandatory attribute");
  }
  return Ok{};
}

void encode_announcement(Buffer& buffer, Safi safi, const Path& path, std::optional<Reflection> reflection,
                         std::span<const Destination> destinations) {
  Appender out(buffer);
  const bool plain = in_own_fields(safi, destinations.front().prefix.family);
  with_header(buffer, MessageType::update, [&] {
    out.u16(0);
    with_length<uint16_t>(buffer, [&] {
      write_path(buffer, path, plain);
      if (reflection) {
        write_number(buffer, Code::originator_id, reflection->originator.value);
        write_attribute(buffer, Code::cluster_list, [&] {
          out.u32(reflection->cluster.value);
          if (reflection->earlier_cluster.value != 0) out.u32(reflection->earlier_cluster.value);
        });
      }
      if (!plain)
        write_attribute(buffer, Code::mp_reach,
                        [&] { write_mp_reach(buffer, safi, path.next_hop, destinations); });
      if (path.targets.empty()) return;
      write_attribute(buffer, Code::extended_communities, [&] {
        for (const uint64_t target : path.targets) out.u64(target);
      });
    });
    if (plain) write_destinations(buffer, safi, destinations, false);
  });
}

void encode_withdrawal(Buffer& buffer, Safi safi, Family family, std::span<const Destination> destinations) {
  const bool plain = in_own_fields(safi, family);
  with_header(buffer, MessageType::update, [&] {
    with_length<uint16_t>(buffer, [&] {
      if (plain) write_destinations(buffer, safi, destinations, true);
    });
    with_length<uint16_t>(buffer, [&] {
      if (plain) return;
      write_attribute(buffer, Code::mp_unreach, [&] {
        Appender(buffer).u16(afi_of(family));
        buffer.push_back(raw(safi));
        write_destinations(buffer, safi, destinations, true);
      });
    });
  });
}

void encode_membership(Buffer& buffer, Ipv4Address next_hop, uint64_t target) {
  Appender out(buffer);
  Path path;
  path.attributes.local_pref = 100;
  with_header(buffer, MessageType::update, [&] {
    out.u16(0);
    with_length<uint16_t>(buffer, [&] {
      write_path(buffer, path, /*with_next_hop=*/false);
      write_attribute(buffer, Code::mp_reach, [&] {
        out.u16(afi_of(Family::ipv4));
        out.u8(raw(Safi::rt_constraint));
        with_length<uint8_t>(buffer, [&] { out.u32(next_hop.value); });
        out.u8(0);
        out.u8(96);
        out.u32(kProviderAs);
        out.u64(target);
      });
    });
  });
}

void encode_end_of_memberships(Buffer& out) { encode_withdrawal(out, Safi::rt_constraint, Family::ipv4, {}); }

}  // namespace perch::lab

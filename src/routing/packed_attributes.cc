#include "routing/packed_attributes.h"

#include <absl/container/fixed_array.h>

#include "base/reader.h"
#include "base/writer.h"

namespace perch::routing {
namespace {

// The first number says what follows, above two bits of origin. The rare ones need its second byte.
enum Present : uint32_t {
  kOriginBits = 3,
  kMed = 1 << 2,
  kLocalPref = 1 << 3,
  kCommunities = 1 << 4,
  kExtended = 1 << 5,
  kLarge = 1 << 6,
  kAtomicAggregate = 1 << 7,
  kAggregator = 1 << 8,
  kUnknown = 1 << 9,
};

uint32_t present(const Attributes& a) {
  const auto when = [](bool condition, Present bit) { return condition ? uint32_t{bit} : 0; };
  return static_cast<uint32_t>(a.origin) | when(a.med.has_value(), kMed) |
         when(a.local_pref.has_value(), kLocalPref) | when(!a.communities.empty(), kCommunities) |
         when(!a.extended_communities.empty(), kExtended) | when(!a.large_communities.empty(), kLarge) |
         when(a.atomic_aggregate, kAtomicAggregate) | when(a.aggregator.has_value(), kAggregator) |
         when(!a.unknown.empty(), kUnknown);
}

size_t most_bytes(const Attributes& a) {
  size_t bytes = 64 + 4 * a.communities.size() + 8 * a.extended_communities.size() +
                 12 * a.large_communities.size() + a.unknown.size();
  for (const AsSegment& segment : a.as_path.segments) bytes += 5 + 5 * segment.asns.size();
  return bytes;
}

void write_path(Writer& out, const AsPath& path) {
  out.varint(path.segments.size());
  for (const AsSegment& segment : path.segments) {
    out.varint(segment.asns.size() << 1 | (segment.type == AsSegment::Type::set ? 1 : 0));
    for (const Asn asn : segment.asns) out.varint(asn);
  }
}

void read_path(Reader& in, AsPath& path) {
  for (uint64_t segments = in.varint(); segments > 0 && in.ok(); --segments) {
    const uint64_t head = in.varint();
    AsSegment& segment = path.segments.emplace_back();
    if ((head & 1) != 0) segment.type = AsSegment::Type::set;
    for (uint64_t asns = head >> 1; asns > 0 && in.ok(); --asns) segment.asns.push_back(in.varint());
  }
}

void write_list(Writer& out, const auto& list, auto write) {
  if (list.empty()) return;
  out.varint(list.size());
  for (const auto& value : list) write(value);
}

void read_list(Reader& in, auto& list, auto read) {
  for (uint64_t count = in.varint(); count > 0 && in.ok(); --count) list.push_back(read());
}

}  // namespace

PackedAttributes::PackedAttributes(const Attributes& a) {
  absl::FixedArray<uint8_t, 512> room(most_bytes(a));
  Writer out({room.data(), room.size()});
  out.varint(present(a));
  write_path(out, a.as_path);
  if (a.med) out.varint(*a.med);
  if (a.local_pref) out.varint(*a.local_pref);
  write_list(out, a.communities, [&](Community c) { out.u32(static_cast<uint32_t>(c)); });
  write_list(out, a.extended_communities, [&](ExtendedCommunity c) { out.u64(static_cast<uint64_t>(c)); });
  write_list(out, a.large_communities, [&](const LargeCommunity& c) {
    for (const uint32_t part : {c.global, c.first, c.second}) out.u32(part);
  });
  if (a.aggregator) out.u64(uint64_t{a.aggregator->asn} << 32 | a.aggregator->address.value);
  out.bytes(a.unknown);
  bytes_.assign(room.begin(), room.begin() + out.size());
}

// Without unpacking, since it is asked of every route that is published.
bool PackedAttributes::has(ExtendedCommunity community) const {
  Reader in(bytes());
  const uint64_t present = in.varint();
  if ((present & kExtended) == 0) return false;
  for (uint64_t segments = in.varint(); segments > 0; --segments) {
    for (uint64_t asns = in.varint() >> 1; asns > 0; --asns) in.varint();
  }
  if (present & kMed) in.varint();
  if (present & kLocalPref) in.varint();
  if (present & kCommunities) in.take(in.varint() * sizeof(Community));
  for (uint64_t count = in.varint(); count > 0; --count) {
    if (ExtendedCommunity{in.u64()} == community) return true;
  }
  return false;
}

bool PackedAttributes::unpack(Attributes& a) const {
  Reader in(bytes());
  const uint64_t present = in.varint();
  a.origin = static_cast<Origin>(present & kOriginBits);
  a.atomic_aggregate = (present & kAtomicAggregate) != 0;
  read_path(in, a.as_path);
  if (present & kMed) a.med = in.varint();
  if (present & kLocalPref) a.local_pref = in.varint();
  if (present & kCommunities) read_list(in, a.communities, [&] { return Community{in.u32()}; });
  if (present & kExtended) read_list(in, a.extended_communities, [&] { return ExtendedCommunity{in.u64()}; });
  if (present & kLarge) {
    read_list(in, a.large_communities, [&] { return LargeCommunity{in.u32(), in.u32(), in.u32()}; });
  }
  if (present & kAggregator) a.aggregator = Aggregator{in.u32(), {in.u32()}};
  if (present & kUnknown) a.unknown = copy_of(in.take(in.remaining()));
  return in.ok() && in.empty() && a.origin <= Origin::incomplete;
}

}  // namespace perch::routing

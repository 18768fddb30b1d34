#include "border/path.h"

#include <bitset>

#include "bgp/sandbox_mark.h"
#include "bgp/update_writer.h"

namespace perch::border {
namespace {

using Type = bgp::AttributeType;

template <class Word>
bool holds(Bytes list, Word word) {
  for (size_t at = 0; at + sizeof(Word) <= list.size(); at += sizeof(Word)) {
    if (load_be<Word>(&list[at]) == word) return true;
  }
  return false;
}

bool names_any(Bytes cluster_list, std::span<const Ipv4Address> clusters) {
  for (Reader in(cluster_list); !in.empty();) {
    if (std::ranges::binary_search(clusters, Ipv4Address{in.u32()})) return true;
  }
  return false;
}

// Attributes by type, to be edited and encoded again.
class AttributeList {
 public:
  void add(const bgp::Attribute& attribute) { insert(attribute); }

  // Puts a word before the value, and makes the attribute if need be.
  template <class Word>
  void prepend(Type type, Word word) {
    Item* found = std::ranges::find(list_, type, &Item::type);
    if (found == list_.end()) found = insert({.flags = bgp::category_of(type), .type = type});
    store_be(found->word.data(), word);
    found->word_bytes = sizeof(Word);
  }

  [[nodiscard]] std::optional<Buffer> encode() {
    size_t size = 0;
    for (const Item& item : list_) size += attribute_bytes(item.word_bytes + item.attribute.value.size());
    if (size > bgp::kMaxAttributeBytes) return std::nullopt;
    Buffer bytes(size);
    Writer out(bytes);
    for (const auto& [attribute, word, word_bytes] : list_) {
      write_attribute_header(out, attribute.flags, attribute.type, word_bytes + attribute.value.size());
      out.bytes(Bytes(word).first(word_bytes));
      out.bytes(attribute.value);
    }
    return bytes;
  }

 private:
  struct Item {
    bgp::Attribute attribute;
    std::array<uint8_t, 8> word{};
    size_t word_bytes = 0;

    [[nodiscard]] Type type() const { return attribute.type; }
  };

  // Most come in order.
  Item* insert(const bgp::Attribute& attribute) {
    Item* place = &list_.emplace_back(Item{attribute});
    for (; place != list_.begin() && place[-1].type() > attribute.type; --place) std::swap(place[-1], *place);
    return place;
  }

  absl::InlinedVector<Item, 12> list_;
};

// Both peers speak four-byte AS numbers, so AS4_PATH and AS4_AGGREGATOR are out of place (RFC 6793, 4.1).
bool is_passed_on(const bgp::Attribute& attribute) {
  switch (attribute.type) {
    case Type::next_hop:
    case Type::mp_reach:
    case Type::mp_unreach:
    case Type::as4_path:
    case Type::as4_aggregator:
      return false;
    default:
      return bgp::category_of(attribute.type) != 0 || (attribute.flags & bgp::kTransitive) != 0;
  }
}

uint32_t number_in(const Path& path, Type type, uint32_t if_absent = 0) {
  const Bytes value = find_attribute(path.attributes, type);
  return value.empty() ? if_absent : Reader(value).u32();
}

struct AsPathFacts {
  size_t length = 0;
  config::Asn neighbour = 0;
};

AsPathFacts read_as_path(const Path& path) {
  using Segment = routing::AsSegment::Type;
  AsPathFacts facts;
  for (Reader in(find_attribute(path.attributes, Type::as_path)); !in.empty();) {
    const Segment type{in.u8()};
    const size_t count = in.u8();
    Reader numbers(in.take(count * sizeof(config::Asn)));
    if (type == Segment::sequence && facts.length == 0) facts.neighbour = numbers.u32();
    facts.length += type == Segment::sequence ? count : size_t{type == Segment::set};
  }
  return facts;
}

}  // namespace

[[gnu::flatten]] std::optional<Buffer> reflect(Bytes received, const Reflection& reflection) {
  AttributeList list;
  std::bitset<256> seen;
  bool refused = false;
  for_each_attribute(received, [&](bgp::Attribute attribute, Bytes /*encoded*/) {
    if (seen[raw(attribute.type)] || !is_passed_on(attribute)) return;
    seen.set(raw(attribute.type));
    refused |= attribute.type == Type::cluster_list && names_any(attribute.value, reflection.known_clusters);
    refused |= attribute.type == Type::communities && holds(attribute.value, raw(routing::kNoAdvertise));
    if (bgp::category_of(attribute.type) == 0) attribute.flags |= bgp::kPartial;  // RFC 4271, 5
    list.add(attribute);
  });
  if (refused) return std::nullopt;
  if (!seen[raw(Type::originator_id)]) list.prepend(Type::originator_id, reflection.originator.value);
  list.prepend(Type::cluster_list, reflection.cluster_id.value);
  return list.encode();
}

bool take_external_mark(Path& path) {
  for (Reader in(find_attribute(path.attributes, Type::extended_communities)); !in.empty();) {
    const auto offset = static_cast<size_t>(in.rest().data() - path.attributes.data());
    if (Target{in.u64()} != bgp::external_sandbox_mark(path.next_hop)) continue;
    store_be(&path.attributes[offset], raw(bgp::sandbox_mark(path.next_hop)));
    return true;
  }
  return false;
}

Targets targets_of(const Path& path) {
  Targets targets;
  for (Reader in(find_attribute(path.attributes, Type::extended_communities)); !in.empty();) {
    if (const Target community{in.u64()}; bgp::is_route_target(community)) targets.push_back(community);
  }
  std::ranges::sort(targets);
  targets.erase(std::unique(targets.begin(), targets.end()), targets.end());
  return targets;
}

bool has_community(const Path& path, config::Community community) {
  return holds(find_attribute(path.attributes, Type::communities), raw(community));
}

std::optional<Path> as_long_lived_stale(Path path) {
  if (has_community(path, routing::kNoLlgr)) return std::nullopt;
  AttributeList list;
  for_each_attribute(path.attributes,
                     [&](const bgp::Attribute& attribute, Bytes /*encoded*/) { list.add(attribute); });
  list.prepend(Type::communities, raw(routing::kLlgrStale));
  auto attributes = list.encode();
  if (!attributes) return std::nullopt;
  return Path{path.next_hop, path.label, *std::move(attributes)};
}

std::weak_ordering compare(const Path& a, const Path& b) {
  const bool compares_meds = read_as_path(a).neighbour == read_as_path(b).neighbour;
  const auto key = [&](const Path& path) {
    const size_t clusters = find_attribute(path.attributes, Type::cluster_list).size() / sizeof(Ipv4Address);
    // A PE's own word on its route is the latest; another's copy of it may only be late.
    const bool is_copy = a.next_hop == b.next_hop && clusters > 1;
    return std::tuple(has_community(path, routing::kLlgrStale), is_copy,
                      ~number_in(path, Type::local_pref, routing::kDefaultLocalPref),
                      read_as_path(path).length, Reader(find_attribute(path.attributes, Type::origin)).u8(),
                      compares_meds ? number_in(path, Type::med) : 0, number_in(path, Type::originator_id),
                      clusters);
  };
  return key(a) <=> key(b);
}

}  // namespace perch::border

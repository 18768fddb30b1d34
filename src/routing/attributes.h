#pragma once

// A route's path attributes (RFC 4271, 5), unpacked so that they can be read and edited. What says where a
// route came from (next hop, ORIGINATOR_ID, CLUSTER_LIST) is not here but in `Via`, so the same route from
// two reflectors has one set of attributes.

#include <optional>
#include <string>

#include <absl/container/inlined_vector.h>

#include "base/address.h"
#include "config/policy.h"

namespace perch::routing {

using config::Asn;
using config::Community;
using config::ExtendedCommunity;
using config::LargeCommunity;

inline constexpr Community kGracefulShutdown{0xffff0000};   // RFC 8326
inline constexpr Community kLlgrStale{0xffff0006};          // RFC 9494
inline constexpr Community kNoLlgr{0xffff0007};             // RFC 9494
inline constexpr Community kBlackhole{0xffff029a};          // RFC 7999
inline constexpr Community kNoExport{0xffffff01};           // RFC 1997
inline constexpr Community kNoAdvertise{0xffffff02};        // RFC 1997
inline constexpr Community kNoExportSubconfed{0xffffff03};  // RFC 1997

inline constexpr uint32_t kDefaultLocalPref = 100;

enum class Origin : uint8_t { igp, egp, incomplete };

struct AsSegment {
  enum class Type : uint8_t { set = 1, sequence = 2 };  // as on the wire

  Type type = Type::sequence;
  absl::InlinedVector<Asn, 12> asns;  // may be more than the 255 that fit a segment on the wire

  bool operator==(const AsSegment&) const = default;
};

struct AsPath {
  absl::InlinedVector<AsSegment, 1> segments;

  void prepend(Asn asn);
  [[nodiscard]] size_t length() const;  // a set counts as one
  [[nodiscard]] size_t count(Asn asn) const;
  [[nodiscard]] Asn neighbour() const;  // zero unless it starts with a sequence

  bool operator==(const AsPath&) const = default;
};

struct Aggregator {
  Asn asn = 0;
  Ipv4Address address;

  bool operator==(const Aggregator&) const = default;
};

struct Attributes {
  Origin origin = Origin::igp;
  bool atomic_aggregate = false;
  std::optional<uint32_t> med;
  std::optional<uint32_t> local_pref;
  std::optional<Aggregator> aggregator;
  AsPath as_path;
  absl::InlinedVector<Community, 8> communities;
  absl::InlinedVector<ExtendedCommunity, 4> extended_communities;
  absl::InlinedVector<LargeCommunity, 2> large_communities;
  Buffer unknown;  // optional transitive attributes that we only pass on, whole, as on the wire

  [[nodiscard]] bool has(Community community) const;
  [[nodiscard]] bool has(ExtendedCommunity community) const;
  [[nodiscard]] bool has(const LargeCommunity& community) const;

  // Unless it is there already.
  void add(Community community);
  void add(ExtendedCommunity community);
  void add(const LargeCommunity& community);

  // Does what a policy's terms have set.
  void apply(const config::Set& edit);

  bool operator==(const Attributes&) const = default;
};

// Makes `edit` do in one step what it did and then what `then` does.
void compose(config::Set& edit, const config::Set& then);

// Whether the attributes would have the community after the edit.
bool carries(const Attributes& attributes, const config::Set& edit, Community community);

// As policies see it: "64500 64501 {1,2}".
std::string to_string(const AsPath& path);

}  // namespace perch::routing

#pragma once

#include <absl/container/inlined_vector.h>

#include "bgp/message.h"
#include "bgp/nlri.h"

namespace perch::bgp {

// Leaves room for the lengths, the longest MP_REACH_NLRI header and one prefix.
inline constexpr size_t kMaxAttributeBytes = kMaxMessageBytes - kHeaderBytes - 4 - 33 - 28;

// Where UPDATEs have their next hops. Those are all that differs between routers that are sent the same
// routes.
class NextHopPlaces {
 public:
  void add(Family family, size_t offset) { offsets_[family == Family::ipv6].push_back(offset); }
  [[nodiscard]] bool has(Family family) const { return !offsets_[family == Family::ipv6].empty(); }
  // It must be as long as the one that it replaces.
  void fill(MutableBytes messages, Family family, const IpAddress& next_hop) const;

 private:
  std::array<absl::InlinedVector<size_t, 8>, 2> offsets_;
};

// Appends UPDATEs of one kind for one peer, as many as the prefixes need.
class UpdateWriter {
 public:
  // A VPN route's `next_hop` may be of either family; `tag` matters only to such routes.
  UpdateWriter(Buffer& out, AfiSafi kind, const IpAddress& next_hop, VpnTag tag = {},
               NextHopPlaces* places = nullptr)
      : out_(out), kind_(kind), next_hop_(next_hop), tag_(tag), places_(places) {}

  // `attributes` are from encode_attributes(), and no longer than kMaxAttributeBytes. `prefixes` are packed.
  void announce(Bytes attributes, Bytes prefixes);
  // For BMP, which has no limit of its own: a prefix that does not fit a message gets a longer one.
  void announce_at_any_length(Bytes attributes, Bytes prefixes);
  void withdraw(Bytes prefixes);

 private:
  struct Fitted {
    Bytes prefixes;
    size_t bytes = 0;
  };

  Fitted take_what_fits(Bytes& prefixes, size_t other_bytes) const;
  void note_place(const uint8_t* next_hop) const;
  void announce_plain(Bytes attributes, Bytes& prefixes);
  void announce_multiprotocol(Bytes attributes, Bytes& prefixes);
  void withdraw_plain(Bytes& prefixes);
  void withdraw_multiprotocol(Bytes& prefixes);

  Buffer& out_;
  AfiSafi kind_;
  IpAddress next_hop_;
  VpnTag tag_;
  NextHopPlaces* places_;
};

void encode_end_of_rib(Buffer& out, AfiSafi kind);

// One for each family that carries routes, which RT constraint does not.
void encode_ends_of_rib(Buffer& out, AfiSafiSet families);

// Asks a reflector for the routes that carry `target`, or takes that back (RFC 4684, 4).
void encode_membership(Buffer& out, config::Asn asn, config::ExtendedCommunity target, Ipv4Address next_hop);
void encode_membership_withdrawal(Buffer& out, config::Asn asn, config::ExtendedCommunity target);

}  // namespace perch::bgp

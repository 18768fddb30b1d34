#pragma once

// Decodes an UPDATE, and judges what is wrong with it as RFC 7606 says.

#include "bgp/attribute.h"
#include "bgp/encapsulation.h"
#include "bgp/message.h"
#include "bgp/nlri.h"
#include "routing/attributes.h"

namespace perch::bgp {

// What the OPENs have settled about a session's UPDATEs.
struct Dialect {
  AfiSafiSet families;  // routes of any other are ignored
  bool four_byte_as = true;
  bool internal = false;
};

// The remedies of RFC 7606, 2, that spare the session. The gravest counts.
enum class Damage : uint8_t { none, attribute_discarded, treat_as_withdraw };

struct Announcement {
  NlriList nlri;
  IpAddress next_hop;                   // an IPv4-mapped one as IPv4
  std::optional<IpAddress> link_local;  // RFC 2545, 3
};

// The first of each pair is from the fields of RFC 4271, the second from the attributes of RFC 4760.
struct Update {
  std::array<NlriList, 2> withdrawn;
  std::array<Announcement, 2> announced;
  routing::Attributes attributes;
  std::optional<Ipv4Address> originator_id;
  uint16_t cluster_list_length = 0;
  NamedTunnels tunnels = NamedTunnels::none;
  std::optional<AfiSafi> end_of_rib;
  bool has_memberships = false;  // see membership.h
  Damage damage = Damage::none;
  AttributeType damaged{};

  [[nodiscard]] size_t prefixes() const {
    return withdrawn[0].size() + withdrawn[1].size() + announced[0].nlri.size() + announced[1].nlri.size();
  }
};

// Overwrites `update`, whose memory is used again. Returns the error if the session must be reset.
[[nodiscard]] std::optional<Notification> decode_update(Bytes body, const Dialect& dialect, Update& update);

}  // namespace perch::bgp

// Section numbers are those of RFC 7606, unless another is named.

#include "bgp/update.h"

#include <bitset>

#include "bgp/as_path.h"

namespace perch::bgp {
namespace {

using Type = AttributeType;

constexpr size_t kPlain = 0;
constexpr size_t kMultiprotocol = 1;
constexpr size_t kRdBytes = 8;

IpAddress read_ipv6_next_hop(Reader& in) {
  constexpr std::array<uint8_t, 12> kMapped{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};  // RFC 4291, 2.5.5.2
  const IpAddress address = IpAddress::from(Family::ipv6, in.take(16));
  if (!std::ranges::equal(address.bytes().first(kMapped.size()), kMapped)) return address;
  return IpAddress::from(Family::ipv4, address.bytes().last(4));
}

// RFC 7606, 7.11: a next hop of the wrong length leaves us unsure where the prefixes start. A VPN route's
// may be of either family, as reflectors pass on other PEs' IPv6 next hops (RFC 8950) though we do not ask.
bool read_next_hop(Reader in, AfiSafi kind, Announcement& announcement) {
  const size_t rd_bytes = is_vpn(kind) ? kRdBytes : 0;
  in.skip(rd_bytes);
  const bool is_ipv4 = is_vpn(kind) ? in.remaining() == address_bytes(Family::ipv4) : kind == AfiSafi::ipv4;
  if (is_ipv4) {
    announcement.next_hop = IpAddress::from(Family::ipv4, in.take(4));
  } else {
    announcement.next_hop = read_ipv6_next_hop(in);
    if (!in.empty()) {
      in.skip(rd_bytes);
      announcement.link_local = read_ipv6_next_hop(in);
    }
  }
  return in.ok() && in.empty();
}

// RFC 7606, 7.8, 7.14 and RFC 8092, 6.
template <class List>
bool read_list(Bytes value, List& list, const auto& read_one) {
  if (value.empty() || value.size() % sizeof(typename List::value_type) != 0) return false;
  for (Reader in(value); !in.empty();) list.push_back(read_one(in));
  return true;
}

bool read_number(Bytes value, std::optional<uint32_t>& number) {
  if (value.size() != 4) return false;
  number = Reader(value).u32();
  return true;
}

std::optional<routing::Aggregator> read_aggregator(Bytes value, bool four_byte_as) {
  Reader in(value);
  const routing::Aggregator aggregator{four_byte_as ? in.u32() : in.u16(), {in.u32()}};
  if (!in.ok() || !in.empty() || aggregator.asn == 0) return std::nullopt;
  return aggregator;
}

// These have no bearing on which route wins (RFC 7606, 7.6 and 7.7; RFC 6793, 6).
bool is_dispensable(Type type) {
  return type == Type::atomic_aggregate || type == Type::aggregator || type == Type::as4_path ||
         type == Type::as4_aggregator;
}

// With these a customer could name a VPN, a label or a tunnel to the rest of the backbone.
bool steers_the_backbone(Type type) {
  return type == Type::pmsi_tunnel || type == Type::tunnel_encapsulation ||
         type == Type::ipv6_extended_communities || type == Type::prefix_sid || type == Type::attribute_set;
}

// Of those, two have a form that we must check all the same (7.15 and 7.16).
bool is_well_framed(const Attribute& attribute) {
  constexpr size_t kIpv6CommunityBytes = 20;
  if (attribute.type == Type::ipv6_extended_communities) {
    return !attribute.value.empty() && attribute.value.size() % kIpv6CommunityBytes == 0;
  }
  if (attribute.type != Type::attribute_set) return true;
  Reader in(attribute.value);
  in.skip(sizeof(config::Asn));
  while (in.ok() && !in.empty()) {
    const Type inner = read_attribute(in).type;
    if (inner == Type::mp_reach || inner == Type::mp_unreach) return false;  // RFC 6368, 5
  }
  return in.ok();
}

// Discarded from an external peer, whatever they hold (7.5, 7.9 and 7.10).
bool is_internal(Type type) {
  return type == Type::local_pref || type == Type::originator_id || type == Type::cluster_list;
}

class UpdateDecoder {
 public:
  UpdateDecoder(const Dialect& dialect, Update& update) : dialect_(dialect), update_(update) {}

  std::optional<Notification> decode(Bytes body) {
    Reader in(body);
    const Bytes withdrawn = in.take(in.u16());
    const Bytes attributes = in.take(in.u16());
    const Bytes announced = in.rest();
    if (!in.ok()) return Notification{ErrorCode::malformed_attribute_list};  // 3.b
    if (!read_plain(withdrawn, update_.withdrawn[kPlain]) ||
        !read_plain(announced, update_.announced[kPlain].nlri)) {
      return Notification{ErrorCode::invalid_network};  // 5.3
    }
    next_hop_needed_ = !announced.empty();
    if (auto error = read_attributes(Reader(attributes))) return error;

    const bool announces = !announced.empty() || seen(Type::mp_reach);
    if (announces) check_mandatory();
    // 5.2: with nothing to withdraw, we cannot be sure that we have found the prefixes.
    if (!announces && update_.damage == Damage::treat_as_withdraw) {
      return Notification{ErrorCode::malformed_attribute_list};
    }
    if (!dialect_.four_byte_as) restore_four_byte_numbers();
    if (dialect_.internal) find_tunnels();
    if (withdrawn.empty() && !announces) find_end_of_rib();
    return std::nullopt;
  }

 private:
  bool read_plain(Bytes field, NlriList& list) const {
    return !dialect_.families.has(AfiSafi::ipv4) || list.decode(AfiSafi::ipv4, field);
  }

  std::optional<Notification> read_attributes(Reader in) {
    while (!in.empty()) {
      const Bytes start = in.rest();
      const Attribute attribute = read_attribute(in);
      const bool multiprotocol = attribute.type == Type::mp_reach || attribute.type == Type::mp_unreach;
      const bool repeated = seen(attribute.type);
      if (multiprotocol && (repeated || !in.ok())) return Notification{ErrorCode::malformed_attribute_list};
      if (!in.ok()) {
        note(Damage::treat_as_withdraw, attribute.type);  // 4
      } else if (repeated) {
        note(Damage::attribute_discarded, attribute.type);  // 3.g
      } else if (const auto error = read(attribute)) {
        return Notification{*error, copy_of(start.first(start.size() - in.remaining()))};
      }
    }
    return std::nullopt;
  }

  std::optional<ErrorCode> read(const Attribute& attribute) {
    const Type type = attribute.type;
    seen_.set(raw(type));
    if (category_of(type) == 0) return read_unknown(attribute);
    if (is_out_of_place(type)) return std::nullopt;
    const bool flags_right = (attribute.flags & (kOptional | kTransitive)) == category_of(type);  // 3.c
    if (type == Type::mp_reach || type == Type::mp_unreach) {
      const Reader value(attribute.value);
      const bool parsed = type == Type::mp_reach ? read_mp_reach(value) : read_mp_unreach(value);
      if (!parsed || !flags_right) return ErrorCode::optional_attribute_error;  // 5.3
    } else if (is_internal(type) && !dialect_.internal) {
      note(Damage::attribute_discarded, type);
    } else if (!flags_right || !read_value(type, attribute.value)) {
      note(is_dispensable(type) ? Damage::attribute_discarded : Damage::treat_as_withdraw, type);
    }
    return std::nullopt;
  }

  // Ignored, whatever they hold: RFC 4760, 3; RFC 6793, 4.1.
  [[nodiscard]] bool is_out_of_place(Type type) const {
    if (type == Type::next_hop) return !next_hop_needed_;
    return (type == Type::as4_path || type == Type::as4_aggregator) && dialect_.four_byte_as;
  }

  std::optional<ErrorCode> read_unknown(const Attribute& attribute) {
    if ((attribute.flags & kOptional) == 0) return ErrorCode::unrecognised_well_known;
    if (attribute.type == Type::tunnel_encapsulation && dialect_.internal) {
      tunnel_attribute_ = attribute.value;
      return std::nullopt;
    }
    if (steers_the_backbone(attribute.type)) {
      note(is_well_framed(attribute) ? Damage::attribute_discarded : Damage::treat_as_withdraw,
           attribute.type);
      return std::nullopt;
    }
    if ((attribute.flags & kTransitive) == 0) return std::nullopt;
    add_attribute(update_.attributes.unknown, kOptional | kTransitive | kPartial, attribute.type,
                  attribute.value.size())
        .bytes(attribute.value);
    return std::nullopt;
  }

  // RFC 7606, 7.
  bool read_value(Type type, Bytes value) {
    routing::Attributes& attributes = update_.attributes;
    switch (type) {
      case Type::origin:
        attributes.origin = routing::Origin{Reader(value).u8()};
        return value.size() == 1 && attributes.origin <= routing::Origin::incomplete;
      case Type::as_path:
        return decode_as_path(value, dialect_.four_byte_as, attributes.as_path);
      case Type::next_hop:
        return read_next_hop(Reader(value), AfiSafi::ipv4, update_.announced[kPlain]);
      case Type::med:
        return read_number(value, attributes.med);
      case Type::local_pref:
        return read_number(value, attributes.local_pref);
      case Type::atomic_aggregate:
        return attributes.atomic_aggregate = value.empty();
      case Type::aggregator:
        return (attributes.aggregator = read_aggregator(value, dialect_.four_byte_as)).has_value();
      case Type::as4_aggregator:
        return (as4_aggregator_ = read_aggregator(value, true)).has_value();
      case Type::as4_path:
        return has_as4_path_ = decode_as_path(value, true, as4_path_);
      case Type::originator_id:
        update_.originator_id = {Reader(value).u32()};
        return value.size() == 4;
      case Type::cluster_list:
        update_.cluster_list_length = static_cast<uint16_t>(value.size() / 4);
        return !value.empty() && value.size() % 4 == 0;
      default:
        return read_communities(type, value);
    }
  }

  bool read_communities(Type type, Bytes value) {
    routing::Attributes& attributes = update_.attributes;
    if (type == Type::communities) {
      return read_list(value, attributes.communities, [](Reader& in) { return config::Community{in.u32()}; });
    }
    if (type == Type::extended_communities) {
      return read_list(value, attributes.extended_communities,
                       [](Reader& in) { return config::ExtendedCommunity{in.u64()}; });
    }
    return read_list(value, attributes.large_communities, [](Reader& in) {
      return config::LargeCommunity{in.u32(), in.u32(), in.u32()};
    });
  }

  std::optional<AfiSafi> read_negotiated_kind(Reader& in) {
    const uint16_t afi = in.u16();
    const auto kind = afi_safi(afi, in.u8());
    update_.has_memberships |= kind == AfiSafi::rt_constraint;
    return kind && dialect_.families.has(*kind) ? kind : std::nullopt;
  }

  bool read_mp_reach(Reader in) {
    const auto kind = read_negotiated_kind(in);
    const Reader next_hop(in.take(in.u8()));
    in.skip(1);
    if (!in.ok()) return false;
    if (!kind || kind == AfiSafi::rt_constraint) return true;
    Announcement& announcement = update_.announced[kMultiprotocol];
    return read_next_hop(next_hop, *kind, announcement) && announcement.nlri.decode(*kind, in.rest());
  }

  bool read_mp_unreach(Reader in) {
    const auto kind = read_negotiated_kind(in);
    if (!in.ok()) return false;
    if (in.empty()) empty_withdrawal_ = kind;
    return !kind || update_.withdrawn[kMultiprotocol].decode(*kind, in.rest(), NlriList::Use::withdrawal);
  }

  // 3.d. LOCAL_PREF has a default, so its absence does no harm.
  void check_mandatory() {
    if (!seen(Type::origin)) note(Damage::treat_as_withdraw, Type::origin);
    if (!seen(Type::as_path)) note(Damage::treat_as_withdraw, Type::as_path);
    if (next_hop_needed_ && !seen(Type::next_hop)) note(Damage::treat_as_withdraw, Type::next_hop);
  }

  // RFC 6793, 4.2.3.
  void restore_four_byte_numbers() {
    routing::Attributes& attributes = update_.attributes;
    if (attributes.aggregator && as4_aggregator_) {
      if (attributes.aggregator->asn != config::kAsTrans) return;
      attributes.aggregator = as4_aggregator_;
    }
    if (has_as4_path_) merge_as4_path(attributes.as_path, as4_path_);
  }

  void find_tunnels() {
    update_.tunnels = tunnels_in_communities(update_.attributes.extended_communities);
    if (!tunnel_attribute_) return;
    const IpAddress& next_hop = update_.announced[kMultiprotocol].next_hop;
    update_.tunnels = std::max(update_.tunnels, tunnels_in_attribute(*tunnel_attribute_, next_hop));
  }

  // RFC 4724, 2.
  void find_end_of_rib() {
    if (seen_.none() && dialect_.families.has(AfiSafi::ipv4)) update_.end_of_rib = AfiSafi::ipv4;
    if (seen_.count() == 1) update_.end_of_rib = empty_withdrawal_;
  }

  void note(Damage damage, Type type) {
    if (damage <= update_.damage) return;
    update_.damage = damage;
    update_.damaged = type;
  }

  [[nodiscard]] bool seen(Type type) const { return seen_[raw(type)]; }

  const Dialect& dialect_;
  Update& update_;
  std::bitset<256> seen_;
  bool next_hop_needed_ = false;
  bool has_as4_path_ = false;
  routing::AsPath as4_path_;
  std::optional<routing::Aggregator> as4_aggregator_;
  std::optional<AfiSafi> empty_withdrawal_;
  std::optional<Bytes> tunnel_attribute_;
};

void clear(Update& update) {
  for (NlriList& list : update.withdrawn) list.clear();
  for (Announcement& announcement : update.announced) {
    announcement.nlri.clear();
    announcement.link_local.reset();
  }
  update.attributes = {};
  update.originator_id.reset();
  update.cluster_list_length = 0;
  update.tunnels = NamedTunnels::none;
  update.end_of_rib.reset();
  update.has_memberships = false;
  update.damage = Damage::none;
}

}  // namespace

std::optional<Notification> decode_update(Bytes body, const Dialect& dialect, Update& update) {
  clear(update);
  return UpdateDecoder(dialect, update).decode(body);
}

}  // namespace perch::bgp

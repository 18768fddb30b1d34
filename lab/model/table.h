#pragma once

// The routes of one VPN as they are at time 0, computed from its seed.
//
// Routes are numbered with IPv4 first. Within a family the backbone's come first and then each router's, so
// what a peer announces is a range. Runs of 1 to 25 routes, six on average, share their attributes.

#include "lab/model/plan.h"
#include "lab/model/policy.h"
#include "lab/model/prefix_space.h"

namespace perch::lab {

using RouteIndex = uint32_t;

// Counts the changes to a route. Each has attributes of its own, which carry its number.
using Variant = uint16_t;

struct RouteRange {
  RouteIndex begin = 0;
  RouteIndex end = 0;

  [[nodiscard]] uint32_t size() const { return end - begin; }
  [[nodiscard]] bool empty() const { return begin == end; }
};

// Who announces a route: the backbone, or one router of one of the VPN's members.
struct Origin {
  uint32_t member = 0;  // indexes CustomerPlan::vpn
  PeerIndex peer = 0;   // a reflector stands for the backbone

  [[nodiscard]] bool is_backbone() const { return is_reflector(peer); }
  bool operator==(const Origin&) const = default;
};

struct AttributeSet {
  RouteIndex first = 0;  // names it
  Origin origin;
  Tag tag = 0;
};

class Table {
 public:
  explicit Table(const CustomerPlan& customer);

  [[nodiscard]] uint32_t size() const { return ipv4_.size() + ipv6_.size(); }
  [[nodiscard]] Family family_of(RouteIndex route) const {
    return route < ipv4_.size() ? Family::ipv4 : Family::ipv6;
  }
  [[nodiscard]] ShortPrefix prefix_of(RouteIndex route) const;
  [[nodiscard]] std::optional<RouteIndex> find(const ShortPrefix& prefix) const;
  [[nodiscard]] AttributeSet set_of(RouteIndex route) const;

  [[nodiscard]] RouteRange routes_of(Family family) const {
    return {first_of(family), first_of(family) + space(family).size()};
  }
  [[nodiscard]] RouteRange routes_of(Family family, Origin origin) const;
  [[nodiscard]] RouteRange routes_of_member(Family family, uint32_t member) const;

  // Calls `visit(route)` for the routes that hold the address, longest first, until it returns true.
  template <class Visit>
  void covering(const ShortPrefix& address, Visit&& visit) const {
    const RouteIndex first = first_of(address.family);
    space(address.family).covering(address.bits, [&](uint32_t number) { return visit(first + number); });
  }

  [[nodiscard]] const Policy& import_policy() const { return import_; }
  [[nodiscard]] const Policy& export_policy() const { return export_; }

  // As its origin sends it.
  [[nodiscard]] Attributes announced(const AttributeSet& set, Variant variant) const;
  // As a sandbox holds it, and tells the reflectors.
  [[nodiscard]] Attributes imported(const AttributeSet& set, Variant variant, uint8_t prefix_length) const;
  // As a sandbox tells its customer routers.
  [[nodiscard]] Attributes exported(const AttributeSet& set, Variant variant, uint8_t prefix_length) const;

  // Routes with equal keys have equal attributes, wherever they are seen.
  [[nodiscard]] uint64_t attributes_key(const AttributeSet& set, Variant variant,
                                        uint8_t prefix_length) const {
    return uint64_t{set.first} << 32 | uint64_t{variant} << 8 |
           (import_.marks(prefix_length) ? prefix_length : 0);
  }

  static Variant variant_in(const Attributes& attributes);

 private:
  [[nodiscard]] const PrefixSpace& space(Family family) const {
    return family == Family::ipv4 ? ipv4_ : ipv6_;
  }
  [[nodiscard]] RouteIndex first_of(Family family) const { return family == Family::ipv4 ? 0 : ipv4_.size(); }
  [[nodiscard]] RouteIndex first_of_router(Family family, uint32_t router) const;

  uint64_t seed_;
  uint32_t routers_;      // of one member
  uint32_t all_routers_;  // of all
  bool behind_asbrs_;
  uint32_t tags_;
  PrefixSpace ipv6_;
  PrefixSpace ipv4_;
  std::array<uint32_t, 2> from_backbone_{};  // by family
  Policy import_;
  Policy export_;
};

}  // namespace perch::lab

#pragma once

// A route source is a part of a config that lets routes into the table, with the conditions on which it does.
// A config that has all the sources of another forbids no route that the other allowed.
//
// A gate does not know a route's source. It knows the prefix and the next hops, so a source that is gone or
// has changed takes with it the routes that could have come from it. A change of a
// neighbour's import policy takes only those that a changed term could match by their prefix.

#include <map>

#include "config/site.h"
#include "fib/forbidden.h"
#include "io/tables/policy_outline.h"

namespace perch::io {

// The routes that could have come from a source.
struct RouteScope {
  enum class Kind : uint8_t {
    all,
    vpn,
    internet,
    blackholes,
    subnet,        // those that lead into `prefix` on `circuit`
    neighbour,     // those that lead to a router on `circuit`, unless to another neighbour than `address`
    static_route,  // `prefix`, by `address` on `circuit`, or with neither if it discards
    next_hop,      // those that lead to `address` on `circuit`
  };

  Kind kind = Kind::all;
  Vni circuit{};
  IpAddress address;
  Prefix prefix;

  auto operator<=>(const RouteScope&) const = default;
};

struct RouteSource {
  RouteScope scope;
  size_t conditions = 0;  // their digest
  size_t policy = 0;      // the digest of a neighbour's import policy, which `conditions` leaves out

  auto operator<=>(const RouteSource&) const = default;
};

// Those of one customer's config, and those that its earlier configs have lost.
class RouteSources {
 public:
  void configure(const config::Router& config);

  // The latest config that may forbid a route which the one before it allowed.
  [[nodiscard]] Revision narrowed_in() const { return narrowed_in_; }

  // Of a table that has been through that config. Nothing if any of its entries may be.
  [[nodiscard]] std::optional<fib::Forbidden> forbidden_since(Revision revision) const;

  // In order. Such a table may have routes and PEs that were taken away before these circuits came, or with
  // them.
  [[nodiscard]] std::vector<Vni> dark_circuits(Revision of_table) const;

  // Saves memory. What the configs up to that one have lost then counts as the loss of everything.
  void forget_details_through(Revision revision);

 private:
  using Policies = std::map<size_t, PolicyOutline>;  // by digest

  // Adds to `changed_prefixes_`, or returns false if the two may differ for any prefix or for too many.
  bool note_change(const PolicyOutline& before, const PolicyOutline& after, Revision revision);

  std::vector<RouteSource> sources_;     // in order
  Policies policies_;                    // of those
  std::map<RouteScope, Revision> lost_;  // and the latest config that lost it
  // Those of `lost_` that are not here are lost only for `changed_prefixes_`.
  std::map<RouteScope, Revision> wholly_lost_;
  std::vector<std::pair<config::PrefixRange, Revision>> changed_prefixes_;
  std::vector<std::pair<Vni, Revision>> circuits_;  // in order, with `narrowed_in_` as it was when each came
  Revision all_lost_in_{};
  Revision narrowed_in_{};
};

}  // namespace perch::io

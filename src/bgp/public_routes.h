#pragma once

// What a sandbox exports to the VPN that is the Internet (config/internet.h): a customer's public prefixes,
// or all the routes of a gateway.
//
// They are copies of the UPDATEs that a border is sent anyway, under another RD, label and target. So they
// need no export view of their own, and `vpn.export_policy` applies to them.

#include "bgp/advertisement.h"
#include "config/internet.h"
#include "routing/export_view.h"

namespace perch::bgp {

// For one session to a reflector.
class PublicRoutes {
 public:
  // Returns whether the table must be sent again, until on_refreshed().
  bool configure(const config::Router& before, const config::Router& after);
  void on_refreshed() {
    former_.clear();
    has_left_its_vpn_ = false;
  }

  // Whether the table must be sent again, as there is now room for a blackhole route that was withheld. The
  // room is shared with `sibling`, the session to the other border.
  bool take_refresh_request(const PublicRoutes& sibling);

  // It has become a gateway, which has no VPN of its own, and the peer may still hold routes of that.
  [[nodiscard]] bool has_left_its_vpn() const { return has_left_its_vpn_; }

  // Appends the UPDATEs that follow from `batch`.
  void write(const config::Router& config, const routing::Batch& batch, const PublicRoutes& sibling,
             Buffer& out);
  // Amends a `row` that has a route's attributes for its VPN by what write() makes of them.
  void explain(const config::Router& config, const Prefix& prefix, Advertisement& row) const;
  // Whether config::presence_prefix() is to be announced or withdrawn. It stands in while none of the listed
  // prefixes, or of a gateway's default routes, is exported.
  [[nodiscard]] bool is_presence_outdated(const config::Router& config) const;
  void write_presence(const config::Router& config, routing::Rewrite rewrite, Buffer& out);
  // Brings the claims up to date; see config::kClaimTarget. That of a former prefix outlasts its routes.
  void write_claims(const config::Router& config, bool has_withdrawn_former_routes, Buffer& out);

  template <class Archive>
  void fields(Archive& archive) {
    archive(former_, blackholes_, has_left_its_vpn_, has_withheld_blackhole_);
    archive.advisory(whole_, presence_, claims_, claimant_);
  }

 private:
  [[nodiscard]] bool has_room_for_blackhole(const PublicRoutes& sibling) const;
  bool admit_blackhole(const Prefix& host, const PublicRoutes& sibling);
  [[nodiscard]] std::optional<config::ExtendedCommunity> due_presence(const config::Router& config) const;

  std::vector<Prefix> former_;      // within these, the border may hold routes from an earlier config
  std::vector<Prefix> blackholes_;  // exported, though too long to be exported otherwise
  bool has_left_its_vpn_ = false;
  bool has_withheld_blackhole_ = false;
  std::vector<Prefix> whole_;                          // the listed prefixes that are exported as they stand
  std::optional<config::ExtendedCommunity> presence_;  // its target, while it is announced
  std::vector<Prefix> claims_;                         // that are announced
  std::string claimant_;                               // the tenant that they name
};

}  // namespace perch::bgp

#pragma once

// What the config says about one peer, in the terms of the session and of the table.

#include "bgp/session.h"
#include "config/site.h"
#include "routing/table.h"

namespace perch::bgp {

// The customer's addresses may overlap the backbone's, so an address alone names no peer.
struct PeerKey {
  Vni circuit{};
  IpAddress address;

  auto operator<=>(const PeerKey&) const = default;
};

// A view into a config, which must outlive it.
class PeerConfig {
 public:
  PeerConfig() = default;  // of a peer that is no longer configured

  // The customer's neighbours and the site's reflectors, in order of key.
  static std::vector<std::pair<PeerKey, PeerConfig>> all_of(const config::Router& router);

  [[nodiscard]] bool exists() const { return router_ != nullptr; }
  [[nodiscard]] bool is_reflector() const { return circuit_ == nullptr; }
  [[nodiscard]] const config::Router& router() const { return *router_; }
  // For a reflector, the defaults.
  [[nodiscard]] const config::Neighbour& neighbour() const { return *neighbour_; }

  [[nodiscard]] SessionSettings session_settings(const IpAddress& remote) const;
  [[nodiscard]] routing::ImportRules import_rules(const routing::Table& table) const;
  [[nodiscard]] routing::ExportView export_view(const routing::Table& table, const Channel& channel) const;

  // The next hop that we give the peer, if we have one for the family.
  [[nodiscard]] std::optional<IpAddress> own_next_hop(Family family) const;
  // Whether packets can be sent to a next hop that the peer has given us (RFC 4271, 6.3).
  [[nodiscard]] bool reaches(const IpAddress& next_hop) const;

 private:
  PeerConfig(const config::Router& router, const config::Neighbour& neighbour, const config::Circuit* circuit)
      : router_(&router), neighbour_(&neighbour), circuit_(circuit) {}

  void fill_in_reflector(SessionSettings& settings) const;
  void fill_in_neighbour(SessionSettings& settings) const;

  const config::Router* router_ = nullptr;
  const config::Neighbour* neighbour_ = nullptr;
  const config::Circuit* circuit_ = nullptr;
};

}  // namespace perch::bgp

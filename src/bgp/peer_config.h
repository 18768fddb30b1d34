#pragma once

// What the config says about one peer, in the terms of the session and of the table.

#include <functional>

#include "bgp/session.h"
#include "config/packed.h"
#include "routing/table.h"

namespace perch::bgp {

// The customer's addresses may overlap the backbone's, so an address alone names no peer.
struct PeerKey {
  Vni circuit{};
  IpAddress address;

  [[nodiscard]] uint32_t digest() const;     // the same on every node
  [[nodiscard]] std::string cursor() const;  // for a page that begins here
  auto operator<=>(const PeerKey&) const = default;
};

// A view into a config, which must outlive it.
class PeerConfig {
 public:
  PeerConfig() = default;  // of a peer that is no longer configured

  // The customer's neighbours and the site's reflectors, its borders among them, in order of key. Of other
  // pairs' borders it has only those that `is_kept`.
  static std::vector<std::pair<PeerKey, PeerConfig>> all_of(
      const config::Packed& config, const std::function<bool(const PeerKey&)>& is_kept = {});

  [[nodiscard]] bool exists() const { return config_ != nullptr; }
  [[nodiscard]] bool is_reflector() const { return circuit_ == kCore; }
  [[nodiscard]] bool is_border() const { return is_reflector() && neighbour_ == kBorder; }
  [[nodiscard]] const config::Router& router() const { return config_->outline(); }
  // Unpacks it. For a reflector, the defaults.
  [[nodiscard]] config::Neighbour neighbour() const;
  // Whether more prefixes than the limit end the session.
  [[nodiscard]] bool limits_prefixes() const { return prefix_limit_ != kNoLimit; }
  [[nodiscard]] uint32_t prefix_limit() const { return prefix_limit_; }

  // An echo of our own route passes the check of its AS path if the line has `allowas_in`, or if it left
  // under another line's `local_as`. That number may also be a real network's, so the echo is known by this
  // Route Origin community (RFC 4360, 5) instead. A line that is open to neither has none.
  [[nodiscard]] std::optional<config::ExtendedCommunity> loop_mark() const;
  [[nodiscard]] bool sends_loop_mark() const;

  [[nodiscard]] SessionSettings session_settings(const IpAddress& remote) const;
  [[nodiscard]] routing::ImportRules import_rules(const routing::Table& table) const;
  [[nodiscard]] routing::ExportView export_view(const routing::Table& table, const Channel& channel) const;

  // Ours, on a customer router's circuit.
  [[nodiscard]] std::span<const Prefix> addresses() const { return circuit().addresses; }
  // The next hop that we give the peer, if we have one for the family.
  [[nodiscard]] std::optional<IpAddress> own_next_hop(Family family) const;
  // Whether packets can be sent to a next hop that the peer has given us (RFC 4271, 6.3).
  [[nodiscard]] bool reaches(const IpAddress& next_hop, bool is_multihop) const;

 private:
  static constexpr uint32_t kNoLimit = UINT32_MAX;
  static constexpr uint16_t kCore = UINT16_MAX;
  static constexpr uint16_t kBorder = UINT16_MAX;  // in `neighbour_`, of a reflector

  [[nodiscard]] const config::Packed::Circuit& circuit() const { return config_->circuits()[circuit_]; }
  void fill_in_reflector(SessionSettings& settings) const;
  void fill_in_neighbour(SessionSettings& settings, const config::Neighbour& neighbour) const;

  const config::Packed* config_ = nullptr;
  uint16_t circuit_ = kCore;
  uint16_t neighbour_ = 0;
  uint32_t prefix_limit_ = kNoLimit;
};

std::vector<routing::AsbrImports> asbr_imports(const config::Router& router);

}  // namespace perch::bgp

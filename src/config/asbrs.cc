#include "config/asbrs.h"

#include "config/route_targets.h"

namespace perch::config {
namespace {

std::vector<Ipv4Address> asbrs_where(const Site& site, const auto& holds) {
  std::vector<Ipv4Address> addresses;
  if (!site.borders) return addresses;
  for (const BorderPeer& peer : site.borders->peers) {
    if (peer.role == PeerRole::asbr && holds(peer)) addresses.push_back(peer.address);
  }
  return addresses;
}

std::vector<ExtendedCommunity> those_that_cross(const BorderPeer& asbr, const Customer& customer,
                                                std::vector<ExtendedCommunity> targets) {
  if (!customer.vpn.external || asbr.shutdown) return {};
  std::erase_if(targets, [&](ExtendedCommunity target) { return !covers(asbr.targets, target); });
  return targets;
}

}  // namespace

const BorderPeer* asbr_at(const Site& site, Ipv4Address address) {
  if (!site.borders) return nullptr;
  const auto found = std::ranges::find(site.borders->peers, address, &BorderPeer::address);
  return found != site.borders->peers.end() && found->role == PeerRole::asbr ? &*found : nullptr;
}

std::vector<Ipv4Address> asbrs_of(const Site& site) {
  return asbrs_where(site, [](const BorderPeer& /*asbr*/) { return true; });
}

std::vector<Ipv4Address> asbrs_that_may_send(const Router& router) {
  return asbrs_where(router.site, [&](const BorderPeer& asbr) {
    return !those_that_cross(asbr, router.customer, targets_sent_by(router.customer)).empty();
  });
}

std::vector<Ipv4Address> asbrs_that_may_receive(const Router& router) {
  return asbrs_where(router.site, [&](const BorderPeer& asbr) {
    return !targets_imported_from(asbr, router.customer).empty();
  });
}

bool covers(std::span<const TargetRange> ranges, ExtendedCommunity target) {
  return std::ranges::any_of(ranges, [&](TargetRange range) { return range.covers(target); });
}

std::vector<ExtendedCommunity> targets_imported_from(const BorderPeer& asbr, const Customer& customer) {
  return those_that_cross(asbr, customer, customer.vpn.import_targets);
}

void keep_only_asbrs(Borders& borders) {
  std::erase_if(borders.peers, [](const BorderPeer& peer) { return peer.role != PeerRole::asbr; });
  for (BorderPeer& peer : borders.peers) {
    peer = {.address = peer.address,
            .role = peer.role,
            .shutdown = peer.shutdown,
            .asn = peer.asn,
            .targets = peer.targets};
  }
}

}  // namespace perch::config

#include "config/asbrs.h"
#include "config/checker.h"
#include "config/internet.h"

namespace perch::config {
namespace {

constexpr size_t kMaxPeers = 512;
constexpr size_t kMaxTargetRanges = 256;
constexpr uint8_t kLongestPoolWithBorders = 29;

void check_addresses(Checker& check, const Site& site, const std::vector<Ipv4Address>& addresses) {
  check.require(addresses.size() % kBorderIds.size() == 0, "addresses",
                "must have two entries for each pair, or be left out");
  check.require(addresses.size() <= site.borders->count(), "addresses",
                "has {} entries, but `pairs` is {}; give two entries for each pair, or leave them out",
                addresses.size(), site.borders->pair_count());
  std::set<Ipv4Address> seen;
  check.each("addresses", addresses, SIZE_MAX, [&](Ipv4Address address) {
    check.host_of("", IpAddress::from(address), site.core.subnet);
    check.unique("", seen, address);
    check.require(std::ranges::count(site.core.gateways, address) == 0, "", "{} is a gateway's", address);
    check.require(std::ranges::count(site.reflectors, address) == 0, "", "{} is a reflector's", address);
    check.require(!site.bmp || site.bmp->address != address, "", "{} is the BMP collector's", address);
  });
}

void check_target_range(Checker& check, const Borders& borders, TargetRange range) {
  std::vector<ExtendedCommunity> own{kClaimTarget};
  if (const auto& internet = borders.internet_targets)
    own.insert(own.end(), {internet->table, internet->defaults, internet->customers});
  for (const ExtendedCommunity target : own) {
    check.require(!range.covers(target), "",
                  "{} covers {}, which is for Internet access and stays in this AS", to_string(range),
                  to_string(target));
  }
}

void check_asbr(Checker& check, const Site& site, const BorderPeer& peer) {
  check.require(site.core.subnet.contains(IpAddress::from(peer.address)), "address",
                "{} is not on the core subnet, {}; labelled frames cross no router", peer.address,
                site.core.subnet);
  check.require(std::ranges::count(site.reflectors, peer.address) == 0, "address", "{} is a reflector's",
                peer.address);
  check.require(peer.asn != 0, "asn", "is needed for an ASBR");
  check.asn("asn", peer.asn);
  check.require(peer.asn != site.asn, "asn", "is the site's own; option B needs another AS");
  check.require(!peer.border, "border", "cannot be set for an ASBR: every border peers with it");
  check.require(!peer.targets.empty(), "targets",
                "must name the route targets that may cross to and from this ASBR, such as \"{}:*\"",
                peer.asn);
  check.each("targets", peer.targets, kMaxTargetRanges,
             [&](TargetRange range) { check_target_range(check, *site.borders, range); });
  check.max_prefix(peer.max_prefix);
  for (const Ipv4Address other : asbrs_of(site)) {
    check.require(other == peer.address || (other.value - peer.address.value) % kAsbrAddressesInAnRd != 0,
                  "address", "has the same last 13 bits as the ASBR {}; choose another", other);
  }
}

void check_peer(Checker& check, const Site& site, const BorderPeer& peer) {
  const IpAddress address = IpAddress::from(peer.address);
  check.unicast("address", address);
  if (site.core.subnet.contains(address)) check.host_of("address", address, site.core.subnet);
  check.require(!site.border_at(peer.address), "address",
                "{} is one of this site's own borders, which find each other by themselves", address);
  check.require(!site.core.sandbox_addresses.contains(address), "address",
                "{} is inside sandbox_addresses, {}", address, site.core.sandbox_addresses);
  check.require(peer.vpns == Vpns::external || peer.role == PeerRole::reflector, "vpns",
                "applies only to a reflector");
  check.require(peer.role != PeerRole::internet, "role",
                "cannot be `internet`: make that router a neighbour of a customer with `internet: gateway`");
  check.password("md5_password", peer.md5_password);
  check.bfd(peer.bfd);
  if (peer.role == PeerRole::asbr) return check_asbr(check, site, peer);
  for (const auto& [key, is_set] : {std::pair("asn", peer.asn != 0),
                                    {"targets", !peer.targets.empty()},
                                    {"max_prefix", peer.max_prefix.has_value()},
                                    {"graceful_shutdown", peer.graceful_shutdown}})
    check.require(!is_set, key, "applies only to a peer with `role: asbr`");
}

}  // namespace

bool has_borders_by_default(const Site& site) {
  return !site.borders && site.reflectors.empty() && !site.core.gateways.empty() &&
         site.core.sandbox_addresses.length <= kLongestPoolWithBorders;
}

void check_borders(Checker& check, const Site& site) {
  const Borders& borders = site.borders.value();
  check.require(
      !site.core.gateways.empty(), "core.gateways",
      "needs at least one in a site with borders: sandboxes reach them, and each other, through it");
  check.require(!borders.addresses.empty() || site.core.sandbox_addresses.length <= kLongestPoolWithBorders,
                "core.sandbox_addresses", "is too small to hold the borders too; set borders.addresses");
  check.within("borders", [&] {
    check.range("pairs", borders.pair_count(), 1, kMostPairs);
    if (!borders.addresses.empty()) check_addresses(check, site, borders.addresses);
    std::set<Ipv4Address> seen;
    check.each("peers", borders.peers, kMaxPeers, [&](const BorderPeer& peer) {
      check_peer(check, site, peer);
      check.unique("address", seen, peer.address);
    });
    check.require(asbrs_of(site).size() <= kMostAsbrs, "peers", "has {} ASBRs; the most is {}",
                  asbrs_of(site).size(), kMostAsbrs);
    if (const auto& targets = borders.internet_targets) {
      check.require(std::set{targets->table, targets->defaults, targets->customers}.size() == 3,
                    "internet_targets", "must be three different targets");
    }
    check.range("memory_mb", borders.memory_mb, 16, 1 << 20);
    check.password("client_password", borders.client_password);
  });
}

}  // namespace perch::config

#include "config/checker.h"

namespace perch::config {
namespace {

constexpr size_t kMaxPeers = 64;
constexpr size_t kMaxTargets = 256;  // which fit one UPDATE
constexpr size_t kMaxLearningPrefixes = 64;

void check_target(Checker& check, const EvpnTarget& rule) {
  check.range("first_vni", rule.first_vni, 1, kMaxVni);
  check.range("last_vni", rule.last_vni, rule.first_vni, kMaxVni);
  if (rule.asn) check.asn("asn", *rule.asn);
  check.require(!rule.target || (!rule.asn && rule.form == TargetForm::vni), "target",
                "cannot go with `asn` or `form`, which derive one");
}

}  // namespace

void check_evpn(Checker& check, const Evpn& evpn) {
  check.asn("asn", evpn.asn);
  check.require(!evpn.peers.empty(), "peers", "needs a leaf or a spine at least");
  std::vector<const EvpnPeer*> earlier;
  check.each("peers", evpn.peers, kMaxPeers, [&](const EvpnPeer& peer) {
    check.unicast("address", IpAddress::from(peer.address));
    const auto shares_a_session = [&](const EvpnPeer* other) {
      return other->address == peer.address &&
             (other->rack.empty() || peer.rack.empty() || other->rack == peer.rack);
    };
    check.require(std::ranges::none_of(earlier, shares_a_session), "address",
                  "{} is given twice for the same I/O nodes", peer.address);
    earlier.push_back(&peer);
    check.asn("asn", peer.asn);
    if (!peer.rack.empty()) check.name("rack", peer.rack);
    check.password("md5_password", peer.md5_password);
  });
  check.each("route_targets", evpn.route_targets, kMaxTargets,
             [&](const EvpnTarget& rule) { check_target(check, rule); });
  check.each("learning_switches", evpn.learning_switches, kMaxLearningPrefixes, [&](const Prefix& prefix) {
    check.require(prefix.family() == Family::ipv4, "", "must be IPv4");
    check.network("", prefix);
  });
  check.range("hold_s", evpn.hold_s, 3, UINT16_MAX);
}

}  // namespace perch::config

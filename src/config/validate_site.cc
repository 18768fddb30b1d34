#include "config/checker.h"
#include "config/validate.h"

namespace perch::config {
namespace {

constexpr size_t kMaxGateways = 256;
constexpr size_t kMaxReflectors = 8;
constexpr size_t kMaxRpkiCaches = 4;
constexpr size_t kMaxRdRanges = 256;

void check_core_address(Checker& check, std::string_view key, Ipv4Address address, const Core& core) {
  check.host_of(key, IpAddress::from(address), core.subnet);
  check.require(!core.sandbox_addresses.contains(IpAddress::from(address)), key,
                "{} is inside sandbox_addresses, {}", address, core.sandbox_addresses);
}

void check_core_routers(Checker& check, std::string_view key, const std::vector<Ipv4Address>& routers,
                        size_t most, const Core& core) {
  std::set<Ipv4Address> seen;
  check.each(key, routers, most, [&](Ipv4Address router) {
    check_core_address(check, "", router, core);
    check.unique("", seen, router);
  });
}

void check_core(Checker& check, const Core& core) {
  check.range("vni", raw(core.vni), 1, kMaxVni);
  check.switches(core.switches);
  check.require(core.subnet.family() == Family::ipv4, "subnet", "must be IPv4");
  check.network("subnet", core.subnet);
  check.network("sandbox_addresses", core.sandbox_addresses);
  check.require(core.subnet.contains(core.sandbox_addresses), "sandbox_addresses",
                "{} is not inside the subnet {}", core.sandbox_addresses, core.subnet);
  check.unicast("sandbox_addresses", core.sandbox_addresses.address);
  check_core_routers(check, "gateways", core.gateways, kMaxGateways, core);
  check.range("mtu", core.mtu, 1400, 9100);
  check.backbone_prefixes("remote_subnets", core.remote_subnets);
  check.backbone_prefixes("other_sandboxes", core.other_sandboxes);
}

// `rpki_caches` keeps routes with a forged origin out. It is off, as it needs a cache that the operator
// trusts. Set it if the site sells Internet access. See journal/origin-validation.md.
void check_rpki_caches(Checker& check, const std::vector<RpkiCache>& caches) {
  std::set<Endpoint> seen;
  check.each("rpki_caches", caches, kMaxRpkiCaches, [&](const RpkiCache& cache) {
    check.unicast("address", IpAddress::from(cache.address));
    check.range("port", cache.port, 1, UINT16_MAX);
    check.unique("address", seen, {cache.address, cache.port});
  });
}

}  // namespace

std::optional<Problem> validate(const Site& site) {
  Checker check;
  check.name("name", site.name);
  check.asn("asn", site.asn);
  check.within("core", [&] { check_core(check, site.core); });
  check_core_routers(check, "reflectors", site.reflectors, kMaxReflectors, site.core);
  if (site.borders) check_borders(check, site);
  // `evpn` tells the switches by BGP where each sandbox is. It is off, as it needs the fabric's peers, and a
  // failover then waits for the leaves. Set it if they do not learn from VXLAN. See journal/evpn.md.
  if (site.evpn) check.within("evpn", [&] { check_evpn(check, *site.evpn); });
  check.range("hold_s", site.hold_s, 3, UINT16_MAX);
  check.range("recovery_updates_per_s", site.recovery_updates_per_s, 1, UINT32_MAX);
  check.within("shared", [&] { check_shared(check, site.shared); });
  check_rpki_caches(check, site.rpki_caches);
  check.each("own_rds", site.own_rds, kMaxRdRanges, [](TargetRange) {});
  if (site.bmp) {
    check.within("bmp", [&] {
      check_core_address(check, "address", site.bmp->address, site.core);
      check.range("port", site.bmp->port, 1, UINT16_MAX);
    });
  }
  return check.problem();
}

std::optional<Problem> validate(const Router& router) {
  Site site = router.site;
  // router_of() has added the other pairs.
  if (site.borders)
    std::erase_if(site.borders->peers, [&](const BorderPeer& peer) { return site.border_at(peer.address); });
  if (auto problem = validate(site)) return problem;
  Checker check;
  check.allows_copies_of_shared = true;
  // No text harms a sandbox, and a host that refused what the owner runs would leave it with no shadow.
  check.allows_any_text = true;
  if (!router.border()) return check_customer(check, router.customer);
  if (router.own_borders().empty() ||
      router.own_borders()[raw(*router.border())] != router.customer.identity.address)
    return Problem{"identity.address", "is not the one that the site gives this border"};
  Customer unnamed = router.customer;
  unnamed.name = "border";
  return validate(unnamed);
}

}  // namespace perch::config

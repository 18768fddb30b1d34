#include "cli/configuring/asbr.h"

#include <set>

#include <absl/strings/str_replace.h>

#include "bgp/asbr_communities.h"
#include "cli/configuring/reflector_borders.h"
#include "cli/failure.h"
#include "config/text.h"

namespace perch::cli {
namespace {

// FRR cannot match a range, so that stands for all of its administrator's targets. The borders filter too.
std::string frr_pattern(config::TargetRange range) {
  const std::string text = absl::StrReplaceAll(config::to_string(range), {{".", "[.]"}, {"L", ""}});
  return "RT:" + (range.first == range.last ? text + "_" : text.substr(0, text.find(':') + 1));
}

std::string frr_filters(const std::string& name, const config::Site& site, const config::BorderPeer& asbr) {
  std::set<std::string> patterns;
  std::ranges::transform(asbr.targets, std::inserter(patterns, patterns.end()), frr_pattern);
  std::string out;
  for (const std::string& pattern : patterns)
    out += fmt::format("bgp extcommunity-list expanded {} permit {}\n", name, pattern);
  for (const uint32_t preference : {bgp::kLowPreference, bgp::kHighPreference}) {
    out += fmt::format(R"(bgp large-community-list standard {0}-{1} seq 5 permit {2}:{3}:{1}
route-map from-{0} permit {1}
 match extcommunity {0}
 match large-community {0}-{1}
 set local-preference {1}
exit
)",
                       name, preference, site.asn, bgp::kPreferenceFunction);
  }
  return out + fmt::format(R"(route-map from-{0} permit 1000
 match extcommunity {0}
exit
bgp large-community-list standard {0}-own seq 5 permit {1}:{2}:{3}
route-map to-{0} deny 10
 match large-community {0}-own
exit
route-map to-{0} permit 20
 match extcommunity {0}
 set ipv6 next-hop global ::ffff:{4}
exit
)",
                           name, site.asn, bgp::kSiteFunction, site.number, asbr.address);
}

}  // namespace

std::string asbr_config(std::string_view daemon, const config::Site& site, const config::BorderPeer& asbr) {
  if (daemon != "frr") {
    give_up(Cause::failed, "{} is an ASBR, and {} forwards no MPLS; ask for frr, or see docs/mpls-core.md",
            asbr.address, daemon);
  }
  const std::string name = "perch-" + site.name;
  std::string out = fmt::format(
      R"(! The borders of site {0} as peers of ASBR {1}. Written by `perch reflector-config frr`.
! First prepare its port on the core circuit, as docs/mpls-core.md says.
{2}router bgp {3}
 bgp graceful-restart
 neighbor {4} peer-group
 neighbor {4} remote-as {5}
 neighbor {4} passive
{6} address-family ipv4 unicast
  no neighbor {4} activate
 exit-address-family
)",
      site.name, asbr.address, frr_filters(name, site, asbr), asbr.asn, name, site.asn,
      BorderClients(site, asbr).for_frr(name));
  for (const Family family : kFamilies) {
    out += fmt::format(R"( address-family {0} vpn
  neighbor {1} activate
  neighbor {1} next-hop-self
  neighbor {1} route-map from-{1} in
  neighbor {1} route-map to-{1} out
 exit-address-family
)",
                       family, name);
  }
  return out + "exit\n";
}

}  // namespace perch::cli

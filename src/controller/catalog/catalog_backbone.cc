// The catalog's part in what only the operator can know of the backbone: where its PEs and sandboxes are, and
// which RDs they use. What the site `stored` lacked too may stay so. That may be null.

#include "config/asbrs.h"
#include "config/chains.h"
#include "config/numbering.h"
#include "config/remote_pes.h"
#include "config/text.h"
#include "controller/catalog/catalog.h"

namespace perch::controller {
namespace {

using config::Problem;

bool holds(const std::vector<Prefix>& prefixes, Ipv4Address address) {
  return std::ranges::any_of(prefixes,
                             [&](const Prefix& each) { return each.contains(IpAddress::from(address)); });
}

// The borders of joined sites toward which customers can send to the tunnel port.
std::vector<Ipv4Address> exposed_borders(const config::Site& site) {
  std::vector<Ipv4Address> exposed;
  if (!site.borders || config::may_have_pes_anywhere(site)) return exposed;
  for (const config::BorderPeer& peer : site.borders->peers) {
    if (peer.role == config::PeerRole::site && !site.core.subnet.contains(IpAddress::from(peer.address)) &&
        !holds(site.core.remote_subnets, peer.address))
      exposed.push_back(peer.address);
  }
  return exposed;
}

bool heeds_names(const config::Customer& customer, const config::Shared& shared) {
  if (customer.vpn.import_policy.empty()) return false;
  return std::ranges::any_of(config::terms_of(customer.vpn.import_policy, customer.policies, shared.policies),
                             [](const config::Term* term) { return config::matches_tenants(*term); });
}

// An RD has the layout of a route target, but for the place of its type.
config::ExtendedCommunity as_target(config::RouteDistinguisher rd) {
  constexpr uint64_t kValue = (uint64_t{1} << 48) - 1;
  constexpr uint64_t kRouteTarget = 2;
  return config::ExtendedCommunity{(raw(rd) >> 48 << 8 | kRouteTarget) << 48 | (raw(rd) & kValue)};
}

bool is_known_to_be_ours(const config::Identity& identity, const config::Site& site) {
  const config::RouteDistinguisher rd = identity.rd.value();
  return rd == config::rd_by_address(identity.address.value(), static_cast<uint16_t>(raw(rd))) ||
         config::issuer_of(rd, site.asn) == site.number || config::covers(site.own_rds, as_target(rd));
}

}  // namespace

std::optional<Problem> Catalog::check_remote_subnets(const Plan& plan, const config::Site* stored) {
  const config::Site& site = *plan.site;
  if (config::may_have_pes_anywhere(site) && !(stored != nullptr && config::may_have_pes_anywhere(*stored))) {
    return Problem{
        "site.core.remote_subnets",
        fmt::format("must say where the gateways lead to other sites and PEs, as no customer may send to "
                    "UDP port 6635 there; a lone site lists its own subnet, {}, and 0.0.0.0/0 closes "
                    "that port everywhere",
                    site.core.subnet)};
  }
  const auto exposed = stored != nullptr ? exposed_borders(*stored) : std::vector<Ipv4Address>();
  for (const Ipv4Address border : exposed_borders(site)) {
    if (std::ranges::count(exposed, border) != 0) continue;
    return Problem{
        "site.core.remote_subnets",
        fmt::format("lacks the core subnet of the joined site whose border is {}, so a customer could "
                    "send tunnels to its sandboxes",
                    border)};
  }
  return std::nullopt;
}

// Customers keep their addresses when the pool moves, and their routes would no longer match `tenants`.
std::optional<Problem> Catalog::check_sandbox_pools(const Plan& plan, const config::Site* stored) const {
  if (stored == nullptr) return std::nullopt;
  const std::vector<Prefix> before = config::sandbox_pools(stored->core);
  const std::vector<Prefix> after = config::sandbox_pools(plan.site->core);
  if (before == after) return std::nullopt;
  const config::Customer* left_out = nullptr;
  const config::Customer* service = nullptr;
  const auto look_at = [&](const config::Customer& customer) {
    const Ipv4Address address = customer.identity.address.value();
    if (holds(before, address) && !holds(after, address)) left_out = &customer;
    if (heeds_names(customer, plan.site->shared)) service = &customer;
  };
  const std::set<const Customer*> edited = plan.edited();
  for (const auto& [name, id] : cell_.ids) {
    if (const Customer& customer = cell_.customers.at(id); !edited.contains(&customer))
      look_at(customer.config());
  }
  for (const CustomerEdit& each : plan.customer_edits()) {
    if (each.after != nullptr) look_at(*each.after);
  }
  if (left_out == nullptr || service == nullptr) return std::nullopt;
  return Problem{
      "site.core.other_sandboxes",
      fmt::format("must hold {}, the address of customer {}, or the import policy of {} would no longer "
                  "believe whose its routes are",
                  *left_out->identity.address, left_out->name, service->name)};
}

std::optional<Problem> Catalog::check_new_identities(const Plan& plan) {
  for (const Change& change : plan.changes) {
    if (change.before || change.index == Change::kBorder) continue;
    const config::Identity& identity = change.record->config.identity;
    if (const auto problem = find_trespass(identity, *plan.site)) return change.locate(*problem);
    // A reflector passes on one route for each RD and prefix, and nothing tells us of a stranger with the
    // same RD.
    if (is_known_to_be_ours(identity, *plan.site)) continue;
    if (change.replaced && change.replaced->config().identity.rd == identity.rd) continue;
    return change.locate(
        {"identity.rd",
         fmt::format("{} would hide routes if another VPN has it at any PE; leave it out, or list "
                     "it in site.own_rds if none can",
                     config::to_string(*identity.rd))});
  }
  return std::nullopt;
}

}  // namespace perch::controller

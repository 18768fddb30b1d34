#include "controller/site/switches.h"

#include <fmt/ranges.h>

#include "base/tagged_archive.h"
#include "config/in_service.h"
#include "wire/arp_sender.h"

namespace perch::controller {
namespace {

// The neighbours and the next hops of static routes, each after the name of its circuit if the config gives
// one.
using Routers = std::set<std::pair<std::string_view, IpAddress>>;

Routers routers_of(const config::Customer& config) {
  Routers routers;
  for (const config::Neighbour& neighbour : config.neighbours)
    routers.emplace(neighbour.circuit, neighbour.address);
  for (const config::StaticRoute& route : config.static_routes) {
    for (const IpAddress& via : route.via) routers.emplace(route.circuit, via);
  }
  return routers;
}

// Each with the length of its subnet.
std::vector<Prefix> routers_on(const config::Circuit& circuit, const Routers& routers) {
  std::vector<Prefix> found;
  for (const Prefix& subnet : circuit.addresses) {
    for (const std::string_view name : {std::string_view(), std::string_view(circuit.name)}) {
      auto router = routers.lower_bound({name, subnet.network().address});
      for (; router != routers.end() && router->first == name && subnet.contains(router->second); ++router) {
        if (name.empty() || !routers.contains({{}, router->second}))
          found.push_back({router->second, subnet.length});
      }
      if (circuit.name.empty()) break;
    }
  }
  return found;
}

// A peer that is not on the core circuit is reached through a gateway. Another site's border has no fixed
// switch.
std::set<Ipv4Address> routers_on_core(const config::Site& site) {
  std::set<Ipv4Address> routers(site.reflectors.begin(), site.reflectors.end());
  for (const config::BorderPeer& peer :
       site.borders ? site.borders->peers : std::vector<config::BorderPeer>()) {
    if (peer.role != config::PeerRole::site) routers.insert(peer.address);
  }
  std::erase_if(routers, [&](Ipv4Address each) { return !site.core.subnet.contains(IpAddress::from(each)); });
  routers.insert(site.core.gateways.begin(), site.core.gateways.end());
  return routers;
}

}  // namespace

void Switches::set_site(const config::Site* site) {
  const std::optional<config::Evpn> evpn = site != nullptr ? site->evpn : std::nullopt;
  if (evpn != evpn_) ++version_;
  evpn_ = evpn;
  const std::vector<Ipv4Address> before = std::exchange(of_core_, {});
  for (const Ipv4Address address : before) switches_[address].on_core.clear();
  if (site != nullptr) {
    for (const Endpoint its_switch : site->core.switches) {
      of_core_.push_back(its_switch.address);
      for (const Ipv4Address router : routers_on_core(*site))
        switches_[its_switch.address].on_core.push_back(
            {its_switch.port, site->core.vni, IpAddress::from(router), site->core.mtu, CustomerId{},
             wire::arp_sender_on(site->core.subnet)});
    }
  }
  for (const Ipv4Address address : before) choose_routers(address);
  for (const Ipv4Address address : of_core_) choose_routers(address);
}

void Switches::set_customer(CustomerId id, const config::Customer& config) {
  const config::InService served(config);
  const std::vector<Ipv4Address> before = remove_routers(id);
  const Routers routers = routers_of(*served);
  std::map<Ipv4Address, uint32_t> counts;
  for (const config::Circuit& circuit : served->circuits) {
    const std::vector<Prefix> on_circuit = routers_on(circuit, routers);
    for (const Endpoint its_switch : circuit.switches) {
      uint32_t& count = counts[its_switch.address];
      for (const Prefix& router : on_circuit) {
        const Rank rank{count++, id};
        Switch& entry = switches_[its_switch.address];
        entry.on_circuits[rank] = {its_switch.port, circuit.vni, router.address,
                                   circuit.mtu,     id,          wire::arp_sender_on(router)};
        entry.widest_first.emplace(-entry.on_circuits[rank].width(), rank);
      }
    }
  }
  for (const auto& [address, count] : counts) {
    of_customer_[id].push_back(address);
    ++customers_at_[address];
    choose_routers(address);
  }
  for (const Ipv4Address address : before) choose_routers(address);
}

size_t Switches::count_routers(const config::Customer& config) {
  const Routers routers = routers_of(config);
  size_t count = 0;
  for (const config::Circuit& circuit : config.circuits)
    count += circuit.switches.size() * routers_on(circuit, routers).size();
  return count;
}

void Switches::remove_customer(CustomerId id) {
  for (const Ipv4Address address : remove_routers(id)) choose_routers(address);
}

// Returns the switches that the customer had.
std::vector<Ipv4Address> Switches::remove_routers(CustomerId id) {
  auto entry = of_customer_.extract(id);
  if (!entry) return {};
  for (const Ipv4Address address : entry.mapped()) {
    if (--customers_at_[address] == 0) customers_at_.erase(address);
    Switch& its_switch = switches_[address];
    std::erase_if(its_switch.kept, [id](const Router& router) { return router.customer == id; });
    for (Rank rank{0, id}; const auto router = its_switch.on_circuits.extract(rank); ++rank.within_customer)
      its_switch.widest_first.erase({-router.mapped().width(), rank});
  }
  return std::move(entry.mapped());
}

void Switches::probe_other_routers(Ipv4Address address) {
  if (!contains(address) || switches_.at(address).on_circuits.size() <= kProbedRouters) return;
  Switch& its_switch = switches_.at(address);
  const auto& routers = its_switch.on_circuits;
  auto next = routers.lower_bound(its_switch.first_probed);
  for (size_t n = 0; n < kProbedRouters && next != routers.end(); ++n) ++next;
  its_switch.first_probed = next == routers.end() ? Rank{} : next->first;
  choose_routers(address);
}

// A node's word is taken only for an address on one of that customer's circuits at that switch.
std::optional<Switches::Router> Switches::find_router(const config::Customer& config, Ipv4Address address,
                                                      const proto::Switch::Router& heard) {
  const Family family = heard.address().size() == address_bytes(Family::ipv4) ? Family::ipv4 : Family::ipv6;
  const auto circuit = std::ranges::find(config.circuits, Vni{heard.vni()}, &config::Circuit::vni);
  if (circuit == config.circuits.end() || circuit->shutdown ||
      heard.address().size() != address_bytes(family))
    return std::nullopt;
  const IpAddress router = IpAddress::from(family, bytes_of(heard.address()));
  const auto its_switch = std::ranges::find(circuit->switches, address, &Endpoint::address);
  const auto has_it = [&](const Prefix& own) { return own.contains(router) && own.address != router; };
  const auto subnet = std::ranges::find_if(circuit->addresses, has_it);
  if (its_switch == circuit->switches.end() || subnet == circuit->addresses.end()) return std::nullopt;
  const Ipv4Address sender = wire::arp_sender_on(*subnet);
  if (router == IpAddress::from(sender)) return std::nullopt;  // the probe would claim that host's address
  return Router{its_switch->port, circuit->vni, router, circuit->mtu, CustomerId{heard.customer()}, sender};
}

void Switches::keep(const Heard& heard, const std::function<const config::Customer*(CustomerId)>& config_of) {
  constexpr size_t kMostKept = 8;
  constexpr ptrdiff_t kMostKeptEach = 2;
  std::map<Ipv4Address, std::vector<Router>> kept;
  for (const auto& [address, its_switch] : switches_) kept[address];
  for (const auto& [address, routers] : heard) {
    std::vector<Router> known;
    for (const proto::Switch::Router& each : routers) {
      const config::Customer* config = config_of(CustomerId{each.customer()});
      if (const auto router = config ? find_router(*config, address, each) : std::nullopt)
        known.push_back(*router);
    }
    std::ranges::stable_sort(known, std::greater{}, &Router::width);
    std::vector<Router> found;
    for (const Router& router : known) {
      if (found.size() < kMostKept && std::ranges::count(found, router) == 0 &&
          std::ranges::count(found, router.customer, &Router::customer) < kMostKeptEach)
        found.push_back(router);
    }
    std::ranges::sort(found, {}, [](const Router& router) { return std::pair(router.vni, router.address); });
    if (!found.empty()) kept[address] = std::move(found);
  }
  for (auto& [address, routers] : kept) {
    if (std::exchange(switches_[address].kept, routers) != routers) choose_routers(address);
  }
}

bool Switches::disregard(Ipv4Address address, CustomerId customer) {
  if (!contains(address) || !switches_.at(address).disregarded.insert(customer).second) return false;
  ++version_;
  return true;
}

bool Switches::has_named_router(Ipv4Address address) const {
  const auto found = switches_.find(address);
  return found != switches_.end() && !(found->second.on_core.empty() && found->second.on_circuits.empty());
}

std::set<Ipv4Address> Switches::evpn_leaves() const {
  std::set<Ipv4Address> leaves(of_core_.begin(), of_core_.end());
  for (const auto& [address, customers] : customers_at_) leaves.insert(address);
  std::erase_if(leaves, [this](Ipv4Address address) { return !is_evpn_leaf(address); });
  return leaves;
}

void Switches::choose_routers(Ipv4Address address) {
  Switch& its_switch = switches_[address];
  const auto& routers = its_switch.on_circuits;
  std::vector<Router> probed = its_switch.on_core;
  auto next = routers.lower_bound(its_switch.first_probed);
  for (size_t n = std::min(kProbedRouters, routers.size()); n > 0; --n, ++next) {
    if (next == routers.end()) next = routers.begin();
    probed.push_back(next->second);
  }
  const int widest = probed.empty() ? 0 : std::ranges::max(probed, {}, &Router::width).width();
  for (size_t n = 0; const auto& [negated_width, rank] : its_switch.widest_first) {
    if (n++ == kWidestRouters || -negated_width <= widest) break;
    probed.push_back(routers.at(rank));
  }
  if (!probed.empty()) add_second_witness(its_switch, probed);
  for (const Router& router : its_switch.kept) {
    if (std::ranges::count(probed, router) == 0) probed.push_back(router);
  }
  // Each change of the count would send the list to every node.
  const uint32_t customers = customers_at_.contains(address) ? customers_at_.at(address) : 0;
  const uint32_t told = customers <= kProbedRouters ? customers : 0;
  if (probed != its_switch.probed || (!probed.empty() && told != its_switch.customers_told)) ++version_;
  its_switch.probed = std::move(probed);
  its_switch.customers_told = told;
  if (its_switch.probed.empty()) switches_.erase(address);
}

// An I/O node takes one customer's word for an MTU only if no other customer's is larger, so it must know of
// the largest that another has.
void Switches::add_second_witness(const Switch& its_switch, std::vector<Router>& probed) {
  const CustomerId first = std::ranges::max(probed, {}, &Router::width).customer;
  const auto other = std::ranges::find_if(its_switch.widest_first,
                                          [&](const auto& entry) { return entry.second.customer != first; });
  if (other == its_switch.widest_first.end()) return;
  const Router& second = its_switch.on_circuits.at(other->second);
  const auto is_as_good = [&](const Router& r) { return r.customer != first && r.width() >= second.width(); };
  if (std::ranges::none_of(probed, is_as_good)) probed.push_back(second);
}

std::vector<Switches::Router> Switches::next_routers(Ipv4Address address, size_t count) {
  Switch& its_switch = switches_.at(address);
  const auto& named = its_switch.on_circuits;
  std::vector<Router> routers;
  if (!its_switch.on_core.empty())
    routers.push_back(its_switch.on_core[its_switch.next_on_core++ % its_switch.on_core.size()]);
  auto next = named.lower_bound(its_switch.next_named);
  for (size_t n = std::min(count, named.size()); n > 0; --n, ++next) {
    if (next == named.end()) next = named.begin();
    routers.push_back(next->second);
  }
  its_switch.next_named = next == named.end() ? Rank{} : next->first;
  for (size_t n = std::min(count, its_switch.kept.size()); n > 0; --n) {
    const Router& heard = its_switch.kept[its_switch.next_kept++ % its_switch.kept.size()];
    if (!is_named(its_switch, heard)) routers.push_back(heard);
  }
  return routers;
}

bool Switches::is_named(const Switch& its_switch, const Router& router) {
  for (Rank rank{0, router.customer};; ++rank.within_customer) {
    const auto found = its_switch.on_circuits.find(rank);
    if (found == its_switch.on_circuits.end()) return std::ranges::count(its_switch.on_core, router) != 0;
    if (found->second == router) return true;
  }
}

std::optional<Switches::Router> Switches::find_probed(Ipv4Address address,
                                                      const proto::Switch::Router& heard) const {
  for (const Router& router : switches_.at(address).probed) {
    if (raw(router.vni) == heard.vni() && router.to_proto().address() == heard.address()) return router;
  }
  return std::nullopt;
}

bool Switches::has_router(Ipv4Address address, const Router& router) const {
  const auto found = switches_.find(address);
  return found != switches_.end() &&
         (std::ranges::count(found->second.kept, router) != 0 || is_named(found->second, router));
}

Ipv4Address Switches::next_after(Ipv4Address address) const {
  const auto next = switches_.upper_bound(address);
  return (next == switches_.end() ? switches_.begin() : next)->first;
}

proto::Switch::Router Switches::Router::to_proto() const {
  proto::Switch::Router message;
  message.set_switch_port(switch_port);
  message.set_mtu(mtu);
  message.set_customer(raw(customer));
  message.set_vni(raw(vni));
  message.set_arp_sender(arp_sender.value);
  message.set_address(address.bytes().data(), address.bytes().size());
  return message;
}

proto::Switches Switches::to_proto() const {
  proto::Switches message;
  if (evpn_) message.set_evpn(std::string(text_of(save_tagged(*evpn_))));
  for (const auto& [address, its_switch] : switches_) {
    proto::Switch& entry = *message.add_switches();
    entry.set_address(address.value);
    entry.set_customers(its_switch.customers_told);
    for (const Router& router : its_switch.probed) {
      if (!its_switch.disregarded.contains(router.customer)) *entry.add_routers() = router.to_proto();
    }
  }
  return message;
}

std::string Switches::names_of(const std::set<Ipv4Address>& addresses) const {
  std::vector<std::string> names;
  for (const Ipv4Address address : addresses) names.push_back(name_of(address));
  return list_some(std::move(names));
}

std::string list_some(std::vector<std::string> names) {
  constexpr size_t kMostNamed = 5;
  const size_t more = names.size() - std::min(names.size(), kMostNamed);
  names.resize(names.size() - more);
  return fmt::format("{}{}", fmt::join(names, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace perch::controller

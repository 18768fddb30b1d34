#pragma once

// Two sites whose borders peer with each other, in virtual time. Every router is a sandbox, and each
// customer's routes are static.

#include <gtest/gtest.h>

#include "net/net.h"
#include "paths.h"
#include "wire/arp.h"

namespace perch::test {

class Sites : public testing::Test, public Net {
 protected:
  static constexpr uint32_t kRoutes = 300;
  static constexpr uint8_t kFirstId = 20;

  // Hosts 1 and 2 of a site are its borders.
  static Ipv4Address address(uint8_t site, uint32_t host) {
    return {0x64400000 + (uint32_t{site} << 12) + 256 + host};
  }

  static config::Site site_config(uint8_t number) {
    config::Site site{.name = fmt::format("site-{}", number), .number = number, .asn = 64500};
    site.core = {.vni = Vni{1},
                 .switches = {{ip("198.51.100.1").v4(), 4789}},
                 .subnet = prefix("100.64.0.0/16"),
                 .sandbox_addresses = {IpAddress::from(address(number, 0)), 24},
                 .gateways = {ip("100.64.0.1").v4()}};
    site.borders = {.addresses = {address(number, 1), address(number, 2)}, .client_password = site.name};
    for (const config::BorderId id : config::kBorderIds) {
      site.borders->peers.push_back({.address = address(1 - number, 1 + raw(id)),
                                     .role = config::PeerRole::site,
                                     .border = id,
                                     .md5_password = "shared"});
    }
    return site;
  }

  static std::vector<config::StaticRoute> static_routes(uint32_t id, uint32_t count) {
    std::vector<config::StaticRoute> routes;
    routes.reserve(count);
    for (uint32_t i = 0; i < count; ++i)
      routes.push_back({{IpAddress::from(Ipv4Address{id << 24 | i << 8}), 24}});
    return routes;
  }

  Sites() {
    drops = [this](const Sent& frame) { return (cuts && cuts(frame)) || route(frame); };
    for (uint8_t site = 0; site < 2; ++site) {
      for (const config::BorderId id : config::kBorderIds)
        borders.push_back(&add_sandbox(site, config::border_sandbox(*site_config(site).borders, id)));
    }
    west = &add_office(0, 1);
    west_annex = &add_office(0, 1);
    east = &add_office(1, 1);
    stranger = &add_office(0, 2);
  }

  void SetUp() override {
    ASSERT_TRUE(run_until([&] { return is_whole(); }, 5s));
    run_for(3s);
  }

  Router& add_sandbox(uint8_t site, config::Customer customer) {
    const auto id = static_cast<uint8_t>(kFirstId + routers.size());
    customer.identity = {customer.identity.address.value_or(address(site, id)), mac(id),
                         config::RouteDistinguisher{0xfbf400000000U + id}, config::Label{100U + id}};
    return add({CustomerId{id}, Revision{1}, site_config(site), std::move(customer)});
  }

  Router& add_office(uint8_t site, uint32_t vpn) {
    return add_sandbox(
        site, {.name = fmt::format("office-{}", routers.size()),
               .vpn = {.import_targets = {border::target(vpn)}, .export_targets = {border::target(vpn)}},
               .static_routes = static_routes(kFirstId + static_cast<uint32_t>(routers.size()), kRoutes),
               .tenant = fmt::format("tenant-{}", vpn)});
  }

  // A sandbox outside the site's pool, which its borders can take for a reflector. All have the same routes.
  Router& add_reflector(uint8_t site) {
    const auto id = static_cast<uint8_t>(kFirstId + routers.size());
    return add({CustomerId{id},
                Revision{1},
                site_config(site),
                {.name = fmt::format("reflector-{}", id),
                 .identity = {address(2, id), mac(id), config::RouteDistinguisher{1}, config::Label{99}},
                 .vpn = {.export_targets = {border::target(1)}},
                 .static_routes = static_routes(9, kRoutes),
                 .tenant = "tenant-1"}});
  }

  static config::BorderPeer peering_with(const Router& reflector) {
    return {.address = *reflector.config().customer.identity.address,
            .md5_password = reflector.config().site.borders->client_password};
  }

  // The routes that an office has from the border that gives it more.
  uint64_t routes_at(Router* office) {
    uint64_t most = 0;
    const nlohmann::json page = office->show(now, "peers");
    for (const auto& row : page["peers"]) most = std::max<uint64_t>(most, row["accepted"]);
    return most;
  }
  bool is_whole() {
    return std::ranges::all_of(std::array{west, west_annex, east}, [](Router* office) {
      return office->owner().summary().routes == 4ULL * kRoutes;
    });
  }

  nlohmann::json peer_of(Router* router, Ipv4Address peer) {
    return router->show(now, "peers", {{"peer", to_string(peer)}})["peers"].at(0);
  }
  // What one of the east's borders has seen of the west's.
  nlohmann::json seen_outside(uint32_t border = 0) {
    return peer_of(borders[2 + border], address(0, 1 + border));
  }
  uint64_t updates_outside() {
    return seen_outside(0)["counters"]["updates_received"].get<uint64_t>() +
           seen_outside(1)["counters"]["updates_received"].get<uint64_t>();
  }

  void give_shadow(Router* router) {
    router->start_shadow(4096);
    ASSERT_TRUE(run_until([&] { return router->has_shadow(); }));
  }

  static bgp::KnownClient as_client(const Router* office, Duration outage = 0s) {
    const config::Customer& customer = office->config().customer;
    return {*customer.identity.address, outage, customer.vpn.import_targets, customer.vpn.export_targets};
  }

  // As the leader would start one of the west's borders. `west` has been out for `west_outage`.
  void replace_border(Router* border, Duration outage, Duration west_outage = 0s) {
    bgp::ToldPeers told;
    for (const Router* office : {west, west_annex, stranger})
      told.clients.push_back(as_client(office, office == west ? west_outage : 0s));
    border->start_replacement(now, outage, told);
  }

  void set_routes(Router* office, uint32_t count) {
    office->configure(now, [&](config::Customer& customer) {
      customer.static_routes = static_routes(raw(office->config().id), count);
    });
  }

  void edit_west_borders(const std::function<void(config::Site&)>& edit) {
    for (Router* border : {borders[0], borders[1]}) border->configure_site(now, edit);
  }

  // Returns the fewest routes that `office` held meanwhile.
  uint64_t watch(Router* office, Duration duration) {
    uint64_t fewest = routes_at(office);
    uint64_t paths = office->owner().summary().routes;
    for (const Time end = now + duration; now < end; run_round()) {
      if (paths == office->owner().summary().routes) continue;
      paths = office->owner().summary().routes;
      fewest = std::min(fewest, routes_at(office));
    }
    return std::min(fewest, routes_at(office));
  }

  std::function<bool(const Sent&)> cuts;
  std::vector<Router*> borders;  // the west's two, then the east's
  Router* west;
  Router* west_annex;
  Router* east;
  Router* stranger;

 private:
  // The core's gateways, of which the config names only the first. Returns whether the frame was for one.
  bool route(const Sent& frame) {
    return route(frame, ip("100.64.0.1").v4(), mac(1)) || route(frame, ip("100.64.0.2").v4(), mac(2));
  }

  bool route(const Sent& frame, Ipv4Address gateway, MacAddress own) {
    const wire::EthernetFrame ethernet = frame.ethernet();
    if (ethernet.type == wire::EtherType::arp) {
      const wire::Arp request = wire::parse_arp(ethernet.payload).value();
      if (request.target != gateway) return false;
      inject(arp({frame.port, own, ethernet.source}, wire::ArpOperation::reply,
                 IpAddress::from(request.target), IpAddress::from(request.sender)));
      return true;
    }
    const auto packet = wire::parse_ip(ethernet);
    if (ethernet.destination != own || !packet) return false;
    for (const Router& router : routers) {
      const config::Identity& identity = router.config().customer.identity;
      if (identity.address != packet->destination.v4()) continue;
      Sent routed = frame;
      Writer header(routed.bytes);
      wire::write_ethernet(header, {*identity.mac, own, ethernet.type});
      inject(routed);
    }
    return true;
  }
};

}  // namespace perch::test

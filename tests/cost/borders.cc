#include "borders.h"

#include "../border/paths.h"
#include "bgp/update_writer.h"
#include "configs.h"
#include "rig.h"

namespace perch::cost_fuzz {
namespace {

using bgp::AfiSafi;
using bgp::testing::FakeRouter;

struct Size {
  size_t rds = 0;  // that the reflectors carry
  size_t clients = 0;
  size_t memberships = 0;  // that the other site sends
};

constexpr Size kLargest{.rds = 300'000, .clients = 2500, .memberships = 300'000};

// The rig's routers are the two reflectors, the other site's border, and then the clients.
constexpr size_t kOtherSite = 2;
constexpr size_t kFirstClient = 3;
constexpr Ipv4Address kFirstClientsAddress{0x64408000};

// Each RD has a target of its own, but every fourth has this one, which the first client imports.
constexpr uint32_t kLargeVpn = 1;

config::Router border_config() {
  config::Router router = bare_router();
  config::Site& site = router.site;
  site.reflectors = {};
  site.borders = {.addresses = {{0x64400101}, {0x64400102}},
                  .peers = {{.address = {0x64400001}, .vpns = config::Vpns::all},
                            {.address = {0x64400002}, .vpns = config::Vpns::all},
                            {.address = {0x64400003}, .role = config::PeerRole::site}},
                  .memory_mb = 4096,
                  .client_password = "site"};
  router.customer = config::border_sandbox(*site.borders, config::BorderId::a);
  router.customer.identity = {site.borders->addresses[0], test::mac(1), config::RouteDistinguisher{1},
                              config::Label{100}};
  return router;
}

void announce(FakeRouter& router, uint64_t rd, size_t vpn) {
  Buffer message;
  bgp::UpdateWriter(message, AfiSafi::vpnv4, router.envelope.remote,
                    {config::RouteDistinguisher{rd}, config::Label{16}})
      .announce(border::path_of({{border::target(static_cast<uint32_t>(vpn))}}).attributes,
                Buffer{24, 10, 0, 0});
  router.send(message);
}

void name_targets(FakeRouter& router, size_t first, size_t count) {
  Buffer messages;
  for (size_t vpn = first; vpn < first + count; ++vpn)
    bgp::encode_membership(messages, kSiteAsn, border::target(static_cast<uint32_t>(vpn)),
                           router.open.router_id);
  router.send(messages);
}

class Player {
 public:
  Player(Size size, Stopwatch& watch, bool verbose)
      : size_(size), watch_(watch), verbose_(verbose), rig_(border_config(), watch) {
    for (uint32_t number = 0; number < size.clients; ++number)
      rig_.add_backbone_router({kFirstClientsAddress.value + number}, true).md5_password = "site";
    connect_all();
  }

  void copy() {
    say("a copy, and the shadow takes over");
    rig_.start_copy();
    settle();
    rig_.fail_over(false);
  }

  void reset_reflector() {
    say("a reflector restarts, and the border is copied meanwhile");
    rig_.routers[0].close();
    rig_.run(10);
    rig_.start_copy();
    settle();
    connect(0, 1);
  }

  void refresh() {
    say("a reflector and the largest client ask for their routes again");
    Buffer message;
    bgp::encode_route_refresh(message, AfiSafi::vpnv4);
    for (const size_t index : {size_t{1}, kFirstClient}) rig_.routers[index].send(message);
    settle();
  }

  void cease() {
    say("the other site and the largest client end their sessions, and return");
    for (const size_t index : {kOtherSite, kFirstClient})
      rig_.routers[index].notify({bgp::ErrorCode::shut_down});
    settle();
    connect(kOtherSite, kFirstClient + 1);
  }

  void reconfigure() {
    say("a reflector is to be sent other VPNs");
    config::Vpns& vpns = rig_.config.site.borders.value().peers[0].vpns;
    vpns = vpns == config::Vpns::all ? config::Vpns::external : config::Vpns::all;
    rig_.configure();
    settle();
  }

  void query() {
    say("queries");
    for (const std::string_view what : {"routes", "peers"}) rig_.query(what, {{"limit", 1'000'000}});
  }

  void restart() {
    say("the shadow restarts");
    rig_.start_copy();
    settle();
    rig_.fail_over(true);
    settle();
    connect_all();
  }

  static constexpr std::array kEvents{&Player::query,  &Player::reset_reflector, &Player::refresh,
                                      &Player::cease,  &Player::reconfigure,     &Player::copy,
                                      &Player::restart};

 private:
  void say(std::string_view what) const {
    if (verbose_) fmt::print("step {}: {}\n", watch_.steps().size(), what);
  }

  void settle() { rig_.run(SIZE_MAX); }

  void await(std::string_view what, const std::function<bool()>& condition) {
    for (int waits = 0; settle(), !condition(); ++waits) {
      if (waits == 100) throw Violation(fmt::format("the border never had {}", what));
      rig_.wait(200ms);
    }
  }

  void connect_all() { connect(0, rig_.routers.size()); }

  void connect(size_t first, size_t end) {
    const auto routers = std::span(rig_.routers).subspan(first, end - first);
    for (FakeRouter& router : routers) router.connect();
    await("its sessions", [&] { return std::ranges::all_of(routers, &FakeRouter::established); });
    for (size_t index = first; index < end; ++index) send_table(index);
    await("all routes", [&] { return rig_.summary().routes == 2 * size_.rds + size_.clients; });
  }

  void send_table(size_t index) {
    FakeRouter& router = rig_.routers[index];
    if (index < kOtherSite) {
      for (size_t rd = 0; rd < size_.rds; ++rd) announce(router, mix(rd) >> 16, rd % 4 == 0 ? kLargeVpn : rd);
    } else if (index == kOtherSite) {
      name_targets(router, kLargeVpn, size_.memberships);
    } else {
      name_targets(router, kLargeVpn + index - kFirstClient, 1);
      announce(router, index, kLargeVpn + index - kFirstClient);
    }
    router.send_end_of_rib();
  }

  Size size_;
  Stopwatch& watch_;
  bool verbose_;
  Rig rig_;
};

}  // namespace

void play_border(uint64_t seed, Stopwatch& watch, bool verbose) {
  Dice dice(seed);
  Player player({dice.size(kLargest.rds / 10), dice.size(kLargest.clients), dice.size(kLargest.memberships)},
                watch, verbose);
  for (int events = 0; events < 8; ++events)
    (player.*Player::kEvents.at(dice.below(Player::kEvents.size())))();
}

void play_largest_border(Stopwatch& watch, bool verbose) {
  Player player(kLargest, watch, verbose);
  for (const auto event : Player::kEvents) (player.*event)();
}

}  // namespace perch::cost_fuzz

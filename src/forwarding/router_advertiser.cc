#include "forwarding/router_advertiser.h"

#include "forwarding/final_advertisements.h"
#include "forwarding/multicast_groups.h"
#include "wire/mld.h"

namespace perch::forwarding {
namespace {

// RFC 4861, 10 and 6.2.1.
constexpr uint8_t kInitialAdvertisements = 3;
constexpr Duration kMinDelayBetweenMulticasts = 3s;
constexpr uint32_t kValidLifetimeS = 30 * 86400;
constexpr uint32_t kPreferredLifetimeS = 7 * 86400;

constexpr uint8_t kAutonomousLength = 64;
// So that an advertisement fits the least MTU.
constexpr size_t kMostFormerPrefixes = 16;
constexpr size_t kMostFormerDnsServers = 8;
constexpr size_t kMostPrefixesBesideThose = 29;

constexpr size_t kMostSentPerPoll = 128;

// Where nothing is advertised (RFC 3810, 9.1). The first leaves the announcements of a new sandbox to go
// ahead.
constexpr uint8_t kInitialReports = 2;
constexpr Duration kFirstReportAfter = 1s;

std::vector<Prefix> prefixes_of(const Interface& interface) {
  std::vector<Prefix> prefixes;
  for (const Prefix& own : interface.circuit->addresses) {
    if (own.family() == Family::ipv6 && !own.address.is_link_local() &&
        own.length < address_bits(Family::ipv6))
      prefixes.push_back(own.network());
  }
  return prefixes;
}

// Hosts know a router by its link-local address.
std::optional<IpAddress> source_on(const Interface& interface, const MacAddress& mac) {
  if (!interface.advertises_router) return std::nullopt;
  for (const Prefix& own : interface.circuit->addresses) {
    if (own.family() == Family::ipv6 && own.address.is_link_local()) return own.address;
  }
  return wire::link_local_of(mac);
}

config::RouterAdvertisements config_of(const Interface& interface) {
  return interface.circuit->unpack().router_advertisements.value_or(config::RouterAdvertisements{});
}

// RFC 9096, 3.5; RFC 8106, 5.1.
wire::RouterAdvertisement taking_back(wire::RouterAdvertisement advertisement,
                                      std::span<const Prefix> prefixes, std::vector<IpAddress> dns_servers) {
  for (const Prefix& prefix : prefixes)
    advertisement.prefixes.push_back({prefix, prefix.length == kAutonomousLength});
  if (advertisement.prefixes.size() <= kMostPrefixesBesideThose)
    advertisement.former_dns_servers = std::move(dns_servers);
  return advertisement;
}

template <class T>
void note_gone(std::vector<T>& former, const std::vector<T>& before, const std::vector<T>& after,
               size_t most) {
  former.insert(former.begin(), before.begin(), before.end());
  for (const T& present : after) std::erase(former, present);
  former.resize(std::min(former.size(), most));
}

wire::RouterAdvertisement advertisement_on(const Interface& interface) {
  const config::RouterAdvertisements config = config_of(interface);
  const auto lifetime_s = static_cast<uint16_t>(3 * config.interval_s);
  wire::RouterAdvertisement advertisement{.managed = config.managed,
                                          .other_config = config.other_config,
                                          .lifetime_s = config.default_router ? lifetime_s : uint16_t{0},
                                          .mtu = interface.mtu,
                                          .dns_servers = config.dns_servers,
                                          .dns_lifetime_s = lifetime_s};
  for (const Prefix& prefix : prefixes_of(interface)) {
    advertisement.prefixes.push_back({prefix, !config.managed && prefix.length == kAutonomousLength,
                                      kValidLifetimeS, kPreferredLifetimeS});
  }
  return advertisement;
}

wire::Hop to_all_nodes(const Interface& on, const MacAddress& from) {
  return {{on.vni}, from, wire::multicast_mac(wire::kAllNodes)};
}

// RFC 4861, 6.2.4.
Duration random_interval(const Interface& interface, Random& random) {
  const Duration longest = config_of(interface).interval_s * 1s;
  const Duration shortest = std::max(longest / 3, kMinDelayBetweenMulticasts);
  return shortest + Duration(random.below((longest - shortest).count()));
}

}  // namespace

// They take back no subnet or DNS server, as another router of the LAN may go on serving those.
void send_final_advertisements(const Interfaces& before, const Interfaces& after, wire::FrameSink& out) {
  for (const Interface& interface : before.all()) {
    const auto source = source_on(interface, before.mac());
    if (!source || after.find(interface.vni) != nullptr) continue;
    wire::add_router_advertisement(out, to_all_nodes(interface, before.mac()), *source, wire::kAllNodes,
                                   {.mtu = interface.mtu});
  }
}

void RouterAdvertiser::configure(Time now, const Interfaces& before, const Interfaces& after) {
  std::vector<Link> links;
  for (const Interface& interface : after.all()) {
    const Link* known = find(interface.vni);
    const Interface* old = before.find(interface.vni);
    const bool is_restart = known == nullptr && &before == &after;
    if (!is_restart && old != nullptr &&
        std::ranges::equal(old->circuit->archived, interface.circuit->archived)) {
      if (known != nullptr) links.push_back(*known);
      continue;
    }
    if (known == nullptr && multicast_groups_on(interface, after.mac()).empty()) continue;
    Link& link = links.emplace_back(known != nullptr ? *known : Link{interface.vni});
    note_change(now, link, source_on(interface, after.mac()));
    if (known == nullptr || old == nullptr) continue;
    note_gone(link.former_prefixes, prefixes_of(*old), prefixes_of(interface), kMostFormerPrefixes);
    note_gone(link.former_dns_servers, config_of(*old).dns_servers, config_of(interface).dns_servers,
              kMostFormerDnsServers);
  }
  links_ = std::move(links);
}

void RouterAdvertiser::shut_down(Time now) {
  for (Link& link : links_) note_change(now, link, std::nullopt);
}

void RouterAdvertiser::note_change(Time now, Link& link, const std::optional<IpAddress>& source) {
  if (link.source != source) link.former_source = link.source;
  link.source = source;
  const bool advertises = link.source || link.former_source;
  link.quick_ones = advertises ? kInitialAdvertisements : kInitialReports;
  link.due_at = advertises ? now : now + kFirstReportAfter;
  due_at_ = std::min(due_at_, link.due_at);
}

// A unicast answer wakes no other host (RFC 7772, 5.1), and so needs no pause.
void RouterAdvertiser::on_solicitation(Time now, const Interface& in, const wire::Hop& back,
                                       const IpAddress& host, wire::FrameSink& out) {
  Link* link = find(in.vni);
  if (link == nullptr || !link->source) return;
  if (!host.is_unspecified())
    return wire::add_router_advertisement(
        out, back, *link->source, host,
        taking_back(advertisement_on(in), link->former_prefixes, link->former_dns_servers));
  link->due_at = std::min(link->due_at, std::max(now, link->sent_at + kMinDelayBetweenMulticasts));
  due_at_ = std::min(due_at_, link->due_at);
}

void RouterAdvertiser::poll(Time now, const Interfaces& interfaces, wire::FrameSink& out, Random& random) {
  if (now < due_at_) return;
  due_at_ = kNever;
  size_t sent = 0;
  for (Link& link : links_) {
    const Interface* on = interfaces.find(link.circuit);
    if (on == nullptr) continue;
    if (link.due_at <= now && sent++ < kMostSentPerPoll) {
      multicast(link, *on, interfaces.mac(), out);
      if (link.quick_ones > 0 && --link.quick_ones == 0) link = {link.circuit, link.source};
      link.sent_at = now;
      link.due_at = now + (link.quick_ones > 0 ? kMinDelayBetweenMulticasts : random_interval(*on, random));
    }
    due_at_ = std::min(due_at_, link.due_at);
  }
  std::erase_if(links_, [](const Link& link) { return !link.source && link.quick_ones == 0; });
}

void RouterAdvertiser::multicast(const Link& link, const Interface& on, const MacAddress& mac,
                                 wire::FrameSink& out) {
  const wire::Hop everywhere = to_all_nodes(on, mac);
  const auto advertise = [&](const IpAddress& source, wire::RouterAdvertisement present) {
    wire::add_router_advertisement(
        out, everywhere, source, wire::kAllNodes,
        taking_back(std::move(present), link.former_prefixes, link.former_dns_servers));
  };
  const bool is_shut_down = link.former_source && !link.source && on.advertises_router;
  if (is_shut_down)
    return wire::add_router_advertisement(out, everywhere, *link.former_source, wire::kAllNodes,
                                          {.mtu = on.mtu});
  if (link.former_source) advertise(*link.former_source, {.mtu = on.mtu});  // RFC 4861, 6.2.5 and 6.2.8
  if (link.source) advertise(*link.source, advertisement_on(on));
  if (link.quick_ones > 0) wire::add_mld_reports(out, {on.vni}, mac, multicast_groups_on(on, mac));
}

RouterAdvertiser::Link* RouterAdvertiser::find(Vni circuit) {
  const auto found = std::ranges::lower_bound(links_, circuit, {}, &Link::circuit);
  return found != links_.end() && found->circuit == circuit ? &*found : nullptr;
}

}  // namespace perch::forwarding

#include "sim.h"

#include <gtest/gtest.h>

#include "routing/copy.h"

namespace perch::bgp::testing {
namespace {

constexpr Duration kRoundTrip = 1ms;

Open open_of(config::Asn asn, const IpAddress& router_id, AfiSafiSet families) {
  return {.asn = asn,
          .hold_s = 9,
          .router_id = router_id.v4(),
          .families = families,
          .four_byte_as = true,
          .route_refresh = true,
          .graceful_restart = GracefulRestart{.restart_s = 30, .families = families, .forwarding = families}};
}

routing::Table copy_of(routing::Table& table) {
  routing::TableSender sender(table);
  routing::TableReceiver receiver;
  for (;;) {
    Buffer chunk;
    sender.next(64 << 10, chunk);
    auto copy = receiver.add(chunk);
    if (*copy) return **std::move(copy);
  }
}

}  // namespace

config::Router default_config(uint32_t customer_routers) {
  config::Router router{.revision = Revision{1}};
  router.site = {
      .asn = kSiteAsn,
      .core = {.vni = Vni{100}, .subnet = prefix("100.64.0.0/16"), .gateways = {ip("100.64.0.3").v4()}},
      .reflectors = {ip("100.64.0.1").v4(), ip("100.64.0.2").v4()}};
  config::Customer& customer = router.customer;
  customer.identity = {.address = ip("100.64.128.1").v4(),
                       .rd = config::parse_route_distinguisher("64500:7"),
                       .label = config::Label{1007}};
  customer.vpn = {.import_targets = {extended("target:64500:7")},
                  .export_targets = {extended("target:64500:7")}};
  customer.policies = {{"all", {config::Term{}}}};
  for (uint32_t n = 0; n < customer_routers; ++n) {
    customer.circuits.push_back(
        {.vni = Vni{1000 + n},
         .addresses = {prefix(fmt::format("10.0.{}.1/24", n)), prefix(fmt::format("2001:db8:{}::1/64", n))}});
    customer.neighbours.push_back({.address = ip(fmt::format("10.0.{}.2", n)),
                                   .asn = 65001 + n,
                                   .families = {Family::ipv4, Family::ipv6},
                                   .hold_s = 9,
                                   .import_policy = "all",
                                   .export_policy = "all"});
  }
  return router;
}

routing::Attributes from_backbone(const std::vector<config::Asn>& path) {
  routing::Attributes attributes = via_ases(path);
  attributes.local_pref = 100;
  attributes.add(extended("target:64500:7"));
  return attributes;
}

Edge::Edge(config::Router initial, uint64_t seed) : config(std::move(initial)), seed_(seed) { lose_state(); }

void Edge::configure(Time now) {
  config.revision = Revision{raw(config.revision) + 1};
  applied_ = std::make_shared<const config::Packed>(config);
  table_->configure(config.customer);
  speaker_->configure(now, applied_);
}

void Edge::move() {
  const Buffer saved = save(*speaker_);
  speaker_.reset();
  table_ = std::make_unique<routing::Table>(copy_of(*table_));
  applied_ = std::make_shared<const config::Packed>(applied_->unpack());
  speaker_ = std::make_unique<Speaker>(*table_, applied_, 0);
  Loader loader(saved);
  loader(*speaker_);
  ASSERT_TRUE(loader.ok() && loader.empty());
}

void Edge::lose_state() {
  speaker_.reset();
  applied_ = std::make_shared<const config::Packed>(config);
  table_ = std::make_unique<routing::Table>();
  table_->configure(config.customer);
  speaker_ = std::make_unique<Speaker>(*table_, applied_, seed_++);
}

std::vector<Packet> Edge::step(Time now, const std::vector<Packet>& packets) {
  for (const Packet& packet : packets) speaker_->on_segment(now, packet.envelope, packet.bytes);
  if (speaker_->next_deadline() <= now) speaker_->poll(now, *this);
  if (works && speaker_->has_work(backbone_allowance != 0)) {
    speaker_->drop_old_connections();
    paced_prefixes += speaker_->work(now, backbone_allowance, *this);
  }
  return std::exchange(outbox_, {});
}

Time Edge::next_deadline() const {
  return works && speaker_->has_work(backbone_allowance != 0) ? Time{} : speaker_->next_deadline();
}

MutableBytes Edge::add_segment(const Envelope& envelope, size_t size) {
  return outbox_.emplace_back(Packet{envelope, Buffer(size)}).bytes;
}

Sim::Sim(config::Router initial) : Edge(std::move(initial)) {
  for (size_t n = 0; n < config.customer.neighbours.size(); ++n) {
    const config::Circuit& circuit = config.customer.circuits[n];
    const IpAddress ipv4 = ip(fmt::format("10.0.{}.2", n));
    const IpAddress& local = circuit.addresses[raw(neighbour(n).address.family)].address;
    routers.emplace_back(Envelope{circuit.vni, local, neighbour(n).address},
                         open_of(neighbour(n).asn, ipv4, {AfiSafi::ipv4, AfiSafi::ipv6}));
    routers.back().next_hops = {ipv4, ip(fmt::format("2001:db8:{}::2", n))};
  }
  for (const Ipv4Address reflector : config.site.reflectors) {
    const IpAddress address = IpAddress::from(reflector);
    routers.emplace_back(
        Envelope{config.site.core.vni, IpAddress::from(*config.customer.identity.address), address},
        open_of(kSiteAsn, address, {AfiSafi::vpnv4, AfiSafi::vpnv6}));
    routers.back().next_hops = {ip("100.65.0.9"), ip("100.65.0.9")};
    routers.back().tag = {*config::parse_route_distinguisher("64500:99"), config::Label{2099}};
  }
}

void Sim::start() {
  configure(now);
  speaker().restart(now, std::nullopt);
  settle();
  for (FakeRouter& router : routers) {
    if (router.established && router.open.graceful_restart) router.send_end_of_rib();
  }
  settle();
}

void Sim::reconfigure() {
  configure(now);
  settle();
}

void Sim::crash(Duration outage, bool with_copy) {
  with_copy ? move() : lose_state();
  in_flight_.clear();
  now += outage;
  speaker().restart(now, outage);
  settle();
}

void Sim::run_for(Duration duration) {
  for (const Time end = now + duration; now < end;) {
    if (before_step) before_step();
    const std::vector<Packet> sent = step(now, std::exchange(in_flight_, {}));
    if (after_step) after_step(sent);
    Time next = next_deadline();
    for (FakeRouter& router : routers) {
      for (const Packet& packet : sent) {
        const bool ours = packet.envelope.circuit == router.envelope.circuit &&
                          packet.envelope.remote == router.envelope.remote;
        if (ours) router.on_packet(now, packet);
      }
      router.poll(now, in_flight_);
      next = std::min(next, router.next_deadline());
    }
    now = std::max(now + kRoundTrip, in_flight_.empty() ? std::min(next, end) : now);
  }
}

std::vector<routing::NextHop> Sim::lookup(std::string_view destination) {
  const auto next_hops = table().lookup(ip(destination));
  return {next_hops.begin(), next_hops.end()};
}

nlohmann::json Sim::peer(const FakeRouter& router) {
  const nlohmann::json answer = speaker().describe_peers(now);
  for (const nlohmann::json& row : answer["peers"]) {
    if (row["peer"] == to_string(router.envelope.remote) && row["vni"] == raw(router.envelope.circuit))
      return row;
  }
  return nullptr;
}

}  // namespace perch::bgp::testing

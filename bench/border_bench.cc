// What a route and a change cost a border and its shadow in a site like scenarios/full-site.yaml: 2,500
// clients with TCP-MD5, six prefixes to an UPDATE, and 10,000 changes a second among the keepalives.
// Only the two sandboxes' own CPU time counts. Each finds the core's caches emptied at every millisecond of
// the churn, as on a host that has other customers.
//
//   border_bench [FULL_TABLES [SECONDS_OF_CHURN]]

#include <cmath>
#include <deque>
#include <numeric>

#include "bgp/recovery.h"
#include "bgp/session.h"
#include "bgp/update.h"
#include "bgp/update_writer.h"
#include "config/borders.h"
#include "runtime/system.h"
#include "sandbox/copy.h"
#include "wire/arp.h"
#include "wire/ip_frame.h"

namespace perch::bench {
namespace {

using bgp::AfiSafi;

constexpr config::Asn kAsn = 64500;
constexpr Ipv4Address kBorder{0x64400001};
constexpr Ipv4Address kFirstReflector{0x64400010};
constexpr Ipv4Address kFirstClient{0x64408000};
constexpr wire::Port kCore{Vni{1}, {0xc6336401}};
constexpr uint32_t kReflectors = 8;
constexpr uint32_t kCustomers = 2500;
constexpr uint32_t kChangesInARound = 10;
constexpr Duration kRound = 1ms;
constexpr int kSlicesInARound = 4;

MacAddress mac_of(Ipv4Address address) {
  MacAddress mac{{2}};
  store_be(&mac.octets[2], address.value);
  return mac;
}

config::ExtendedCommunity target_of(uint32_t customer) {
  return config::ExtendedCommunity{0x0002'fbf4'0000'0000u + customer};
}

config::Router border_config() {
  config::Site site{.name = "site", .asn = kAsn};
  site.hold_s = 9;
  site.core = {.vni = kCore.vni,
               .switches = {{kCore.via, 4789}},
               .subnet = Prefix::parse("100.64.0.0/16").value(),
               .sandbox_addresses = Prefix::parse("100.64.128.0/17").value()};
  site.core.gateways = {kFirstReflector};
  site.core.mtu = 9000;
  site.borders = {.addresses = {kBorder, {kBorder.value + 1}}, .memory_mb = 4096, .client_password = "site"};
  for (uint32_t number = 0; number < kReflectors; ++number)
    site.borders->peers.push_back({.address = {kFirstReflector.value + number}, .vpns = config::Vpns::all});
  config::Customer border = config::border_sandbox(*site.borders, config::BorderId::a);
  border.identity = {kBorder, mac_of(kBorder), config::RouteDistinguisher{1}, config::Label{16}};
  return {CustomerId{1}, Revision{1}, site, border};
}

// In one buffer, which is used again.
class Frames final : public wire::FrameSink {
 public:
  MutableBytes add_frame(wire::Port /*port*/, size_t size) override {
    if (bytes_.size() < used_ + size) bytes_.resize(2 * (used_ + size));
    sizes_.push_back(size);
    return MutableBytes(bytes_).subspan(std::exchange(used_, used_ + size), size);
  }

  void drain(const auto& take) {
    size_t at = 0;
    for (const size_t size : sizes_) take(Bytes(bytes_).subspan(std::exchange(at, at + size), size));
    sizes_.clear();
    used_ = 0;
  }

 private:
  Buffer bytes_;
  std::vector<size_t> sizes_;
  size_t used_ = 0;
};

// The routes of one RD.
struct Table {
  uint32_t customer = 0;
  uint32_t sender = 0;
  uint32_t size = 0;
  uint32_t sent = 0;

  // Scattered, and mostly /24s.
  [[nodiscard]] Prefix prefix(uint32_t route) const {
    const auto length = static_cast<uint8_t>(route % 5 < 3 ? 24 : 22 + route % 2);
    const uint32_t number = (route + customer) * 2'654'435'761U % (1U << 21);
    return {IpAddress::from(Ipv4Address{(11U << 24) + (number << (32 - length))}), length};
  }
};

class Peer final : public bgp::SessionListener {
 public:
  Peer(Ipv4Address address, bool is_client)
      : session({.local = IpAddress::from(address),
                 .remote = IpAddress::from(kBorder),
                 .mss = 8960,
                 .hold_s = 9,
                 .local_asn = kAsn,
                 .remote_asn = kAsn,
                 .router_id = address,
                 .buffer_kb = 128,
                 .families = {AfiSafi::vpnv4, AfiSafi::vpnv6, AfiSafi::rt_constraint},
                 .passive = !is_client,
                 .md5_password = routing::Shared(std::string(is_client ? "site" : ""))}) {}

  [[nodiscard]] bgp::Open offer() const override {
    bgp::Open open{kAsn, 9, address(), session.settings().families, true, true};
    bgp::offer_restart(open, 110s, false, true);
    return open;
  }
  void on_established(const bgp::Channel& /*channel*/) override {}
  void on_down(const bgp::Channel& /*channel*/, bool /*graceful*/) override { PERCH_CHECK(false); }
  void on_route_refresh(AfiSafi /*kind*/) override {}
  std::optional<bgp::Notification> on_update(bgp::Channel& channel, Bytes body) override {
    static bgp::Update update;
    PERCH_CHECK(!decode_update(body, {channel.families(), true, true}, update));
    heard += update.prefixes();
    return std::nullopt;
  }

  [[nodiscard]] Ipv4Address address() const { return session.settings().router_id; }

  bgp::Session session;
  std::deque<Table*> unsent;
  uint64_t heard = 0;
};

class Site final : tcp::SegmentSink {
 public:
  explicit Site(uint32_t full_tables) : owner_(now_, border_config(), 1), shadow_(now_, border_config(), 1) {
    for (uint32_t number = 0; number < kReflectors; ++number)
      peers_.emplace_back(Ipv4Address{kFirstReflector.value + number}, false);
    for (uint32_t customer = 0; customer < kCustomers; ++customer) {
      peers_.emplace_back(Ipv4Address{kFirstClient.value + customer}, true);
      const bool is_full = customer % 100 == 0 && customer / 100 < full_tables;
      const bool is_regional = customer % 25 == 1;
      const double size = is_full       ? 900'000
                          : is_regional ? 5000 + 300'000.0 / (1 + random_.below(100))
                                        : 50 + 20'000 * std::pow(1 + random_.below(2375), -0.8);
      const double from_backbone = is_full ? 0.9 : 0.2;
      tables_.push_back({customer, customer % kReflectors, static_cast<uint32_t>(size * from_backbone)});
      tables_.push_back(
          {customer, kReflectors + customer, static_cast<uint32_t>(size * (1 - from_backbone))});
    }
  }

  void connect() {
    owner_.restart(now_, std::nullopt, {from_border_, from_border_});
    for (Peer& peer : peers_) {
      send_arp(wire::ArpOperation::request, peer.address());
      peer.session.start(now_);
    }
    while (!std::ranges::all_of(peers_, [](Peer& each) { return each.session.established(); })) run_round();
    for (uint32_t index = 0; index < peers_.size(); ++index) {
      Buffer messages;
      for (uint32_t customer = 0; customer < kCustomers; ++customer) {
        if (index == customer % kReflectors || index == kReflectors + customer)
          bgp::encode_membership(messages, kAsn, target_of(customer), peers_[index].address());
      }
      bgp::encode_end_of_rib(messages, AfiSafi::rt_constraint);
      peers_[index].session.established()->write(now_, messages);
    }
    for (const Time end = now_ + 1s; now_ < end;) run_round();
  }

  [[gnu::noinline]] void send_tables() {
    uint64_t routes = 0;
    for (Table& table : tables_) {
      peers_[table.sender].unsent.push_back(&table);
      routes += table.size;
    }
    spent_ = {};
    while (heard() < routes) run_round();
    PERCH_CHECK(heard() == routes && shadow_.summary().routes == routes);
    report("route", routes);
    fmt::print("{:.1f} bytes a route\n", 1.0 * owner_.summary().memory_bytes / routes);
  }

  // A table's share follows the root of its size. Every fourth change is a withdrawal or a return.
  [[gnu::noinline]] void churn(Duration duration) {
    std::vector<double> shares;
    for (const Table& table : tables_) shares.push_back(std::sqrt(table.size));
    std::partial_sum(shares.begin(), shares.end(), shares.begin());
    const uint64_t heard_before = heard();
    std::vector<std::pair<Table*, uint32_t>> withdrawn;
    are_caches_cold_ = true;
    spent_ = {};
    for (const Time end = now_ + duration; now_ < end; run_round()) {
      for (uint32_t count = 0; count < kChangesInARound; ++count) {
        const auto drawn = static_cast<double>(random_.below(static_cast<uint64_t>(shares.back())));
        Table* table = &tables_[std::ranges::upper_bound(shares, drawn) - shares.begin()];
        auto route = static_cast<uint32_t>(random_.below(table->size));
        const bool goes = count == 0;
        if (goes) withdrawn.emplace_back(table, route);
        if (count == 1 && withdrawn.size() > 1000)
          std::tie(table, route) = withdrawn[withdrawn.size() - 1000];
        write(*table, route, 1, goes);
      }
    }
    const uint64_t changes = duration / kRound * kChangesInARound;
    PERCH_CHECK(heard() - heard_before > changes * 95 / 100);
    report("change", changes);
  }

  // Without the stream between the hosts.
  [[gnu::noinline]] void copy() {
    are_caches_cold_ = false;
    const auto sender = shadow_.start_copy();
    sandbox::CopyReceiver receiver;
    Duration sending{};
    Duration receiving{};
    uint64_t bytes = 0;
    uint64_t chunks = 0;
    for (sandbox::CopySender::Chunk chunk; !chunk.last; bytes += chunk.bytes.size(), ++chunks) {
      sending += time_of([&] { chunk = sender->next(now_, 16 << 10); });
      receiving += time_of([&] { copies_.push_back(*receiver.add(now_, chunk.bytes)); });
    }
    PERCH_CHECK(copies_.back()->summary().routes == shadow_.summary().routes);
    fmt::print("a copy of {} MB in {} chunks: source {:.3f} s, target {:.3f}\n", bytes / 1'000'000, chunks,
               to_seconds(sending), to_seconds(receiving));
  }

 private:
  struct Spent {
    Duration owner{};
    Duration shadow{};
    Cost nominal = 0;
  };

  [[nodiscard]] uint64_t heard() const {
    return std::transform_reduce(peers_.begin(), peers_.end(), uint64_t{0}, std::plus(),
                                 [](const Peer& peer) { return peer.heard; });
  }

  void report(std::string_view what, uint64_t count) const {
    const auto each_us = [&](Duration time) { return to_seconds(time) * 1e6 / static_cast<double>(count); };
    fmt::print("{} {}s: owner {:.3f} us a {}, shadow {:.3f}, nominal {:.3f}\n", count, what,
               each_us(spent_.owner), what, each_us(spent_.shadow), each_us(Duration(spent_.nominal)));
  }

  void write(const Table& table, uint32_t first, uint32_t count, bool withdraws = false) {
    using Type = bgp::AttributeType;
    Buffer attributes;
    bgp::add_attribute(attributes, Type::origin, 1).u8(0);
    const auto hops = static_cast<uint8_t>(2 + random_.below(4));
    Writer as_path = bgp::add_attribute(attributes, Type::as_path, 2 + 4 * hops);
    as_path.u8(2);
    as_path.u8(hops);
    while (as_path.remaining() != 0) as_path.u32(1 + random_.below(60'000));
    bgp::add_attribute(attributes, Type::local_pref, 4).u32(100);
    if (random_.chance(0.5))
      bgp::add_attribute(attributes, Type::communities, 8).u64(random_.next() >> 1 & ~(1U << 31));
    Writer extended = bgp::add_attribute(attributes, Type::extended_communities, 16);
    extended.u64(raw(target_of(table.customer)));
    extended.u64(0x030c'0000'0000'000d);  // RFC 9012, 4.1

    Buffer prefixes;
    Appender packed(prefixes);
    for (uint32_t route = first; route < first + count; ++route) routing::pack(packed, table.prefix(route));
    Peer& sender = peers_[table.sender];
    Buffer message;
    const config::RouteDistinguisher rd{0xfbf4'0000'0000U + static_cast<uint64_t>(&table - tables_.data())};
    bgp::UpdateWriter writer(message, AfiSafi::vpnv4, IpAddress::from(sender.address()),
                             {rd, config::Label{16}});
    withdraws ? writer.withdraw(prefixes) : writer.announce(attributes, prefixes);
    sender.session.established()->write(now_, message);
  }

  // A peer's tables take turns of about 2 kB.
  void fill_window(Peer& peer) {
    while (!peer.unsent.empty() && peer.session.established()->tcp().writable() != 0) {
      Table& table = *peer.unsent.front();
      peer.unsent.pop_front();
      for (int updates = 0; updates < 12 && table.sent < table.size; ++updates) {
        const uint32_t count = std::min<uint32_t>(1 + random_.below(11), table.size - table.sent);
        write(table, std::exchange(table.sent, table.sent + count), count);
      }
      if (table.sent < table.size) peer.unsent.push_back(&table);
    }
  }

  Duration time_of(const auto& work) {
    static Buffer others(2 << 20);
    for (size_t at = 0; are_caches_cold_ && at < others.size(); at += 64) ++others[at];
    const Duration began = runtime::thread_cpu_time();
    work();
    return runtime::thread_cpu_time() - began;
  }

  void run_round() {
    now_ += kRound;
    for (Peer& peer : peers_) {
      fill_window(peer);
      if (peer.session.next_deadline() <= now_) peer.session.poll(context_of(peer), *this);
    }
    Buffer batch;
    spent_.nominal -= owner_.spent();
    spent_.owner += time_of([&] {
      const sandbox::Output out{from_border_, from_border_};
      to_border_.drain([&](Bytes frame) { owner_.on_frame(now_, {kCore, frame}, out); });
      for (int slice = 0; slice < kSlicesInARound && owner_.has_work(true); ++slice)
        owner_.work(now_, 1000, out);
      owner_.poll(now_, out);
      batch = owner_.take_journal(now_, false);
    });
    spent_.nominal += owner_.spent();
    from_border_.drain([&](Bytes frame) { deliver(wire::parse_ethernet(frame).value()); });
    spent_.shadow += time_of([&] { replay(batch); });
  }

  [[gnu::noinline]] void replay(Bytes batch) { PERCH_CHECK(shadow_.replay(now_, batch)); }

  Peer* find(Ipv4Address address) {
    if (address.value - kFirstReflector.value < kReflectors)
      return &peers_[address.value - kFirstReflector.value];
    const uint32_t customer = address.value - kFirstClient.value;
    return customer < kCustomers ? &peers_[kReflectors + customer] : nullptr;
  }

  bgp::SessionContext context_of(Peer& peer) {
    return {now_, peer, random_, mix(peer.address().value) % 2250 * 1ms};
  }

  void deliver(const wire::EthernetFrame& frame) {
    if (frame.type == wire::EtherType::arp) {
      const wire::Arp arp = wire::parse_arp(frame.payload).value();
      if (arp.operation == wire::ArpOperation::request && find(arp.target) != nullptr)
        send_arp(wire::ArpOperation::reply, arp.target);
      return;
    }
    const auto packet = wire::parse_ip(frame);
    Peer* peer = packet && packet->protocol == wire::Protocol::tcp ? find(packet->destination.v4()) : nullptr;
    if (peer == nullptr) return;
    peer->session.on_segment(context_of(*peer),
                             tcp::decode(packet->source, packet->destination, packet->payload).value());
    while (peer->session.read(context_of(*peer))) continue;
  }

  void send_arp(wire::ArpOperation operation, Ipv4Address sender) {
    Writer out(to_border_.add_frame(kCore, wire::kArpFrameBytes));
    wire::write_arp_frame(out, mac_of(kBorder),
                          {operation, mac_of(sender), sender, mac_of(kBorder), kBorder});
  }

  MutableBytes add_segment(const tcp::Tuple& tuple, size_t size) override {
    Writer out(to_border_.add_frame(kCore, wire::kEthernetHeaderBytes + wire::kIpv4HeaderBytes + size));
    wire::write_ethernet(out, {mac_of(kBorder), mac_of(tuple.local.v4()), wire::EtherType::ipv4});
    wire::write_ip(out, {tuple.local, tuple.remote, wire::Protocol::tcp, 255}, size);
    return out.extend(size);
  }

  Time now_{1h};
  Random random_{1};
  sandbox::Sandbox owner_;
  sandbox::Sandbox shadow_;
  std::vector<std::unique_ptr<sandbox::Sandbox>> copies_;
  std::deque<Peer> peers_;
  std::vector<Table> tables_;
  Frames to_border_;
  Frames from_border_;
  Spent spent_;
  bool are_caches_cold_ = false;
};

}  // namespace
}  // namespace perch::bench

int main(int argc, char** argv) {
  perch::bench::Site site(argc > 1 ? std::stoul(argv[1]) : 25);
  site.connect();
  site.send_tables();
  site.churn(std::chrono::seconds(argc > 2 ? std::stoul(argv[2]) : 10));
  site.copy();
}

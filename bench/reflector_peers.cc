// The PEs around a route reflector that is being measured, on the kernel's TCP.
//
//   reflector_peers reflect REFLECTOR PASSWORD
//     100.64.0.2 sends four full tables, each in a VPN of its own, and 100.64.0.3 takes them in and checks
//     every route. Then the first table flaps, while 100.64.0.4 announces a route of a fifth VPN every 5 ms.
//     The two that send sign their sessions with PASSWORD.
//
//   reflector_peers feed REFLECTOR...
//     100.64.0.3 sends each of them one full table, with the target 64500:1, and then a default route with
//     64500:8.
//
// It prints a line of JSON after each stage, and waits for a line before the next.

#include <iostream>
#include <mutex>

#include <absl/container/flat_hash_map.h>
#include <nlohmann/json.hpp>

#include "bgp/render.h"
#include "bgp/update.h"
#include "bgp/update_writer.h"
#include "kernel_session.h"
#include "sample_table.h"

namespace perch::bench {
namespace {

using bgp::AfiSafi;
using Stopwatch = std::chrono::steady_clock;

constexpr Ipv4Address kFeeder{0x64400002};
constexpr Ipv4Address kSink{0x64400003};
constexpr Ipv4Address kBystander{0x64400004};
constexpr uint32_t kTables = 4;
constexpr uint32_t kBystandersVpn = kTables + 1;
constexpr size_t kSinksRoomBytes = 400'000'000;
constexpr size_t kMostProbes = 1 << 16;

[[noreturn]] void give_up(std::string_view why) {
  fmt::print(stderr, "{}\n", why);
  std::_Exit(1);
}

void end_stage(const nlohmann::json& figures) {
  std::cout << figures << '\n' << std::flush;
  if (std::string line; !std::getline(std::cin, line)) std::_Exit(0);
}

bgp::VpnTag tag_of(uint32_t vpn) { return {config::RouteDistinguisher{vpn}, config::Label{100 + vpn}}; }

routing::Attributes as_exported(routing::Attributes attributes, uint32_t vpn) {
  attributes.local_pref = routing::kDefaultLocalPref;
  attributes.add(config::ExtendedCommunity{0x0002'fbf4'0000'0000U + vpn});
  std::ranges::sort(attributes.communities);
  return attributes;
}

Buffer announcements(std::span<const Update> updates, uint32_t vpn, Ipv4Address next_hop) {
  Buffer messages;
  bgp::UpdateWriter writer(messages, AfiSafi::vpnv4, IpAddress::from(next_hop), tag_of(vpn));
  for (const Update& update : updates) {
    Buffer attributes;
    bgp::encode_attributes(attributes, as_exported(update.attributes, vpn), true);
    writer.announce(attributes, routing::packed(update.prefixes));
  }
  return messages;
}

class Pe {
 public:
  Pe(Ipv4Address own, Ipv4Address reflector, std::string_view password, size_t room_bytes = 1 << 20)
      : session_(room_bytes) {
    session_.dial(reflector,
                  {.asn = 64500,
                   .hold_s = 240,
                   .router_id = own,
                   .families = {AfiSafi::vpnv4},
                   .four_byte_as = true,
                   .route_refresh = true},
                  password);
    keepalives_ = std::jthread([this](const std::stop_token& stop) {
      Buffer keepalive;
      bgp::encode_keepalive(keepalive);
      for (; !stop.stop_requested(); std::this_thread::sleep_for(1s)) send(keepalive);
    });
  }

  void send(Bytes messages) {
    const std::scoped_lock lock(writing_);
    if (!session_.write(messages)) give_up("a session ended");
  }

  // Returns its body too.
  Bytes next_update(bgp::Update& update) {
    auto message = session_.next_message();
    while (message && message->type != bgp::MessageType::update) message = session_.next_message();
    if (!message) give_up("a session ended");
    decode(message->body, update);
    return message->body;
  }

  static void decode(Bytes body, bgp::Update& update) {
    if (bgp::decode_update(body, {{AfiSafi::vpnv4}, true, true}, update) ||
        update.damage != bgp::Damage::none)
      give_up("an UPDATE was damaged");
  }

 private:
  KernelSession session_;
  std::mutex writing_;
  std::jthread keepalives_;
};

// As many routes came as the tables have. So if each is right and none came twice, none is missing.
void check(std::span<const Bytes> bodies) {
  absl::flat_hash_map<std::pair<uint64_t, Prefix>, const routing::Attributes*> awaited;
  for (const Update& update : sample(kFullTable)) {
    for (const Prefix& prefix : update.prefixes) {
      for (uint32_t vpn = 1; vpn <= kTables; ++vpn) awaited[{vpn, prefix}] = &update.attributes;
    }
  }
  bgp::Update update;
  for (const Bytes body : bodies) {
    Pe::decode(body, update);
    std::ranges::sort(update.attributes.communities);
    update.announced[1].nlri.for_each_run([&](bgp::VpnTag tag, std::span<const Prefix> prefixes) {
      const auto vpn = static_cast<uint32_t>(tag.rd);
      for (const Prefix& prefix : prefixes) {
        const auto sent = awaited.extract({vpn, prefix});
        if (!sent || as_exported(*sent.mapped(), vpn) != update.attributes || tag != tag_of(vpn) ||
            update.announced[1].next_hop != IpAddress::from(kFeeder) || update.originator_id != kFeeder)
          give_up(fmt::format("{} is wrong, or came twice", prefix));
      }
    });
  }
}

void pass_tables(Pe& feeder, Pe& sink) {
  Buffer tables;
  for (uint32_t vpn = 1; vpn <= kTables; ++vpn)
    append(tables, announcements(sample(kFullTable), vpn, kFeeder));
  end_stage({{"routes", kTables * kFullTable}});

  const auto started = Stopwatch::now();
  const std::jthread feeding([&] { feeder.send(tables); });
  std::vector<Bytes> bodies;
  bgp::Update update;
  for (size_t routes = 0; routes < kTables * kFullTable; routes += update.announced[1].nlri.size()) {
    bodies.push_back(sink.next_update(update));
    if (!update.withdrawn[1].empty()) give_up("a route was withdrawn");
  }
  const double seconds = to_seconds(Stopwatch::now() - started);
  check(bodies);
  end_stage({{"seconds", seconds}, {"updates", bodies.size()}});
}

// The flap ends with a route of its own, which is the last to leave that VPN's queue.
void flap_beside(Pe& feeder, Pe& sink, Pe& bystander) {
  Buffer flap;
  for (const Update& update : sample(kFullTable))
    bgp::UpdateWriter(flap, AfiSafi::vpnv4, {}, tag_of(1)).withdraw(routing::packed(update.prefixes));
  append(flap, announcements(sample(kFullTable), 1, kFeeder));
  append(flap, announcements({{Update{.prefixes = {Prefix{}}}}}, 1, kFeeder));

  const auto started = Stopwatch::now();
  std::vector<std::atomic<Stopwatch::time_point>> sent_at(kMostProbes);
  std::atomic<uint32_t> sent = 0;
  const std::jthread flapping([&] { feeder.send(flap); });
  std::jthread probing([&](const std::stop_token& stop) {
    for (; !stop.stop_requested() && sent < kMostProbes; std::this_thread::sleep_for(5ms)) {
      sent_at[sent] = Stopwatch::now();
      const Prefix probe{IpAddress::from(Ipv4Address{10 << 24 | sent++ << 8}), 24};
      bystander.send(announcements({{Update{.prefixes = {probe}}}}, kBystandersVpn, kBystander));
    }
  });

  Duration longest{};
  size_t updates = 0;
  bgp::Update update;
  for (uint32_t arrived = 0; probing.joinable() || arrived < sent; ++updates) {
    sink.next_update(update);
    update.announced[1].nlri.for_each_run([&](bgp::VpnTag tag, std::span<const Prefix> prefixes) {
      if (prefixes.back() == Prefix{}) probing = {};
      if (tag != tag_of(kBystandersVpn)) return;
      for (const Prefix& probe : prefixes) {
        longest =
            std::max(longest, Stopwatch::now() - sent_at[probe.address.v4().value >> 8 & 0xffff].load());
        ++arrived;
      }
    });
  }
  end_stage({{"seconds", to_seconds(Stopwatch::now() - started)},
             {"updates", updates},
             {"probes", sent.load()},
             {"longest_ms", to_millis(longest)}});
}

void reflect(Ipv4Address reflector, std::string_view password) {
  Pe feeder(kFeeder, reflector, password);
  Pe sink(kSink, reflector, {}, kSinksRoomBytes);
  Pe bystander(kBystander, reflector, password);
  pass_tables(feeder, sink);
  flap_beside(feeder, sink, bystander);
}

void feed(std::span<char*> reflectors) {
  Buffer table = announcements(sample(kFullTable), 1, kSink);
  Buffer attributes;
  bgp::encode_attributes(attributes, as_exported({}, 8), true);
  bgp::UpdateWriter(table, AfiSafi::vpnv4, IpAddress::from(kSink), tag_of(1)).announce(attributes, Buffer{0});
  std::deque<Pe> sessions;
  for (const char* address : reflectors)
    sessions.emplace_back(kSink, Ipv4Address::parse(address).value(), "");
  end_stage({{"routes", kFullTable}});
  std::deque<std::jthread> feeding;
  for (Pe& session : sessions) feeding.emplace_back([&] { session.send(table); });
  end_stage({{"feeding", true}});
}

}  // namespace
}  // namespace perch::bench

int main(int argc, char** argv) {
  const std::span arguments(argv, static_cast<size_t>(argc));
  if (argc == 4 && std::string_view(arguments[1]) == "reflect") {
    perch::bench::reflect(perch::Ipv4Address::parse(arguments[2]).value(), arguments[3]);
  } else if (argc > 2 && std::string_view(arguments[1]) == "feed") {
    perch::bench::feed(arguments.subspan(2));
  } else {
    fmt::print(stderr, "usage: reflector_peers reflect REFLECTOR PASSWORD | feed REFLECTOR...\n");
    return 2;
  }
}

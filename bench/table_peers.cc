// The routers around one that is being timed, on the kernel's TCP. One feeds it the Internet's table, and the
// others take it in. Each has a thread, and only counts prefixes while the clock runs; afterwards every route
// that it was sent is checked.
//
//   table_peers SINKS LATE_SINKS [alone]
//
// Peer N is 10.0.N.2 in AS kRouterAsn + N, and dials 10.0.N.1. Peer 1 feeds. Late sinks dial once the others
// have the table. It prints a line of JSON after each stage, and waits for a line before the next.
// With `alone` there is no router: each sink is sent the table directly, to show what the peers can do.

#include <iostream>
#include <thread>

#include <absl/container/flat_hash_map.h>
#include <nlohmann/json.hpp>
#include <sys/socket.h>

#include "base/check.h"
#include "bgp/open.h"
#include "bgp/render.h"
#include "bgp/update.h"
#include "bgp/update_writer.h"
#include "kernel_session.h"
#include "sample_table.h"

namespace perch::bench {
namespace {

using bgp::AfiSafi;
using bgp::MessageType;
using runtime::Descriptor;
using Seconds = std::chrono::duration<double>;
using Stopwatch = std::chrono::steady_clock;

constexpr config::Asn kRouterAsn = 4'100'000'000;
constexpr config::Asn kFeederAsn = 64500;  // the sample's paths start with it
constexpr uint32_t kFeeder = 1;
constexpr uint16_t kHoldS = 240;           // longer than a run, so that no peer needs a timer
constexpr size_t kRoomBytes = 80'000'000;  // for one prefix to an UPDATE

[[noreturn]] void give_up(uint32_t peer, std::string_view why) {
  fmt::print(stderr, "peer {}: {}\n", peer, why);
  std::_Exit(1);
}

Ipv4Address own_address(uint32_t peer) { return {10 << 24 | peer << 8 | 2}; }
Ipv4Address router_address(uint32_t peer) { return {10 << 24 | peer << 8 | 1}; }

Buffer encode_table() {
  Buffer messages;
  bgp::UpdateWriter writer(messages, AfiSafi::ipv4, IpAddress::from(own_address(kFeeder)));
  for (const Update& update : sample(kFullTable)) {
    Buffer attributes;
    bgp::encode_attributes(attributes, update.attributes, true);
    writer.announce(attributes, routing::packed(update.prefixes));
  }
  bgp::encode_end_of_rib(messages, AfiSafi::ipv4);
  return messages;
}

size_t count_announced(Bytes update) {
  Reader in(update);
  in.skip(in.u16());
  in.skip(in.u16());
  size_t prefixes = 0;
  for (; !in.empty(); ++prefixes) in.skip(bgp::leading_bytes(in.u8()));
  return prefixes;
}

class Peer {
 public:
  explicit Peer(uint32_t number) : number_(number) {}

  void dial() {
    session_.dial(router_address(number_), {.asn = number_ == kFeeder ? kFeederAsn : kRouterAsn + number_,
                                            .hold_s = kHoldS,
                                            .router_id = own_address(number_),
                                            .families = {AfiSafi::ipv4},
                                            .four_byte_as = true});
    Buffer end_of_rib;
    bgp::encode_end_of_rib(end_of_rib, AfiSafi::ipv4);
    if (number_ != kFeeder) feed(end_of_rib);
  }
  void adopt(Descriptor socket) { session_.adopt(std::move(socket)); }

  void feed(Bytes table) const {
    if (!session_.write(table)) give_up(number_, "the session ended");
  }

  void take_table() {
    for (size_t prefixes = 0; prefixes < kFullTable;) {
      const auto message = session_.next_message();
      if (!message) give_up(number_, "the session ended");
      if (message->type != MessageType::update) continue;
      prefixes += count_announced(message->body);
      updates_.push_back(message->body);
    }
  }

  // As many routes came as the table has. So if each is right and none came twice, none is missing.
  void check() const {
    absl::flat_hash_map<Prefix, const routing::Attributes*> awaited;
    for (const Update& update : sample(kFullTable)) {
      for (const Prefix& prefix : update.prefixes) awaited[prefix] = &update.attributes;
    }
    bgp::Update update;
    for (const Bytes body : updates_) {
      if (bgp::decode_update(body, {{AfiSafi::ipv4}}, update) || update.damage != bgp::Damage::none ||
          update.prefixes() != update.announced[0].nlri.size()) {
        give_up(number_, "an UPDATE was damaged, or withdrew a route");
      }
      update.announced[0].nlri.for_each_run([&](bgp::VpnTag, std::span<const Prefix> prefixes) {
        for (const Prefix& prefix : prefixes) {
          const auto sent = awaited.extract(prefix);
          if (!sent || !is_passed_on(*sent.mapped(), update))
            give_up(number_, fmt::format("{} is wrong, or came twice", prefix));
        }
      });
    }
  }

  [[nodiscard]] size_t updates() const { return updates_.size(); }

 private:
  [[nodiscard]] bool is_passed_on(routing::Attributes sent, const bgp::Update& heard) const {
    routing::Attributes attributes = heard.attributes;
    for (auto* side : {&sent, &attributes}) std::ranges::sort(side->communities);  // they are a set
    sent.as_path.prepend(kRouterAsn);
    return attributes == sent && heard.announced[0].next_hop == IpAddress::from(router_address(number_));
  }

  uint32_t number_;
  KernelSession session_{kRoomBytes};
  std::vector<Bytes> updates_;
};

// Returns the seconds until the last has finished.
double side_by_side(std::span<Peer> peers, const auto& task) {
  const auto started = Stopwatch::now();
  {
    std::vector<std::jthread> threads;
    for (Peer& peer : peers) threads.emplace_back([&] { std::invoke(task, peer); });
  }
  return Seconds(Stopwatch::now() - started).count();
}

void end_stage(const nlohmann::json& figures) {
  std::cout << figures << std::endl;
  if (std::string line; !std::getline(std::cin, line)) std::_Exit(0);
}

void check_and_report(std::span<Peer> sinks, double seconds) {
  side_by_side(sinks, &Peer::check);
  end_stage({{"seconds", seconds}, {"updates", sinks.front().updates()}});
}

void time_router(Bytes table, std::span<Peer> sinks, std::span<Peer> late_sinks) {
  Peer feeder(kFeeder);
  feeder.dial();
  side_by_side(sinks, &Peer::dial);
  end_stage({{"sessions", 1 + sinks.size()}});

  const auto started = Stopwatch::now();
  const std::jthread feeding([&] { feeder.feed(table); });
  side_by_side(sinks, &Peer::take_table);
  check_and_report(sinks, Seconds(Stopwatch::now() - started).count());

  if (late_sinks.empty()) return;
  check_and_report(late_sinks, side_by_side(late_sinks, [](Peer& sink) {
                     sink.dial();
                     sink.take_table();
                   }));
}

void time_peers_alone(Bytes table, std::span<Peer> sinks) {
  const double seconds = side_by_side(sinks, [&](Peer& sink) {
    const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    Descriptor sender(socket(AF_INET, SOCK_STREAM, 0));
    PERCH_CHECK(listen(listener.get(), 1) == 0);
    const sockaddr_in address = runtime::to_sockaddr(runtime::local_endpoint(listener));
    PERCH_CHECK(connect(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
    sink.adopt(Descriptor(accept(listener.get(), nullptr, nullptr)));
    const std::jthread feeding([&] { write_all(sender, table); });
    sink.take_table();
  });
  end_stage({{"seconds", seconds}});
}

}  // namespace
}  // namespace perch::bench

int main(int argc, char** argv) {
  using namespace perch::bench;
  if (argc < 3) return fmt::print(stderr, "usage: table_peers SINKS LATE_SINKS [alone]\n"), 2;
  const size_t early = std::stoul(argv[1]);
  const perch::Buffer table = encode_table();
  std::vector<Peer> sinks;
  while (sinks.size() < early + std::stoul(argv[2])) sinks.emplace_back(kFeeder + 1 + sinks.size());
  argc > 3 ? time_peers_alone(table, sinks)
           : time_router(table, std::span(sinks).first(early), std::span(sinks).subspan(early));
}

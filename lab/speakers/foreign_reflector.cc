#include "lab/speakers/foreign_reflector.h"

#include "lab/speakers/customer.h"

namespace perch::lab {
namespace {

constexpr size_t kBytesPerTurn = 16 << 10;

constexpr uint32_t kFirstNumber = 100'000'000;  // of RDs and targets; apart from the customers'
constexpr uint32_t kOfficesInAVpn = 6;
constexpr uint32_t kRoutesOfAnOffice = 4;

void encode_office(Buffer& out, uint32_t office, Ipv4Address next_hop) {
  std::array<Destination, kRoutesOfAnOffice> routes;
  for (uint32_t index = 0; index < routes.size(); ++index) {
    const uint64_t network = 10U << 24 | office % kOfficesInAVpn << 16 | index << 8;
    routes[index] = {{network << 32, 24}, 16, distinguisher(kFirstNumber + office)};
  }
  const Path path{.attributes = {.local_pref = 100},
                  .next_hop = IpAddress::from(next_hop),
                  .targets = {route_target(kFirstNumber + office / kOfficesInAVpn)}};
  encode_announcement(out, Safi::vpn, path, std::nullopt, routes);
}

}  // namespace

ForeignReflector::ForeignReflector(ShardContext& context, uint32_t site, PeerIndex number,
                                   const BackboneReflector& beside)
    : context_(context),
      beside_(beside),
      number_(number),
      address_(foreign_reflector_address(site, number)),
      random_{mix(context.plan.scenario().seed + address_.value)},
      link_(*context.switches[SwitchId{site, switch_of(number)}.index()],
            {{kCoreVni}, foreign_reflector_mac(number)}),
      session_(*this, link_, {Safi::vpn, tcp::mss_for(Family::ipv4, kCoreMtu)}, random_, context.update) {}

void ForeignReflector::on_packet(Time now, const wire::IpPacket& packet) {
  if (const auto evidence = session_.on_segment(now, packet)) {
    context_.recorder.incident(Incident::Kind::stale_accepted, beside_.spokesman().plan().index, now, [&] {
      return fmt::format("the reflector of other VPNs, from its border: {}", *evidence);
    });
  }
  context_.schedule.wake(*this);
}

size_t ForeignReflector::poll(Time now) {
  size_t bytes = session_.poll(now);
  if (can_write()) bytes += write();
  session_.flush(now);
  return bytes;
}

Time ForeignReflector::next_deadline() const { return can_write() ? Time{} : session_.next_deadline(); }

bool ForeignReflector::can_write() const { return next_rd_ && session_.tcp().writable() != 0; }

size_t ForeignReflector::write() {
  Buffer messages;
  while (next_rd_ && messages.size() < kBytesPerTurn) {
    encode_office(messages, *next_rd_, address_);
    if (++*next_rd_ < context_.plan.scenario().fleet.foreign_rds) continue;
    next_rd_.reset();
    encode_withdrawal(messages, Safi::vpn, Family::ipv4, {});
  }
  session_.write(messages);
  return messages.size();
}

Open ForeignReflector::offer() const {
  Open ours{.asn = kProviderAs,
            .hold_time = std::chrono::seconds(context_.plan.scenario().hold_s),
            .router_id = address_,
            .graceful_restart = true,
            .restart_time = 120s};
  ours.families[raw(Family::ipv4)] = {.offered = true, .restartable = true, .forwarding_kept = true};
  return ours;
}

Result<> ForeignReflector::on_update(Time /*now*/, Update& update) {
  if (!update.announced_extended.empty()) return fail("it was sent a route of a VPN that is not external");
  return Ok{};
}

void ForeignReflector::on_hold_expired() { beside_.spokesman().on_hold_expired(); }

void ForeignReflector::on_down(Time now, Ending /*ending*/, std::string_view why) {
  next_rd_.reset();
  beside_.spokesman().count_reset(now, number_, fmt::format("as the reflector of other VPNs, {}", why));
}

}  // namespace perch::lab

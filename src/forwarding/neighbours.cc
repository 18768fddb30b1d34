#include "forwarding/neighbours.h"

#include <numeric>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "forwarding/border_paths.h"
#include "forwarding/dhcp_servers.h"
#include "wire/neighbour_replies.h"

namespace perch::forwarding {
namespace {

constexpr Duration kRefresh = 60s;
// Where a station can change switches without a word. It is REACHABLE_TIME of RFC 4861, 10.
constexpr Duration kMobileRefresh = 30s;
// For a next hop that no BGP session watches, and in case the gate's word of a dead gateway does not come.
constexpr Duration kNextHopRefresh = 10s;
constexpr Duration kRetry = 1s;  // RFC 1122, 2.3.2.1; RFC 4861, 10
constexpr Duration kSlowRetry = 4s;
constexpr uint8_t kTries = 3;  // directly, and then as many by broadcast

// Timers are rounded up to this, so that a large table is not scanned for each of its entries.
constexpr Duration kTick = 250ms;

// The pauses between announcements.
constexpr std::array<Duration, 5> kAnnouncementGaps{5ms, 20ms, 100ms, 400ms, 1500ms};

// The gate copies an announcement for each switch of its circuit, and does nothing else meanwhile. So many
// are made in slices, with a pause after each that is some five times its work.
constexpr size_t kCopiesInSlice = 2048;
constexpr Duration kPausePerCopy = 10us;
constexpr size_t kMostSlices = UINT8_MAX / (kAnnouncementGaps.size() + 1);

Time round_up(Time at) { return at + (kTick - at.time_since_epoch() % kTick) % kTick; }

bool is_elsewhere(const Neighbour& neighbour, const MacAddress& mac, Ipv4Address via) {
  return neighbour.resolved && neighbour.via != via && neighbour.mac == mac;
}

void send_arp(wire::FrameSink& out, wire::Port port, const MacAddress& to, const wire::Arp& arp) {
  Writer frame(out.add_frame(port, wire::kArpFrameBytes));
  wire::write_arp_frame(frame, to, arp);
}

// Hosts may know a new address by another MAC, and a new switch may know ours behind another gate.
bool is_news_for_neighbours(const Interface* old, const Interface& interface) {
  return old == nullptr || !std::ranges::equal(old->circuit->addresses, interface.circuit->addresses) ||
         !std::ranges::equal(old->circuit->switches, interface.circuit->switches);
}

}  // namespace

bool Neighbour::is_silent() const { return unanswered > kTries; }

bool Neighbour::is_dead() const { return missed > kTries; }

bool Neighbour::is_past_asking() const {
  return !configured && !is_next_hop && !resolved && unanswered >= kTries;
}

// A sandbox that hears nobody finds nobody dead, and so does not wait for that.
bool Neighbour::is_unproven_next_hop() const {
  return configured && is_next_hop && !resolved && !is_dead() && (unanswered < 2 * kTries || missed > 0);
}

Neighbours::Neighbours(const Interfaces& interfaces, uint64_t seed)
    : interfaces_(&interfaces),
      tables_(interfaces.all().size()),
      learned_on_(tables_.size()),
      random_{seed} {}

void Neighbours::configure(Time now, const Interfaces& interfaces) {
  ++version_;
  liveness_changed_ = true;
  announce_changes(now, interfaces);
  for (const Interface& interface : interfaces_->all()) {
    for (const Neighbour& neighbour : on(interface)) {
      if (neighbour.resolved) log_change(interface, neighbour);
    }
  }
  interfaces.carry_over(*std::exchange(interfaces_, &interfaces), tables_);
  for (const Interface& interface : interfaces.all()) review(now, interface);

  std::vector<std::vector<IpAddress>> named(tables_.size());
  const auto name = [&](const Interface* on, const IpAddress& address) {
    if (on != nullptr) named[on->index].push_back(address);
  };
  const auto add_named = [&](bool are_next_hops) {
    for (const Interface& interface : interfaces.all()) {
      add_configured(now, interface, named[interface.index], are_next_hops);
      named[interface.index].clear();
    }
  };
  const config::Router& config = interfaces.config().outline();
  for (const auto* addresses : {&config.site.reflectors, &config.site.core.gateways}) {
    for (const Ipv4Address address : *addresses) name(&interfaces.core(), IpAddress::from(address));
  }
  for (const auto asbrs : {interfaces.admitted_asbrs(), interfaces.used_asbrs()}) {
    for (const Ipv4Address asbr : asbrs) name(&interfaces.core(), IpAddress::from(asbr));
  }
  for (const config::BorderPeer& peer : border_peers(config)) {
    if (is_adjacent(peer, config.site.core)) name(&interfaces.core(), IpAddress::from(peer.address));
  }
  if (config.site.bmp) name(&interfaces.core(), IpAddress::from(config.site.bmp->address));
  const config::Packed& packed = interfaces.config();
  for (size_t index = 0; index < packed.neighbour_count(); ++index) {
    const config::Neighbour peer = packed.neighbour(index);
    name(peer.multihop == 0 ? interfaces.find(packed.circuit_of(index).vni) : interfaces.facing(peer.address),
         peer.address);
  }
  for (const IpAddress& server : dhcp_servers_of(interfaces)) name(interfaces.facing(server), server);
  add_named(/*are_next_hops=*/false);
  for (const config::Packed::StaticNextHop& hop : packed.static_next_hops())
    name(interfaces.find(hop.circuit), hop.address);
  add_named(/*are_next_hops=*/true);

  learned_on_.clear();
  for (const auto& table : tables_)
    learned_on_.push_back(static_cast<uint32_t>(std::ranges::count(table, false, &Neighbour::configured)));
  learned_ = std::reduce(learned_on_.begin(), learned_on_.end(), size_t{0});
  configured_ = 0;
  for (const auto& table : tables_) configured_ += std::ranges::count(table, true, &Neighbour::configured);
}

// Brings a table into line with a new config.
void Neighbours::review(Time now, const Interface& interface) {
  std::vector<Neighbour>& table = tables_[interface.index];
  std::erase_if(table,
                [&](const Neighbour& neighbour) { return !can_be_neighbour(interface, neighbour.address); });
  for (Neighbour& neighbour : table) {
    if (neighbour.configured) neighbour.is_next_hop = false;
    neighbour.configured = false;
    if (!neighbour.resolved || interface.has_switch(neighbour.via)) continue;
    neighbour.via = {};
    schedule(neighbour, now);
  }
}

// All at once, as each insertion would move half the table.
void Neighbours::add_configured(Time now, const Interface& on, std::span<IpAddress> addresses,
                                bool are_next_hops) {
  boost::sort::pdqsort(addresses.begin(), addresses.end(), AddressOrder{});
  std::vector<Neighbour> added;
  for (const IpAddress& address :
       std::span(addresses.begin(), std::unique(addresses.begin(), addresses.end()))) {
    if (Neighbour* known = find_mutable(on, address)) {
      known->configured = true;
      known->is_next_hop = are_next_hops;
      if (are_next_hops) schedule(*known, std::min(known->ask_at, round_up(now + kNextHopRefresh)));
    } else {
      schedule(
          added.emplace_back(Neighbour{.address = address, .configured = true, .is_next_hop = are_next_hops}),
          now);
    }
  }
  std::vector<Neighbour>& table = tables_[on.index];
  const auto first_added = table.insert(table.end(), added.begin(), added.end());
  std::ranges::inplace_merge(table, first_added, AddressOrder{}, &Neighbour::address);
}

bool Neighbours::can_be_neighbour(const Interface& on, const IpAddress& address) const {
  return on.on_link(address) && !interfaces_->owns(on, address);
}

Neighbour* Neighbours::find_mutable(const Interface& on, const IpAddress& address) {
  return const_cast<Neighbour*>(find(on, address));
}

Neighbour& Neighbours::add(const Interface& on, const IpAddress& address) {
  std::vector<Neighbour>& table = tables_[on.index];
  return *table.insert(std::ranges::lower_bound(table, address, AddressOrder{}, &Neighbour::address),
                       {address});
}

// The customer's circuits share a pool, and each may hold as many entries as the pool has left (the dynamic
// threshold of a shared-buffer switch). So one circuit gets at most half of it, and a second half of the
// rest.
bool Neighbours::has_room_on(const Interface& on) const {
  constexpr size_t kPool = 2 * kMaxLearned;
  const size_t own = learned_on_[on.index];
  if (on.core) return own < kMaxLearned;
  const size_t used = learned_ - learned_on_[interfaces_->core().index];
  return own < kAlwaysLearned || own + used < kPool;
}

Neighbour* Neighbours::find_or_learn(const Interface& on, const IpAddress& address) {
  if (Neighbour* known = find_mutable(on, address)) return known;
  if (!has_room_on(on) || !can_be_neighbour(on, address)) return nullptr;
  ++learned_on_[on.index];
  ++learned_;
  return &add(on, address);
}

void Neighbours::schedule(Neighbour& neighbour, Time at) {
  neighbour.ask_at = at;
  ask_at_ = std::min(ask_at_, at);
}

void Neighbours::log_change(const Interface& on, const Neighbour& neighbour) {
  ++changes_;
  if (fib_log_ != nullptr) fib_log_->add_neighbour(on.vni, neighbour.address);
}

// Forwarding heeds only the silence of a gateway.
void Neighbours::set_unanswered(const Interface& on, Neighbour& neighbour, uint8_t requests) {
  const bool was_silent = neighbour.is_silent();
  neighbour.unanswered = requests;
  if (on.core && neighbour.resolved && neighbour.is_silent() != was_silent) log_change(on, neighbour);
}

Duration Neighbours::refresh_interval(const Interface& on, const Neighbour& neighbour) const {
  // Such as the IPv6 next hop of a router whose session runs over IPv4.
  const auto has_configured_alias = [&] {
    return std::ranges::any_of(tables_[on.index], [&](const Neighbour& other) {
      return other.configured && other.mac == neighbour.mac;
    });
  };
  if (on.core || (neighbour.is_next_hop && (neighbour.configured || !has_configured_alias())))
    return kNextHopRefresh;
  return on.has_several_switches ? kMobileRefresh : kRefresh;
}

// A router that takes over from another often announces only one of the addresses that it has inherited.
void Neighbours::ask_for_addresses_of(Time now, const Interface& on, MacAddress old_mac) {
  for (Neighbour& neighbour : tables_[on.index]) {
    if (neighbour.mac != old_mac || neighbour.unanswered >= kTries) continue;
    set_unanswered(on, neighbour, kTries);  // so by broadcast
    schedule(neighbour, now);
  }
}

std::optional<IpAddress> Neighbours::heard(Time now, const Interface& on, Neighbour* neighbour,
                                           const MacAddress& mac, Ipv4Address via, bool is_answer,
                                           wire::FrameSink& out) {
  if (neighbour == nullptr) return std::nullopt;
  const bool is_new = !neighbour->resolved || (neighbour->mac != mac && !neighbour->is_dead());
  if (neighbour->resolved && neighbour->mac != mac) ask_for_addresses_of(now, on, neighbour->mac);
  follow(on, neighbour->address, mac, via);
  if (!neighbour->resolved || neighbour->mac != mac || neighbour->via != via) log_change(on, *neighbour);
  neighbour->mac = mac;
  neighbour->via = via;
  // Only an answer shows that frames also reach the station (RFC 4861, 7.3.1).
  if (!is_answer && !is_new) {
    if (neighbour->missed > 0 || neighbour->is_silent()) ask(on, *neighbour, out);
    return std::nullopt;
  }
  mark_alive(now, on, *neighbour);
  set_unanswered(on, *neighbour, 0);
  const Duration refresh = refresh_interval(on, *neighbour);
  schedule(*neighbour, round_up(now + refresh - Duration(random_.below(refresh.count() / 4))));
  if (std::exchange(neighbour->resolved, true)) return std::nullopt;
  ++version_;
  return neighbour->address;
}

// RFC 826, "Packet Reception": any message updates an entry, and one that is meant for us makes one.
std::optional<IpAddress> Neighbours::on_arp(Time now, const Interface& in, Ipv4Address via,
                                            const wire::Arp& arp, wire::FrameSink& out) {
  if (arp.sender_mac.is_multicast()) return std::nullopt;
  const bool for_us = interfaces_->owns(in, IpAddress::from(arp.target));
  if (for_us && arp.operation == wire::ArpOperation::request)
    wire::add_arp_reply(out, {in.vni, via}, interfaces_->mac(), arp);
  const IpAddress sender = IpAddress::from(arp.sender);
  return heard(now, in, for_us ? find_or_learn(in, sender) : find_mutable(in, sender), arp.sender_mac, via,
               for_us && arp.operation == wire::ArpOperation::reply, out);
}

// RFC 4861, 7.2.3 to 7.2.5.
std::optional<IpAddress> Neighbours::on_nd(Time now, const Interface& in, const wire::Hop& back,
                                           const wire::IpHeader& packet, const wire::NdMessage& message,
                                           wire::FrameSink& out) {
  if (message.mac && message.mac->is_multicast()) return std::nullopt;
  if (message.type == wire::NdType::advertisement) {
    Neighbour* neighbour = find_mutable(in, message.target);
    if (neighbour == nullptr || (!neighbour->resolved && !message.mac)) return std::nullopt;
    const MacAddress mac = message.mac.value_or(neighbour->mac);
    const bool is_answer = (message.flags & wire::kNdSolicited) != 0;
    // An anycast or proxied address never overrides. By now RFC 4861 would have dropped a silent entry.
    const bool replaces = (message.flags & wire::kNdOverride) != 0 || (is_answer && neighbour->is_silent());
    if (neighbour->resolved && mac != neighbour->mac && !replaces) return std::nullopt;
    return heard(now, in, neighbour, mac, back.port.via, is_answer, out);
  }
  if (!interfaces_->owns(in, message.target)) return std::nullopt;
  wire::add_nd_reply(out, back, packet.source, message.target);
  if (packet.source.is_unspecified() || !message.mac) return std::nullopt;
  return heard(now, in, find_or_learn(in, packet.source), *message.mac, back.port.via, /*is_answer=*/false,
               out);
}

void Neighbours::follow(const Interface& in, const IpAddress& address, const MacAddress& mac,
                        Ipv4Address via) {
  const Neighbour* sender = find(in, address);
  const bool is_known = sender != nullptr && sender->mac == mac;
  if (is_known ? sender->via != via : in.has_several_switches) follow(in, mac, via);
}

void Neighbours::follow(const Interface& in, const MacAddress& mac, Ipv4Address via) {
  if (!in.has_switch(via)) return;
  for (Neighbour& neighbour : tables_[in.index]) {
    if (!is_elsewhere(neighbour, mac, via)) continue;
    neighbour.via = via;
    log_change(in, neighbour);
  }
}

bool Neighbours::has_moved(const Interface& in, const MacAddress& mac, Ipv4Address via) const {
  return std::ranges::any_of(on(in), [&](const Neighbour& each) { return is_elsewhere(each, mac, via); }) &&
         in.has_switch(via);
}

void Neighbours::resolve(Time now, const Interface& on, const IpAddress& address) {
  if (Neighbour* known = find_mutable(on, address)) {
    if (known->is_past_asking()) known->unanswered = kTries - 1;
  } else if (Neighbour* added = find_or_learn(on, address)) {
    schedule(*added, now);
  } else {
    ++version_;
  }
}

void Neighbours::inherit(Time now, const Interface& on, const fib::Neighbour& last) {
  if ((last.mac.is_multicast() && !last.is_dead) || find(on, last.address) != nullptr) return;
  Neighbour* added = find_or_learn(on, last.address);
  if (added == nullptr) return;
  added->resolved = !last.mac.is_multicast();
  if (added->resolved) added->mac = last.mac;
  if (on.has_switch(last.via)) added->via = last.via;
  if (last.is_dead) {
    added->missed = kTries + 1;
    liveness_changed_ = true;
    ask_at_ = now;  // the routing table is told after a poll
  }
  log_change(on, *added);
  set_unanswered(on, *added, kTries);  // so by broadcast, as nobody has been listening for announcements
  // Spread out by their number, so that a small LAN is checked at once and a large one's answers trickle in.
  const auto place = static_cast<int>(learned_ % kMaxLearned);
  schedule(*added, round_up(now + kNextHopRefresh * place / int{kMaxLearned}));
}

void Neighbours::doubt(Time now, const Interface& on, const IpAddress& address) {
  Neighbour* neighbour = find_mutable(on, address);
  if (neighbour == nullptr) return;
  set_unanswered(on, *neighbour, kTries + 1);
  schedule(*neighbour, now);
}

void Neighbours::set_blocked_gateways(std::vector<Ipv4Address> gateways) {
  set_marked(blocked_gateways_, std::move(gateways));
}

void Neighbours::set_lost_asbrs(std::vector<Ipv4Address> asbrs) { set_marked(lost_asbrs_, std::move(asbrs)); }

void Neighbours::set_marked(std::vector<Ipv4Address>& marked, std::vector<Ipv4Address> on_core) {
  if (on_core == marked) return;
  marked = std::move(on_core);
  const Interface& core = interfaces_->core();
  for (const Neighbour& neighbour : on(core)) {
    if ((neighbour.configured || interfaces_->is_asbr(neighbour.address.v4())) && neighbour.resolved)
      log_change(core, neighbour);
  }
}

void Neighbours::confirm(Time now, const Interface& on, const IpAddress& address) {
  if (Neighbour* neighbour = find_mutable(on, address)) mark_alive(now, on, *neighbour);
}

void Neighbours::mark_alive(Time now, const Interface& on, Neighbour& neighbour) {
  if (neighbour.is_dead()) {
    log_change(on, neighbour);
    liveness_changed_ = true;
    ask_at_ = now;  // the routing table is told after a poll
  }
  neighbour.missed = 0;
}

// BFD also fails when the sandbox itself is cut off, so the frames from before the failure prove nothing. A
// core router is asked first: its answer lets the one request to the neighbour count.
void Neighbours::verify_after_bfd_failure(Time now, const Interface& on, const IpAddress& address) {
  const Neighbour* router = find(on, address);
  liveness_changed_ |= router != nullptr && router->is_dead();  // BGP acts on the two together
  if (router == nullptr || !router->resolved) return;
  for (Neighbour& neighbour : tables_[on.index]) {
    if (neighbour.mac != router->mac || neighbour.is_dead()) continue;
    set_unanswered(on, neighbour, kTries);
    neighbour.missed = kTries - 1;
    schedule(neighbour, now + kTick);
  }
  last_frame_at_ = std::min(last_frame_at_, now - kTries * kRetry);
  std::vector<Neighbour>& on_core = tables_[interfaces_->core().index];
  const auto core_router = std::ranges::find_if(
      on_core, [](const Neighbour& each) { return each.configured && each.unanswered == 0; });
  if (core_router != on_core.end()) schedule(*core_router, now);
}

std::optional<std::vector<routing::DeadNextHop>> Neighbours::take_dead_next_hops() {
  if (!liveness_changed_) return std::nullopt;
  liveness_changed_ = false;
  std::vector<routing::DeadNextHop> dead;
  for (const Interface& interface : interfaces_->all()) {
    if (interface.core || std::ranges::none_of(on(interface), &Neighbour::is_dead)) continue;
    absl::flat_hash_map<MacAddress, IpAddress> configured_routers;
    for (const Neighbour& each : on(interface)) {
      if (each.configured && each.resolved) configured_routers.try_emplace(each.mac, each.address);
    }
    for (const Neighbour& each : on(interface)) {
      if (!each.is_dead()) continue;
      const auto alias = each.configured ? configured_routers.end() : configured_routers.find(each.mac);
      dead.push_back(
          {{interface.vni, each.address}, alias == configured_routers.end() ? each.address : alias->second});
    }
  }
  return dead;
}

void Neighbours::restart(Time now) {
  for (const Interface& interface : interfaces_->all()) {
    for (Neighbour& neighbour : tables_[interface.index]) {
      set_unanswered(interface, neighbour, 0);
      if (!neighbour.is_dead()) neighbour.missed = 0;
      schedule(neighbour, now);
    }
  }
  announce(now);
}

// Only a frame for our address shows where a switch sends those, and a quiet circuit may have none for
// minutes. So a station behind each switch is made to answer, once the announcements have had their effect.
void Neighbours::draw_answers(Time now, const Interface& on, std::optional<Ipv4Address> only_via) {
  if (on.core) return;  // its gateways would be asked by all of a gate's customers at once
  absl::flat_hash_set<uint32_t> switches;
  for (const bool is_configured : {true, false}) {
    for (Neighbour& each : tables_[on.index]) {
      if (each.configured == is_configured && each.resolved && each.unanswered == 0 &&
          each.via == only_via.value_or(each.via) && switches.insert(each.via.value).second)
        schedule(each, std::min(each.ask_at, round_up(now + kTick)));
    }
  }
}

void Neighbours::announce_new_gate(Time now) {
  announce(now);
  for (const Interface& interface : interfaces_->all()) draw_answers(now, interface);
}

void Neighbours::announce(Time now) {
  announce_at_ = now;
  announcements_ = 0;
  changed_.clear();
}

// What was being announced starts again with them.
void Neighbours::announce_changes(Time now, const Interfaces& after) {
  std::vector<Vni> circuits;
  bool has_news = false;
  for (const Interface& interface : after.all()) {
    const bool is_news = is_news_for_neighbours(interfaces_->find(interface.vni), interface);
    if (is_news || std::ranges::binary_search(changed_, interface.vni)) circuits.push_back(interface.vni);
    has_news |= is_news;
  }
  if (!has_news) return;
  const bool announces_all = announce_at_ != kNever && changed_.empty();
  announce(std::min(announce_at_, now + 1ms));  // in a step of its own, as both can be long
  if (announces_all) return;
  std::ranges::sort(circuits);
  changed_ = std::move(circuits);
}

// A request that has been rounded up is routine, and so is the next one however late within a tick it left.
Time Neighbours::next_urgent_deadline() const {
  const bool is_routine = ask_at_ == kNever || ask_at_ == round_up(ask_at_);
  return std::min(is_routine ? kNever : ask_at_, announce_at_);
}

void Neighbours::poll(Time now, wire::FrameSink& out, IsBgpNextHop is_bgp_next_hop) {
  if (announce_at_ <= now) announce_slice(now, out);
  if (ask_at_ <= now) ask_those_due(now, out, is_bgp_next_hop);
}

void Neighbours::ask_those_due(Time now, wire::FrameSink& out, IsBgpNextHop is_bgp_next_hop) {
  size_t asked = 0;
  ask_at_ = kNever;
  for (const Interface& interface : interfaces_->all()) {
    forget_unanswering(now, interface, is_bgp_next_hop);
    for (Neighbour& neighbour : tables_[interface.index]) {
      if (neighbour.ask_at <= now && asked++ < kMaxAskedPerPoll) {
        if (!neighbour.configured)
          neighbour.is_next_hop = is_bgp_next_hop({interface.vni, neighbour.address});
        ask(interface, neighbour, out);
        count_request(now, interface, neighbour);
      }
      ask_at_ = std::min(ask_at_, neighbour.ask_at);
    }
  }
}

// A dead next hop stays for as long as a route names it, as only our requests can find it alive again.
void Neighbours::forget_unanswering(Time now, const Interface& on, IsBgpNextHop is_bgp_next_hop) {
  const size_t forgotten = std::erase_if(tables_[on.index], [&](const Neighbour& neighbour) {
    const int tries = neighbour.resolved ? 2 * kTries : kTries;
    if (neighbour.configured || neighbour.is_next_hop || neighbour.ask_at > now ||
        neighbour.unanswered < tries || is_bgp_next_hop({on.vni, neighbour.address}))
      return false;
    liveness_changed_ |= neighbour.is_dead();
    if (neighbour.resolved || neighbour.is_dead()) log_change(on, neighbour);
    return true;
  });
  learned_on_[on.index] -= static_cast<uint32_t>(forgotten);
  learned_ -= forgotten;
  version_ += forgotten;
}

// A sandbox that is cut off hears no answers either, and must not withdraw routes for that. So a request
// counts against the neighbour only if some frame has come within the time that the direct requests took.
void Neighbours::count_request(Time now, const Interface& on, Neighbour& neighbour) {
  if (neighbour.missed == kTries && neighbour.is_silent()) {  // the last of them has had its time
    ++neighbour.missed;
    liveness_changed_ = true;
    log_change(on, neighbour);
  }
  const bool hears_others = now - last_frame_at_ < kTries * kRetry;
  if (hears_others && neighbour.unanswered >= kTries && neighbour.missed < kTries) ++neighbour.missed;
  const bool patient = neighbour.unanswered >= 2 * kTries;
  if (!patient) set_unanswered(on, neighbour, neighbour.unanswered + 1);
  const bool is_being_judged = neighbour.missed > 0 && !neighbour.is_dead();
  neighbour.ask_at = round_up(now + (patient && !is_being_judged ? kSlowRetry : kRetry));
}

void Neighbours::ask(const Interface& on, const Neighbour& neighbour, wire::FrameSink& out) const {
  const auto source = on.address_toward(neighbour.address);
  if (!source) return;
  const MacAddress& mac = interfaces_->mac();
  const bool directly = neighbour.resolved && neighbour.unanswered < kTries;
  const wire::Port port{on.vni, directly ? neighbour.via : Ipv4Address{}};
  if (source->family == Family::ipv4) {
    send_arp(out, port, directly ? neighbour.mac : MacAddress::broadcast(),
             {wire::ArpOperation::request, mac, source->v4(), {}, neighbour.address.v4()});
    return;
  }
  const IpAddress to = directly ? neighbour.address : wire::solicited_node(neighbour.address);
  wire::add_nd_frame(out, {port, mac, directly ? neighbour.mac : wire::multicast_mac(to)}, *source, to,
                     {wire::NdType::solicitation, 0, neighbour.address, mac});
}

// Each circuit's first address has its turn before any other, as one is enough for the switches.
void Neighbours::announce_slice(Time now, wire::FrameSink& out) {
  size_t of_first = 0;
  size_t of_all = 0;
  const auto is_left_out = [&](const Interface& interface) {
    return !changed_.empty() && !std::ranges::binary_search(changed_, interface.vni);
  };
  for (const Interface& interface : interfaces_->all()) {
    if (is_left_out(interface)) continue;
    of_first += interface.circuit->addresses.empty() ? 0 : interface.circuit->switches.size();
    of_all += interface.circuit->addresses.size() * interface.circuit->switches.size();
  }
  const size_t size = std::max(kCopiesInSlice, of_all / kMostSlices + 1);
  const size_t slices = std::max<size_t>(1, (of_all + size - 1) / size);
  const size_t round = announcements_ / slices;
  const size_t slice = announcements_ % slices;

  size_t next_first = 0;
  size_t next_other = of_first;
  for (const Interface& interface : interfaces_->all()) {
    if (is_left_out(interface)) continue;
    size_t* place = &next_first;
    for (const Prefix& own : interface.circuit->addresses) {
      if (std::min(*place / size, slices - 1) == slice) announce_on(interface, own.address, out);
      *std::exchange(place, &next_other) += interface.circuit->switches.size();
    }
  }

  const bool ends_round = slice == slices - 1;
  if (ends_round && round >= kAnnouncementGaps.size()) {
    announce_at_ = kNever;
    changed_ = {};
    return;
  }
  ++announcements_;
  const Duration pause = slices > 1 ? static_cast<int>(size) * kPausePerCopy : Duration{};
  announce_at_ = now + (ends_round ? std::max(pause, kAnnouncementGaps[round]) : pause);
}

// RFC 5227, 2.3; RFC 4861, 7.2.6.
void Neighbours::announce_on(const Interface& interface, const IpAddress& address,
                             wire::FrameSink& out) const {
  const MacAddress& mac = interfaces_->mac();
  const wire::Port everywhere{interface.vni};
  if (address.family == Family::ipv4) {
    send_arp(out, everywhere, MacAddress::broadcast(),
             {wire::ArpOperation::request, mac, address.v4(), {}, address.v4()});
  } else {
    wire::add_nd_frame(out, {everywhere, mac, wire::multicast_mac(wire::kAllNodes)}, address, wire::kAllNodes,
                       {wire::NdType::advertisement, wire::kNdRouter | wire::kNdOverride, address, mac});
  }
}

}  // namespace perch::forwarding

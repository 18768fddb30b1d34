#include "saboteur.h"

#include <cmath>

#include "base/archive.h"
#include "bundles.h"
#include "lab/traffic/packet.h"
#include "outside.h"
#include "ownership/signals.h"
#include "wire/ip_frame.h"
#include "wire/mpls.h"

namespace perch::sim {
namespace {

using Machines = Site::Machines;

std::string names_of(const Machines& machines) {
  std::string names;
  for (const Machine* machine : machines) names += (names.empty() ? "" : ",") + machine->name();
  return names;
}

Machines without(Machines machines, const Machines& some) {
  std::erase_if(machines, [&](Machine* machine) { return std::ranges::count(some, machine) != 0; });
  return machines;
}

// The packet itself, or the one that it carries under a label.
std::optional<wire::IpPacket> innermost(const wire::IpPacket& packet) {
  const auto udp = packet.protocol == wire::Protocol::udp ? wire::parse_udp(packet.payload) : std::nullopt;
  if (!udp || udp->destination_port != wire::kMplsInUdpPort) return packet;
  const auto mpls = wire::parse_mpls(udp->payload);
  return mpls ? wire::parse_ip(mpls->payload) : std::nullopt;
}

bool is_data_frame(Bytes bytes) {
  const auto frame = wire::parse_ethernet(bytes);
  const auto packet = frame ? wire::parse_ip_or_labelled(*frame) : std::nullopt;
  const auto inner = packet ? innermost(*packet) : std::nullopt;
  return inner && lab::read_packet(*inner);
}

}  // namespace

Saboteur::Side::Side(const Machines& machines) : name(names_of(machines)) {
  for (const Machine* machine : machines) addresses.push_back(machine->address());
}

void Saboteur::sometime(Fault fault) {
  const Duration delay = from_seconds(to_seconds(times_.begin_within) * random_.unit());
  timeline_.after(delay, [this, fault = std::move(fault), at_signal = random_.chance(0.7)] {
    at_signal ? ambush(1s, fault) : fault(any_member());
  });
}

void Saboteur::several_times(const Fault& fault) {
  for (uint64_t faults = 2 + random_.below(5); faults > 0; --faults) sometime(fault);
}

void Saboteur::follow_up(Duration delay, Duration longest_gap, std::function<void()> fault) {
  until(delay + draw_span(longest_gap), "no further fault", std::move(fault));
}

void Saboteur::sometime_at(Role role, Fault fault) {
  sometime([this, victims = (site_.*role)(), fault = std::move(fault)](Machine& party) {
    if (random_.chance(0.5))
      cut(site_.controllers(), without(site_.all(), site_.controllers()), true, 1s + draw_span());
    fault(std::ranges::count(victims, &party) != 0 ? party : any(victims));
  });
}

// From 10 ms up, evenly on a logarithmic scale half of the time, so that every timeout is straddled.
Duration Saboteur::draw_span(Duration longest) {
  const double longest_s = to_seconds(longest);
  return from_seconds(random_.chance(0.5) ? 0.01 * std::pow(longest_s / 0.01, random_.unit())
                                          : longest_s * random_.unit());
}

Machines Saboteur::some_of(const Machines& machines, double share) {
  Machines some;
  std::ranges::copy_if(machines, std::back_inserter(some), [&](auto*) { return random_.chance(share); });
  return some;
}

bool Saboteur::is_io_node(const Machine& machine) const {
  return std::ranges::count(site_.io_nodes(), &machine) != 0;
}

void Saboteur::until(Duration span, std::string what, std::function<void()> undo) {
  narrate(timeline_, fmt::format("{} for {:.3f} s", what, to_seconds(span)));
  first_fault_at_ = std::min(first_fault_at_, timeline_.now());
  ++active_;
  timeline_.after(span, [this, what = std::move(what), undo = std::move(undo)] {
    narrate(timeline_, fmt::format("over: {}", what));
    undo();
    --active_;
  });
}

void Saboteur::take_out(Machine& victim) {
  switch (random_.below(6)) {
    case 0:
      victim.kill();
      return until(draw_span(), "kill " + victim.name(), [&victim] { victim.start(); });
    case 1:
      return switch_off({&victim}, draw_span());
    case 2:
      return pause(victim, draw_span());
    default:
      return cut_any_way(Machines{&victim}, without(site_.all(), {&victim}));
  }
}

void Saboteur::pause(Machine& victim, Duration span) {
  victim.pause();
  until(span, "pause " + victim.name(), [&victim] { victim.resume(); });
}

void Saboteur::restart_some(Role role) {
  for (Machine* victim : some_of((site_.*role)(), 0.35)) {
    victim->kill();
    until(draw_span(50ms), "kill " + victim->name(), [victim] { victim->start(); });
  }
}

void Saboteur::cut_one_link(Machine& victim) {
  const Machines others = without(site_.all(), {&victim});
  cut_any_way(Machines{&victim},
              Machines{&any(random_.chance(0.8) ? without(others, site_.controllers()) : others)});
}

void Saboteur::cut_from_its_kind(Machine& victim) {
  const Machines others = without(is_io_node(victim) ? site_.io_nodes() : site_.hosts(), {&victim});
  cut_any_way(Machines{&victim}, random_.chance(0.5) ? others : Machines{&any(others)});
}

void Saboteur::cut_uplink(Machine& io_node) {
  using enum lab::SwitchRole;
  const Side routers("the customers' switch", {switch_address(customers)});
  const Side core("the core switches", {switch_address(reflector_0), switch_address(reflector_1)});
  const Side all("the switches", {routers.addresses[0], core.addresses[0], core.addresses[1]});
  cut_any_way(Machines{&io_node}, std::array{all, all, routers, core}[random_.below(4)]);
}

void Saboteur::harass(Machine& victim) {
  const double draw = random_.unit();
  if (draw < 0.5) return take_out(victim);
  if (draw < 0.75) return cut_one_link(victim);
  if (draw < 0.8) return cut_any_way(Machines{&victim}, without(site_.hosts(), {&victim}));
  if (draw < 0.9 && is_io_node(victim)) return cut_uplink(victim);
  spoil_weather(victim);
}

void Saboteur::spoil_weather(Machine& victim) {
  const Weather weather{0.4 * random_.unit(), 0.2 * random_.unit(),
                        from_seconds(0.1 * std::pow(random_.unit(), 3))};
  underlay_.set_weather(victim.address(), weather);
  until(draw_span(), fmt::format("bad weather at {}, loss {:.2f}", victim.name(), weather.loss),
        [this, &victim] { underlay_.set_weather(victim.address(), {}); });
}

void Saboteur::harm_controllers() {
  const double draw = random_.unit();
  if (draw < 0.55) return take_out(any(site_.controllers()));
  if (draw < 0.75) {
    Machine& one = any(site_.controllers());
    const Machines& others = random_.chance(0.5) ? site_.controllers() : site_.all();
    return cut_any_way(Machines{&one}, Machines{&any(without(others, {&one}))});
  }
  const Machines side = some_of(site_.controllers(), 0.6);
  cut(side, without(site_.all(), side), true, draw_span());
}

void Saboteur::split_site() {
  const Machines side = some_of(site_.all(), 0.4);
  cut(side, without(site_.all(), side), random_.chance(0.7), draw_span());
}

Duration Saboteur::switch_off_site(Duration longest) {
  const std::array choices{site_.hosts(), without(site_.all(), site_.controllers()), site_.all()};
  const Machines& machines = choices[random_.below(choices.size())];
  const Duration span = from_seconds(to_seconds(longest) * random_.unit());
  switch_off(machines, span);
  return span;
}

void Saboteur::cut_off_routers(Duration span) {
  cut({"the customers' switch", {switch_address(lab::SwitchRole::customers)}}, site_.io_nodes(), true, span);
}

void Saboteur::lose_etcd_answers() { site_.etcd().unknown_chance = random_.chance(0.3) ? 0.03 : 0; }

void Saboteur::slow_down_handovers() {
  for (const auto& [machines, longest] :
       {std::pair(site_.hosts(), 0.03), std::pair(site_.io_nodes(), 0.005)}) {
    for (const Machine* from : machines) {
      for (const Machine* to : machines)
        underlay_.set_delay(from->address(), to->address(),
                            150us + from_seconds(longest * std::pow(random_.unit(), 2)));
    }
  }
}

void Saboteur::switch_off(const Machines& machines, Duration span) {
  const bool fence = random_.chance(0.5);
  for (Machine* machine : machines) {
    machine->power_off();
    // The operator has seen that it is off, and nobody else starts it meanwhile.
    if (!fence || span < 2s) continue;
    timeline_.after(1500ms, [this, machine, life = machine->life()] {
      if (machine->life() == life) site_.call("POST", "/v1/fence", {{"nodes", {machine->name()}}});
    });
  }
  until(span, "switch off " + names_of(machines), [machines] {
    for (Machine* machine : machines) machine->start();
  });
}

void Saboteur::cut_any_way(const Side& one, const Side& other) {
  const uint64_t way = random_.below(3);
  way == 0 ? cut(other, one, false, draw_span()) : cut(one, other, way > 1, draw_span());
}

void Saboteur::cut(const Side& from, const Side& to, bool both_ways, Duration span) {
  const auto each_path = [=, this, kind = cut_kind_](auto change) {
    for (const Ipv4Address a : from.addresses) {
      for (const Ipv4Address b : to.addresses) {
        (underlay_.*change)(a, b, kind);
        if (both_ways) (underlay_.*change)(b, a, kind);
      }
    }
  };
  each_path(&Underlay::cut);
  until(span,
        fmt::format("{} {} {} {}", cut_kind_ == Underlay::Cut::rejects ? "reject" : "cut", from.name,
                    both_ways ? "<->" : "->", to.name),
        [=] { each_path(&Underlay::mend); });
}

void Saboteur::ambush(Duration limit, Fault strike) {
  ambushes_.push_back(
      {++last_ambush_, random_.below(std::variant_size_v<ownership::Signal>), std::move(strike)});
  timeline_.after(limit, [this, id = last_ambush_] { spring(id, any_member()); });
}

void Saboteur::observe(Machine& sender, const Datagram& bundle) {
  const bool is_newly_cut =
      underlay_.cut_since(sender.address(), bundle.peer.address) > timeline_.now() - 50ms;
  if (ambushes_.empty() && !is_newly_cut) return;
  for_each_record(bundle.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
    if (record.header.kind == wire::RecordKind::relayed && is_newly_cut && is_data_frame(record.payload))
      ++relayed_frames_destroyed_;
    if (record.header.kind == wire::RecordKind::signal)
      on_signal(sender, *site_.at(bundle.peer.address), record.payload);
  });
}

void Saboteur::on_signal(Machine& sender, Machine& receiver, Bytes signal) {
  const auto found = std::ranges::find(ambushes_, load<ownership::Signal>(signal)->index(), &Ambush::signal);
  if (found == ambushes_.end()) return;
  found->signal = std::variant_npos;
  const uint64_t whom = random_.below(3);
  Machine& victim = whom == 0 ? sender : whom == 1 ? receiver : any_member();
  timeline_.after(from_seconds(0.0005 * random_.unit()),
                  [this, id = found->id, &victim] { spring(id, victim); });
}

void Saboteur::spring(uint64_t id, Machine& victim) {
  const auto found = std::ranges::find(ambushes_, id, &Ambush::id);
  if (found == ambushes_.end()) return;
  const auto strike = std::move(found->strike);
  ambushes_.erase(found);
  strike(victim);
}

}  // namespace perch::sim

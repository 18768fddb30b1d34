#include "saboteur.h"

#include <cmath>

#include "base/archive.h"
#include "bundles.h"
#include "ownership/signals.h"

namespace perch::sim {
namespace {

std::string names_of(const Site::Machines& machines) {
  std::string names;
  for (const Machine* machine : machines) names += (names.empty() ? "" : ",") + machine->name();
  return names;
}

}  // namespace

// From 10 ms up, evenly on a logarithmic scale half of the time, so that every timeout is straddled.
Duration Saboteur::draw_span() {
  const double longest = to_seconds(kLongestFault);
  return from_seconds(random_.chance(0.5) ? 0.01 * std::pow(longest / 0.01, random_.unit())
                                          : longest * random_.unit());
}

void Saboteur::until(Duration span, std::string what, std::function<void()> undo) {
  narrate(timeline_, fmt::format("{} for {:.3f} s", what, to_seconds(span)));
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
      victim.pause();
      return until(draw_span(), "pause " + victim.name(), [&victim] { victim.resume(); });
    case 3:
      return partition({&victim}, all_but({&victim}), true);
    case 4:
      return partition({&victim}, all_but({&victim}), false);
    default:
      return partition(all_but({&victim}), {&victim}, false);
  }
}

void Saboteur::harass(Machine& victim) {
  if (random_.chance(0.5)) return take_out(victim);
  if (random_.chance(0.7)) {
    Machine& other = any_member();
    if (&other == &victim) return partition({&victim}, site_.hosts(), true);
    const bool both_ways = random_.chance(0.5);
    return random_.chance(0.5) ? partition({&victim}, {&other}, both_ways)
                               : partition({&other}, {&victim}, both_ways);
  }
  const Weather weather{0.4 * random_.unit(), 0.2 * random_.unit(),
                        from_seconds(0.1 * std::pow(random_.unit(), 3))};
  underlay_.set_weather(victim.address(), weather);
  until(draw_span(), fmt::format("bad weather at {}, loss {:.2f}", victim.name(), weather.loss),
        [this, &victim] { underlay_.set_weather(victim.address(), {}); });
}

void Saboteur::switch_off(const Site::Machines& machines, Duration span) {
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

void Saboteur::split_site() {
  Site::Machines side;
  std::ranges::copy_if(site_.all(), std::back_inserter(side), [this](auto*) { return random_.chance(0.4); });
  partition(side, all_but(side), random_.chance(0.7));
}

void Saboteur::cut_off_controllers() {
  Site::Machines side;
  std::ranges::copy_if(site_.controllers(), std::back_inserter(side),
                       [this](auto*) { return random_.chance(0.6); });
  partition(side, all_but(side), true);
}

void Saboteur::partition(const Site::Machines& from, const Site::Machines& to, bool both_ways) {
  const auto each_path = [=, this](auto change) {
    for (const Machine* a : from) {
      for (const Machine* b : to) {
        if (a == b) continue;
        (underlay_.*change)(a->address(), b->address());
        if (both_ways) (underlay_.*change)(b->address(), a->address());
      }
    }
  };
  each_path(&Underlay::cut);
  until(draw_span(), fmt::format("cut {} {} {}", names_of(from), both_ways ? "<->" : "->", names_of(to)),
        [=] { each_path(&Underlay::mend); });
}

Site::Machines Saboteur::all_but(const Site::Machines& some) const {
  Site::Machines rest = site_.all();
  std::erase_if(rest, [&](Machine* machine) { return std::ranges::count(some, machine) != 0; });
  return rest;
}

void Saboteur::ambush(Duration limit, std::function<void(Machine&)> strike) {
  ambushes_.push_back(
      {++last_ambush_, random_.below(std::variant_size_v<ownership::Signal>), std::move(strike)});
  timeline_.after(limit, [this, id = last_ambush_] { spring(id, any_member()); });
}

void Saboteur::observe(Machine& sender, const Datagram& bundle) {
  if (ambushes_.empty()) return;
  for_each_record(bundle.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
    if (record.header.kind != wire::RecordKind::signal) return;
    const auto found =
        std::ranges::find(ambushes_, load<ownership::Signal>(record.payload)->index(), &Ambush::signal);
    if (found == ambushes_.end()) return;
    found->signal = std::variant_npos;
    const uint64_t whom = random_.below(3);
    Machine& victim = whom == 0 ? sender : whom == 1 ? *site_.at(bundle.peer.address) : any_member();
    timeline_.after(from_seconds(0.0005 * random_.unit()),
                    [this, id = found->id, &victim] { spring(id, victim); });
  });
}

void Saboteur::spring(uint64_t id, Machine& victim) {
  const auto found = std::ranges::find(ambushes_, id, &Ambush::id);
  if (found == ambushes_.end()) return;
  const auto strike = std::move(found->strike);
  ambushes_.erase(found);
  strike(victim);
}

}  // namespace perch::sim

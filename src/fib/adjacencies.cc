#include "fib/adjacencies.h"

namespace perch::fib {
namespace {

KeyPrefix key_of(const Adjacency& neighbour) {
  return {neighbour_key(neighbour.is_ipv6 != 0, neighbour.address), kKeyBits};
}

MacAddress mac_of(const Adjacency& neighbour) {
  MacAddress mac;
  store_be(mac.octets.data(), static_cast<uint16_t>(neighbour.mac >> 32));
  store_be(&mac.octets[2], static_cast<uint32_t>(neighbour.mac));
  return mac;
}

Neighbour to_neighbour(const Adjacency& each) {
  // An owner that does not know of `is_dead` takes any unicast MAC for a resolved one.
  if (each.mac == 0)
    return {Vni{each.vni}, address_of(each), Neighbour::State::unresolved, MacAddress::broadcast(), {}, true};
  const auto state =
      (each.mac & Adjacency::kSilent) != 0 ? Neighbour::State::silent : Neighbour::State::reachable;
  return {Vni{each.vni},
          address_of(each),
          state,
          mac_of(each),
          {each.heard_via},
          each.is_dead != 0,
          (each.mac & Adjacency::kLost) != 0};
}

}  // namespace

IpAddress to_address(Family family, Key key) {
  IpAddress address;
  address.family = family;
  store_be<uint64_t>(address.octets.data(), key.high);
  store_be<uint64_t>(&address.octets[8], key.low);
  return address;
}

IpAddress address_of(const Adjacency& adjacency) {
  return to_address(adjacency.is_ipv6 != 0 ? Family::ipv6 : Family::ipv4, adjacency.address);
}

// A PE is on whatever circuit is the core, and subnets have no address.
Ref Adjacencies::hold(Hop::Kind kind, Vni circuit, const IpAddress& address) {
  Adjacency wanted{.vni = kind == Hop::backbone ? 0 : raw(circuit), .kind = kind};
  if (kind != Hop::connected) {
    wanted.address = KeyPrefix::of(address).key;
    wanted.is_ipv6 = address.family == Family::ipv6;
  }
  const auto [entry, is_new] = by_name_.try_emplace(name_of(wanted));
  if (is_new) entry->second = account_.add(wanted);
  const Ref ref = entry->second;
  if (is_new) refresh(at(ref));
  ++at(ref).references;
  return ref;
}

void Adjacencies::release(Ref ref) {
  Adjacency& adjacency = at(ref);
  if (--adjacency.references != 0) return;
  by_name_.erase(name_of(adjacency));
  if (adjacency.kind == Hop::backbone && adjacency.link != 0) release(adjacency.link);
  account_.retire(ref, sizeof(Adjacency));
}

// A resolved neighbour holds itself, and its circuit's subnets by its `link`.
void Adjacencies::set_neighbour(const Neighbour& neighbour, uint32_t generation, Ref& stations) {
  const Ref ref = hold(Hop::neighbour, neighbour.circuit, neighbour.address);
  Adjacency& adjacency = at(ref);
  const Adjacency before = adjacency;
  adjacency.generation = generation;
  set_dead(ref, neighbour.is_dead);
  if (neighbour.state == Neighbour::State::unresolved) {
    if (before.mac != 0) forget_neighbour(ref, stations);
    return release(ref);
  }
  adjacency.heard_via = neighbour.via.value;
  refresh(adjacency);
  const uint64_t flags = Adjacency::kResolved |
                         (neighbour.state == Neighbour::State::silent ? Adjacency::kSilent : 0) |
                         (neighbour.is_lost ? Adjacency::kLost : 0);
  publish(adjacency.mac, number_of(neighbour.mac) | flags);
  count_station(adjacency, +1, stations);
  if (before.mac != 0) {
    count_station(before, -1, stations);
    return release(ref);
  }
  adjacency.link = hold(Hop::connected, neighbour.circuit, {});
  TrieWriter(account_, at(adjacency.link).link).set(key_of(adjacency), ref);
}

// A dead neighbour holds itself too.
void Adjacencies::set_dead(Ref ref, bool is_dead) {
  if ((std::exchange(at(ref).is_dead, is_dead) != 0) == is_dead) return;
  if (!is_dead) return release(ref);
  ++at(ref).references;
}

void Adjacencies::forget_neighbour(Ref ref, Ref& stations) {
  Adjacency& adjacency = at(ref);
  TrieWriter(account_, at(adjacency.link).link).set(key_of(adjacency), 0);
  count_station(adjacency, -1, stations);
  publish(adjacency.mac, 0);
  release(std::exchange(adjacency.link, 0));
  release(ref);
}

// The trie's values count a station's addresses.
void Adjacencies::count_station(const Adjacency& neighbour, int change, Ref& stations) {
  TrieWriter trie(account_, stations);
  const Key key = station_key(neighbour.vni, neighbour.mac & (Adjacency::kResolved - 1), neighbour.heard_via);
  for (const uint32_t length : {kKeyBits, kStationBits}) {
    const KeyPrefix station = KeyPrefix::of(key, length);
    trie.set(station, trie.get(station) + change);
  }
}

std::optional<Neighbour> Adjacencies::find_resolved(Vni circuit, const IpAddress& address) const {
  const auto found = by_name_.find(name_of_neighbour(circuit, address));
  if (found == by_name_.end() || at(found->second).mac == 0) return std::nullopt;
  return to_neighbour(at(found->second));
}

std::vector<Neighbour> Adjacencies::older_neighbours(uint32_t generation, const Neighbour& after,
                                                     size_t limit) const {
  std::vector<Neighbour> found;
  for (auto next = by_name_.upper_bound(name_of_neighbour(after.circuit, after.address));
       next != by_name_.end() && next->first.kind == Hop::neighbour && found.size() < limit; ++next) {
    const Adjacency& each = at(next->second);
    if ((each.mac == 0 && each.is_dead == 0) || each.generation >= generation) continue;
    found.push_back(to_neighbour(each));
  }
  return found;
}

bool Adjacencies::sweep(uint32_t generation, Ref& stations, size_t& budget) {
  for (; budget > 0; --budget) {
    const auto next = by_name_.upper_bound(swept_to_);
    if (next == by_name_.end()) return true;
    swept_to_ = next->first;
    const Ref ref = next->second;
    if (at(ref).generation >= generation) continue;
    const bool is_resolved = at(ref).mac != 0;
    set_dead(ref, false);
    if (is_resolved) forget_neighbour(ref, stations);
  }
  return false;
}

// Refreshing a PE may add or remove its neighbour, so this goes by name.
void Adjacencies::refresh() {
  for (auto next = by_name_.begin(); next != by_name_.end();) {
    const auto [name, ref] = *next;
    refresh(at(ref));
    next = name.kind == Hop::backbone ? by_name_.upper_bound(name) : std::next(next);
  }
}

void Adjacencies::refresh(Adjacency& adjacency) {
  const Vni circuit = adjacency.kind == Hop::backbone ? circuits_.core_vni() : Vni{adjacency.vni};
  if (adjacency.kind == Hop::neighbour)
    publish(adjacency.way, circuits_.way_to(circuit, {adjacency.heard_via}));
  if (adjacency.kind == Hop::backbone) {
    const Ipv4Address pe{adjacency.pe()};
    const Ref before = adjacency.link;
    publish(adjacency.link,
            circuits_.is_on_core(pe) ? hold(Hop::neighbour, circuit, IpAddress::from(pe)) : 0);
    publish(adjacency.is_asbr, circuits_.is_asbr(pe));
    if (before != 0) release(before);
  }
  publish(adjacency.circuit, circuits_.find(circuit));
}

// Gateways and routers have a subnet's lowest addresses, as a rule.
void Adjacencies::choose_usual_senders(Vni vni) {
  constexpr int kMaxCandidates = 16;
  const Ref ref = circuits_.find(vni);
  if (ref == 0) return;
  CircuitRecord& circuit = account_.at<CircuitRecord>(ref);
  size_t chosen = 0;
  auto next = by_name_.lower_bound({Hop::neighbour, vni});
  for (int tried = 0; tried < kMaxCandidates && next != by_name_.end(); ++tried, ++next) {
    const Adjacency& neighbour = at(next->second);
    if (neighbour.mac == 0 || neighbour.circuit != ref || neighbour.way == 0 ||
        neighbour.way >> 32 != neighbour.heard_via)
      continue;
    publish(circuit.usual_switches[chosen], neighbour.heard_via);
    publish(circuit.usual_senders[chosen],
            sender_word(neighbour.mac & (Adjacency::kResolved - 1), neighbour.heard_via));
    if (++chosen == std::size(circuit.usual_senders)) return;
  }
  for (u64& unused : std::span(circuit.usual_senders).subspan(chosen)) publish(unused, 0);
}

}  // namespace perch::fib

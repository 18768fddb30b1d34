#include "io/underlay/path_users.h"

#include "io/customer.h"

namespace perch::io {

PathUsers::Use use_of_paths(const Customer& customer, Incarnation self) {
  proto::Term assigned;
  if (customer.state == Customer::State::dropped || !assigned.ParseFromString(customer.term)) return {};
  PathUsers::Use use{.bfd_silence = customer.bfd_silence};
  std::set<Ipv4Address> switches;
  const auto add = [&](const Circuit& circuit) {
    for (const Endpoint& each : circuit.switches) switches.insert(each.address);
  };
  std::ranges::for_each(customer.attachment.circuits(), add);
  if (switches.empty()) add(customer.attachment.core());  // a border, whose BFD runs there
  use.of_circuits.assign(switches.begin(), switches.end());
  add(customer.attachment.core());
  use.switches.assign(switches.begin(), switches.end());

  const ownership::Term term = ownership::from_proto(assigned);
  if (const Epoch epoch = customer.gate.epoch(); epoch != Epoch{}) {
    use.seat = PathUsers::Seat::gate;
    if (const auto members = term.resolve(epoch)) use.partner = members->standby;
  } else if (term.members.gate.incarnation != self) {
    use.partner = term.members.gate;
  } else if (customer.gate.is_awaiting_term()) {
    use.seat = PathUsers::Seat::next_gate;
  }
  return use;
}

void PathUsers::set(Time now, CustomerId customer, Use use) {
  User& user = users_[customer];
  if (user.use != use) {
    // A comparison that is under way must not end for lack of a standby in between.
    for (const auto& [each, change] : {std::pair(&use, 1), std::pair(&user.use, -1)}) {
      if (each->seat != Seat::gate || !each->partner) continue;
      for (const Ipv4Address address : each->switches)
        comparison_.count_standby(address, *each->partner, change);
    }
    count(customer, user.use, -1);
    count(customer, use, 1);
    for (const Use* each : {&use, &user.use}) {
      for (const Ipv4Address address : each->of_circuits) {
        const auto gated = gated_.find(address);
        const bool is_wanted = gated != gated_.end() && !gated->second.bfd_silences.empty();
        paths_.set_demand(now, address,
                          is_wanted ? std::optional(*gated->second.bfd_silences.begin()) : std::nullopt);
      }
    }
    user = {std::move(use)};
  }
  if (user.use.switches.empty()) users_.erase(customer);
}

void PathUsers::count(CustomerId customer, const Use& use, int change) {
  if (use.seat == Seat::other) return;
  if (change > 0) {
    for (const Ipv4Address address : use.switches) gated_[address].customers.insert(customer);
    for (const Ipv4Address address : use.of_circuits) gated_[address].bfd_silences.insert(use.bfd_silence);
    return;
  }
  for (const Ipv4Address address : use.of_circuits) gated_[address].bfd_silences.extract(use.bfd_silence);
  for (const Ipv4Address address : use.switches) {
    gated_[address].customers.erase(customer);
    if (gated_[address].customers.empty()) gated_.erase(address);
  }
}

std::vector<CustomerId> PathUsers::poll(Time now) {
  std::erase_if(complaints_,
                [&](const auto& entry) { return now >= entry.second.last_at + ownership::kWantedFor; });
  const std::set<Ipv4Address> outdone = comparison_.poll(now);
  std::set<Ipv4Address> changed = paths_.take_changes();
  changed.insert(outdone.begin(), outdone.end());
  std::vector<CustomerId> due;
  for (const Ipv4Address address : changed) {
    const auto gated = gated_.find(address);
    if (gated == gated_.end()) continue;
    for (const CustomerId customer : gated->second.customers) {
      const Use& use = users_.at(customer).use;
      if (outdone.contains(address) || use.seat == Seat::next_gate || misses_standby(use))
        due.push_back(customer);
    }
  }
  return due;
}

bool PathUsers::misses_standby(const Use& use) const {
  return use.seat == Seat::gate && use.partner &&
         fabric_.liveness(use.partner->incarnation) >= ownership::Liveness::silent;
}

std::optional<ownership::SwitchPaths> PathUsers::take_new_paths(CustomerId customer) {
  const auto found = users_.find(customer);
  if (found == users_.end()) return std::nullopt;
  User& user = found->second;
  const uint64_t version =
      2 * (paths_.version() + comparison_.version()) + (misses_standby(user.use) ? 1 : 0);
  if (user.version == version) return std::nullopt;
  user.version = version;
  return paths_of(customer);
}

ownership::SwitchPaths PathUsers::paths_of(CustomerId customer) const {
  ownership::SwitchPaths paths;
  const auto user = users_.find(customer);
  if (user == users_.end()) return paths;
  const Use& use = user->second.use;
  const Incarnation partner = use.partner ? use.partner->incarnation : Incarnation{};
  const bool is_gate = use.seat == Seat::gate;
  bool is_outdone_anywhere = false;
  for (const Ipv4Address address : use.switches) {
    const SwitchPath* path = paths_.find(address);
    if (path == nullptr) continue;
    const SwitchPath::Findings& found = path->findings();
    // The present gate keeps a customer until the next has tested its paths again.
    const bool is_lost =
        found.verdict() == node::LinkVerdict::down || (use.seat == Seat::next_gate && found.is_stale);
    const bool is_outdone = is_gate && comparison_.is_outdone(address, partner, customer, use.switches);
    const bool is_poor = is_outdone || found.is_lossy_for(customer);
    is_outdone_anywhere |= is_outdone;
    if (is_lost && (is_gate || !comparison_.has_gate_lost(address, partner))) paths.lost.push_back(address);
    // Only the leader's comparison bars a move: a link that is congested for both may have cost one more
    // probes.
    if (is_poor && use.seat != Seat::next_gate) paths.poor.push_back(address);
    if (is_lost || !found.is_reached_for(customer)) continue;
    paths.reached.push_back(address);
    // A standby's grade may be from losses that are over. Its gate's comparison is of the present.
    if (!found.mtu && found.is_measured && !(is_gate && is_poor)) paths.clean.push_back(address);
  }
  // A gate complains for each customer, so it keeps quiet about a switch that is no better for the standby.
  if (is_gate && !is_outdone_anywhere) {
    paths.poor.clear();
    if (!misses_standby(use)) paths.lost.clear();
  }
  return paths;
}

void PathUsers::discount_losses(Time now, Incarnation from, ownership::SwitchPaths& complaint) {
  if (!complaint.poor.empty()) return;  // the paths have been compared
  std::erase_if(complaint.lost, [&](Ipv4Address address) {
    const SwitchPath* path = paths_.find(address);
    if (path == nullptr || path->findings().state != PathState::up) return false;
    const auto [entry, is_new] = complaints_.try_emplace({from, address}, Complaint{now});
    entry->second.last_at = now;
    if (is_new) paths_.update(address, [now](SwitchPath& each) { each.check(now); });
    const Time since = entry->second.first_at;
    return path->is_overdue() || path->answered_at() <= since || now < since + ownership::kRepeat / 2;
  });
}

}  // namespace perch::io

#include "host/replicas.h"

namespace perch::host {

Replica& Replicas::add(CustomerId id, config::Router config) {
  ids_.insert(id);
  dropped_.remove(id);
  const ownership::SignalPort port{self_, id, &host_.fabric};
  return *(replicas_[id] =
               std::make_unique<Replica>(port, fsm(id), seat(id).starvation, std::move(config), host_));
}

void Replicas::remove(CustomerId id) {
  replicas_.erase(id);
  ids_.erase(id);
  dropped_.add(id);
}

void Replicas::forget(CustomerId id) {
  if (!dropped_.contains(id)) return;
  forgotten_[id] = std::max(fsm(id).latest_term(), forgotten_[id]);
  dropped_.remove(id);
  seats_.erase(id);
}

Replicas::Seat& Replicas::seat(CustomerId id) {
  const auto [entry, is_new] = seats_.try_emplace(id, self_, id, host_.fabric);
  if (is_new && !ids_.contains(id)) dropped_.add(id);
  if (is_new && forgotten_.contains(id))
    entry->second.fsm.release(Time{}, ownership::next_term(forgotten_[id]));
  return entry->second;
}

std::set<Incarnation> Replicas::partners() const {
  std::set<Incarnation> partners;
  for (const auto& [id, replica] : replicas_) partners.insert(replica->partner());
  partners.erase(Incarnation{});
  return partners;
}

void Replicas::measure(Metrics& metrics) {
  std::array<size_t, proto::ReplicaReport::State_ARRAYSIZE> states{};
  sandbox::Summary owned;
  uint64_t memory_bytes = 0;
  for (const auto& [id, replica] : replicas_) {
    ++states.at(replica->state());
    if (replica->sandbox() == nullptr) continue;
    const sandbox::Summary summary = replica->sandbox()->summary();
    memory_bytes += summary.memory_bytes;
    if (replica->state() != proto::ReplicaReport::STATE_SERVING) continue;
    replica->tally();
    owned.routes += summary.routes;
    owned.sessions += summary.sessions;
    owned.established += summary.established;
  }
  dropped_.measure(metrics);
  host_.tally.measure(metrics);
  metrics.add_each({"sandboxes", "Sandboxes on this host, by state."}, states, "state",
                   std::array{"empty", "copying", "behind", "in_step", "serving"});
  metrics.add({"sandbox_memory_bytes", "What all sandboxes on this host hold."}, memory_bytes);
  metrics.add({"routes", "Routes of the sandboxes that this host owns."}, owned.routes);
  metrics.add({"bgp_sessions", "Configured sessions of the sandboxes that this host owns."}, owned.sessions);
  metrics.add({"bgp_sessions_established", "Those of them that are up."}, owned.established);
}

}  // namespace perch::host

#include "controller/planning/headroom.h"

#include "controller/planning/placement.h"

namespace perch::controller {
namespace {

constexpr Duration kPeakKeptFor = 24h;
constexpr double kNewPeak = 1.02;  // times the last; noting one takes a pass over all customers

constexpr int64_t kMostBusyPercent = 85;  // the rest is for the copies that protect customers again

int64_t load_after_worst_loss(const Node& node) {
  int64_t most = 0;
  for (const auto& [rack, load] : node.usage.inherited) most = std::max(most, load);
  return node.usage.load + most;
}

int64_t table_capacity(const Node& node) {
  return static_cast<int64_t>(
      std::min(node.table_capacity_bytes, uint64_t{1} << 48));  // so that sums cannot overflow
}

int64_t lack_of(const Shortage& shortage) { return shortage.needed - shortage.capacity; }

const char* name_of(Role role) { return role == Role::io ? "I/O node" : "host"; }

bool is_any_rated(const Fleet& fleet) {
  return std::ranges::any_of(fleet.nodes(), [](const auto& entry) { return entry.second.capacity_pps != 0; });
}

// A node with little to do is taken to be as fast as the fastest. Zero if nothing is known.
int64_t capacity_pps(const Node& node, const Fleet& fleet) {
  if (node.capacity_pps != 0 || node.record.role != Role::io) return node.capacity_pps;
  int64_t capacity = node.measured_capacity_pps;
  if (!node.is_measured_under_load) {
    for (const auto& [name, other] : fleet.nodes()) {
      if (other.record.role == node.record.role) capacity = std::max(capacity, other.measured_capacity_pps);
    }
  }
  return capacity == 0 ? 0 : std::max(capacity, kHarmlessLoad);
}

}  // namespace

int64_t load_after_loss(const Node& node, const Node& lost, int64_t least) {
  const auto found = node.usage.inherited.find(lost.rack());
  return std::max(node.usage.load, least) + (found == node.usage.inherited.end() ? 0 : found->second);
}

int64_t excess_after_worst_loss(const Node& node) {
  return node.capacity_pps == 0 ? 0 : std::max<int64_t>(load_after_worst_loss(node) - node.capacity_pps, 0);
}

bool would_exceed_capacity(const Customer& customer, const Node& node, const Node* primary) {
  if (node.table_capacity_bytes != 0 && node.usage.tables + customer.table_bytes() > table_capacity(node))
    return true;
  if (node.capacity_pps == 0) return false;
  const int64_t load = primary != nullptr ? load_after_loss(node, *primary) : load_after_worst_loss(node);
  return load + customer.load(node.record.role) > node.capacity_pps;
}

std::string Overload::describe(const Node& node) const {
  return fmt::format("{} would get {} packets/s, and can carry {}{}", node.name(), needed,
                     node.capacity_pps == 0 ? "about " : "", capacity);
}

std::optional<Overload> overload_by(const Customer& customer, const Node& node, const Fleet& fleet) {
  const Role role = node.record.role;
  const int64_t packets = customer.traffic.at(role);
  const int64_t capacity = packets == 0 ? 0 : capacity_pps(node, fleet);
  if (capacity == 0) return std::nullopt;
  if (packets > capacity) {
    const Process* holder = customer.seated(role == Role::io ? Seat::gate : Seat::owner);
    const Node* from = holder != nullptr ? fleet.running(*holder) : nullptr;
    const int64_t at_present = from != nullptr && from != &node ? capacity_pps(*from, fleet) : 0;
    if (at_present != 0 && packets > at_present) return std::nullopt;
  }
  // Every customer is charged this, and it is no packets.
  const int64_t base_load = customer.load(role) - packets;
  int64_t needed = node.usage.load - node.usage.customers * base_load + packets;
  const auto& large = node.usage.large_loads;
  for (auto each = large.upper_bound(capacity + base_load); each != large.end(); ++each)
    needed -= (each->first - base_load) * each->second;
  return needed > capacity ? std::optional(Overload{needed, capacity}) : std::nullopt;
}

void PeakWatch::restore(Cell& cell, int64_t unix_s) {
  for (const auto& [name, node] : cell.fleet.nodes()) {
    const std::optional<PeakRecord>& peak = node.record.peak;
    if (!peak) continue;
    load_ = peak->site_load;
    at_ = cell.now() - std::clamp<int64_t>(unix_s - peak->unix_s, 0, kPeakKeptFor / 1s) * 1s;
    for (const PeakRecord::Rates& rates : peak->customers) {
      if (Customer* customer = cell.find(rates.customer))
        customer->peak_traffic = {rates.at_gate, rates.at_owner};
    }
  }
}

// Only a stated capacity is compared with the peak, so other sites are spared the writes.
void PeakWatch::store(Cell& cell, int64_t unix_s) const {
  std::map<std::string, std::optional<PeakRecord>> by_gate;
  if (is_any_rated(cell.fleet)) {
    for (const auto& [id, customer] : cell.customers) {
      const Process* gate = customer.seated(Seat::gate);
      if (gate == nullptr || customer.peak_traffic.at_gate == 0) continue;
      auto& peak = by_gate.try_emplace(gate->node, PeakRecord{unix_s, load_}).first->second;
      peak->customers.push_back({id, customer.peak_traffic.at_gate, customer.peak_traffic.at_owner});
    }
  }
  for (auto& [name, node] : cell.fleet.nodes()) {
    if (node.record.peak == by_gate[name]) continue;
    node.record.peak = std::move(by_gate[name]);
    cell.save(node);
  }
}

void PeakWatch::tick(Cell& cell, int64_t unix_s) {
  if (!std::exchange(is_restored_, true)) restore(cell, unix_s);
  int64_t load = 0;
  for (const auto& [name, node] : cell.fleet.nodes())
    load += node.record.role == Role::io ? node.usage.load : 0;
  if (static_cast<double>(load) <= static_cast<double>(load_) * kNewPeak && cell.now() < at_ + kPeakKeptFor)
    return;
  load_ = load;
  at_ = cell.now();
  for (auto& [id, customer] : cell.customers) customer.peak_traffic = customer.traffic;
  store(cell, unix_s);
}

Headroom::Headroom(const Fleet& fleet, Load load)
    : fleet_(fleet), load_(load), is_any_rated_(is_any_rated(fleet)) {}

void Headroom::add_all(const Cell& cell) {
  if (!is_any_rated_) return;
  for (const auto& [id, customer] : cell.customers) add(customer);
}

void Headroom::add(const Customer& customer) {
  for (const Charge& charge : customer.charges) {
    const Role role = charge.node->record.role;
    const int64_t load =
        std::max(customer.traffic.at(role), load_ == Load::peak ? customer.peak_traffic.at(role) : 0);
    if (charge.load != 0) carried_[charge.node].load += load;
    if (charge.primary != nullptr) carried_[charge.primary].by_backup[charge.node] += load;
  }
}

std::vector<Headroom::Loss> Headroom::losses(Role role) const {
  std::vector<const Node*> nodes;
  std::set<std::string> racks;
  for (const auto& [name, node] : fleet_.nodes()) {
    if (node.record.role != role || !node.in_service()) continue;
    nodes.push_back(&node);
    racks.insert(node.rack());
  }
  std::vector<Loss> losses;
  for (const std::string& rack : racks)
    std::erase_if(losses.emplace_back(Loss{rack, nodes}).survivors,
                  [&](const Node* node) { return node->rack() == rack; });
  for (const Node* node : nodes) {
    if (!racks.contains(node->name()))
      std::erase(losses.emplace_back(Loss{node->name(), nodes}).survivors, node);
  }
  return losses;
}

std::optional<Shortage> Headroom::lack_of_packets(Role role, const Loss& loss) const {
  absl::flat_hash_map<const Node*, int64_t> loads;
  for (const Node* node : loss.survivors) loads[node] = 0;
  int64_t unprotected = 0;  // which the leader would spread over all
  for (const auto& [node, carried] : carried_) {
    if (node->record.role != role || node->is_solo()) continue;
    if (loads.contains(node)) {
      loads[node] += carried.load;
      continue;
    }
    unprotected += carried.load;
    for (const auto& [backup, load] : carried.by_backup) {
      if (!loads.contains(backup)) continue;
      loads[backup] += load;
      unprotected -= load;
    }
  }
  Shortage shortage{"packets", loss.name};
  const Node* worst = nullptr;
  for (const Node* node : loss.survivors) {
    const int64_t needed = loads[node] + unprotected / std::ssize(loss.survivors);
    if (node->capacity_pps == 0 || needed <= node->capacity_pps) continue;
    shortage.nodes.insert(node->name());
    if (needed - node->capacity_pps <= lack_of(shortage)) continue;
    worst = node;
    shortage.needed = needed;
    shortage.capacity = node->capacity_pps;
  }
  if (worst == nullptr) return std::nullopt;
  shortage.message = fmt::format("if {} were lost, {} would get {} packets/s, and can carry {}", loss.name,
                                 worst->name(), shortage.needed, shortage.capacity);
  return shortage;
}

// Sessions, BFD and changes of routes cost about the same wherever they are served. A host's own figure has
// its sending and receiving too, but is missing for a while after its restart, when its sandboxes' are not.
int64_t Headroom::cpu_us_per_s(Role role) const {
  int64_t by_nodes = 0;
  int64_t by_sandboxes = 0;
  for (const auto& [name, node] : fleet_.nodes()) {
    if (node.record.role != role || node.is_solo()) continue;
    by_nodes += node.up ? node.cpu.us_per_s().value_or(0) : 0;
    by_sandboxes += node.usage.cpu_us_per_s;
  }
  return std::max(by_nodes, by_sandboxes);
}

std::optional<Shortage> Headroom::lack_of_cpu(Role role, const Loss& loss, int64_t us_per_s) {
  Shortage shortage{"cpu", loss.name, {}, us_per_s / 10'000, kMostBusyPercent * std::ssize(loss.survivors)};
  if (lack_of(shortage) <= 0) return std::nullopt;
  for (const Node* node : loss.survivors) shortage.nodes.insert(node->name());
  shortage.message = fmt::format(
      "if {} were lost, the other {}s would need {:.2f} cores for the present sessions, routes and packets, "
      "and "
      "can give {:.2f}",
      loss.name, name_of(role), static_cast<double>(shortage.needed) / 100,
      static_cast<double>(shortage.capacity) / 100);
  return shortage;
}

// Shadows and standbys have their memory already. This is for those that would replace them.
std::optional<Shortage> Headroom::lack_of_memory(Role role, const Loss& loss) const {
  const bool is_io = role == Role::io;
  Shortage shortage{is_io ? "tables" : "memory", loss.name};
  for (const auto& [name, node] : fleet_.nodes())
    shortage.needed += is_io ? node.usage.tables : node.usage.memory - node.usage.leaving;
  for (const Node* node : loss.survivors) {
    if (is_io && node->table_capacity_bytes == 0) return std::nullopt;
    shortage.capacity += is_io ? table_capacity(*node) : std::max<int64_t>(capacity(*node), 0);
  }
  if (loss.survivors.size() < 2 || shortage.needed <= shortage.capacity) return std::nullopt;
  for (const Node* node : loss.survivors) shortage.nodes.insert(node->name());
  shortage.message = fmt::format(
      "if {} were lost, the other {}s would need {} MB{} to protect every customer again, and have {}",
      loss.name, name_of(role), (shortage.needed >> 20) + 1, is_io ? " for tables" : "",
      shortage.capacity >> 20);
  return shortage;
}

std::vector<Shortage> Headroom::shortages() const {
  std::vector<Shortage> found;
  for (const Role role : {Role::io, Role::host}) {
    std::map<std::string_view, Shortage> worst;
    const auto note = [&](std::optional<Shortage> shortage) {
      if (!shortage) return;
      Shortage& known = worst[shortage->resource];
      if (lack_of(*shortage) > lack_of(known)) known = *std::move(shortage);
    };
    const int64_t cpu = cpu_us_per_s(role);
    for (const Loss& loss : losses(role)) {
      if (loss.survivors.empty()) {
        note(Shortage{"nodes",
                      loss.name,
                      {},
                      1,
                      0,
                      fmt::format("if {} were lost, no {} would be left", loss.name, name_of(role))});
        continue;
      }
      if (is_any_rated_) note(lack_of_packets(role, loss));
      note(lack_of_cpu(role, loss, cpu));
      note(lack_of_memory(role, loss));
    }
    for (auto& [resource, shortage] : worst) found.push_back(std::move(shortage));
  }
  return found;
}

}  // namespace perch::controller

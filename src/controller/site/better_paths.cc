#include "controller/site/better_paths.h"

#include "controller/site/cell.h"

namespace perch::controller {
namespace {

// The largest packet that the customer sends to that switch, or zero.
size_t mtu_needed(const config::Customer& customer, Ipv4Address address) {
  size_t mtu = 0;
  for (const config::Circuit& circuit : customer.circuits) {
    if (!circuit.shutdown && std::ranges::count(circuit.switches, address, &Endpoint::address) != 0)
      mtu = std::max<size_t>(mtu, circuit.mtu + tag_bytes_of(circuit.vni));
  }
  return mtu;
}

}  // namespace

const Process* better_linked(const Customer& customer, Seat seat, const Fleet& fleet) {
  const Members& members = *customer.running();
  const Process& gate = members.gate;
  const Process& owner = *customer.serving();
  const Process* shadow = customer.standing_shadow();
  const bool harms_owner = fleet.is_lossy(gate, owner);
  if (!harms_owner && !(shadow && fleet.is_lossy(gate, *shadow))) return nullptr;

  const auto reaches = [&](const Process* io_node, const Process* host) {
    return io_node && host && fleet.is_clean(*io_node, *host);
  };
  const Process* standby = members.standby && !fleet.draining(*members.standby) ? &*members.standby : nullptr;
  if (standby && (fleet.running(*standby) == nullptr ||
                  fleet.running(*standby)->paths.lost_switch_of(customer.config()) ||
                  worse_paths(customer, *fleet.running(*standby), fleet.running(gate))))
    standby = nullptr;
  if (reaches(standby, &owner) && (harms_owner || reaches(standby, shadow)))
    return seat == Seat::gate ? standby : nullptr;
  if (!harms_owner) return nullptr;
  if (reaches(&gate, shadow)) return seat == Seat::owner && customer.in_step(*shadow) ? shadow : nullptr;
  // Gate and owner are both at fault. The gate goes first.
  return seat == Seat::gate && reaches(standby, shadow) ? standby : nullptr;
}

bool has_lossy_shadow(const Customer& customer, const Fleet& fleet) {
  const Process& gate = customer.running()->gate;
  const Process* shadow = customer.standing_shadow();
  return shadow && fleet.is_lossy(gate, *shadow) && fleet.is_clean(gate, *customer.serving()) &&
         !better_linked(customer, Seat::gate, fleet);
}

bool has_paths_of_gate(const Customer& customer, const Node& node, const Node* gate) {
  return !node.paths.unproven.used_by(customer.config(), [&](Ipv4Address address) {
    const auto is_sound = [&](const NodePaths& paths) {
      return paths.verdict(address) == node::LinkVerdict::up && !paths.reported.at(address).is_measuring();
    };
    const auto own = node.paths.reported.find(address);
    const bool has_answered = own != node.paths.reported.end() && own->second.has_answered();
    return !has_answered || gate == nullptr || is_sound(gate->paths) ||
           node.paths.lost.addresses().contains(address);
  });
}

bool has_sound_paths(const Customer& customer, const Node& gate) {
  return gate.up && gate.paths.has_passed_for(customer.config()) &&
         !gate.paths.poor.used_by(customer.config());
}

std::optional<Ipv4Address> doubted_switch(const Cell& cell, const Customer& customer, const Node& target) {
  const Node* gate = cell.fleet.running(customer.running()->gate);
  if (gate == nullptr || !has_sound_paths(customer, *gate)) return std::nullopt;
  SwitchSet lossier;
  for (const auto& [address, path] : target.paths.reported) {
    if (path.grade() == proto::GRADE_CLEAN || gate->paths.verdict(address) != node::LinkVerdict::up) continue;
    path.has_sole_loser() ? lossier.insert_for(address, Vni{path.sole_loser().vni()})
                          : lossier.insert(address, cell.switches.is_core(address));
  }
  return lossier.used_by(customer.config());
}

std::optional<std::string> worse_paths(const Customer& customer, const Node& node, const Node* gate) {
  // Part of its packets is better than none.
  if (gate == &node || (gate && gate->paths.lost_switch_of(customer.config()))) return std::nullopt;
  const auto poor = node.paths.poor.used_by(customer.config());
  if (poor && !(gate && gate->paths.poor.used_by(customer.config())))
    return fmt::format("{} loses packets to switch {}", node.name(), *poor);
  for (const auto& [address, narrow] : node.paths.narrow) {
    if (!narrow.is_core && mtu_needed(customer.config(), address) <= narrow.mtu) continue;
    if (gate && gate->paths.narrow.contains(address) && gate->paths.narrow.at(address).mtu <= narrow.mtu)
      continue;
    return fmt::format("the path from {} to switch {} carries only {} bytes", node.name(), address,
                       narrow.mtu);
  }
  return std::nullopt;
}

}  // namespace perch::controller

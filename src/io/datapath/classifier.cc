#include "io/datapath/classifier.h"

#include "runtime/queue_sorter.h"
#include "wire/arp.h"
#include "wire/ip_frame.h"
#include "wire/tagged_frame.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

Ipv4Address address_of(const Customer& customer) { return customer.attachment.core().addresses.front().v4(); }

// See runtime::Sender::Mark. None if the kernel would take the frame for one of the sandbox's own.
runtime::Sender::Mark::Addresses addresses_to_spare(const Circuit& circuit, Bytes frame) {
  const auto end_of = [](const IpAddress& address) {
    return load_be<uint32_t>(address.bytes().last(4).data());
  };
  const auto ethernet = wire::parse_ethernet(frame);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  if (!packet || (packet->destination.family == Family::ipv6 && packet->destination.bytes()[0] >= 0xfe))
    return {};
  runtime::Sender::Mark::Addresses own{};
  for (size_t i = 0; i < std::min(own.size(), circuit.addresses.size()); ++i)
    own[i] = end_of(circuit.addresses[i]);
  return std::ranges::count(own, end_of(packet->destination)) == 0 ? own : decltype(own){};
}

void for_each_trunk(const Customer& customer, auto visit) {
  for (const Circuit& circuit : customer.attachment.circuits()) {
    const CircuitKey key = circuit.vni;
    if (vlan_of(key) != 0) visit(circuit_key(vni_of(key)));
    if (inner_vlan_of(key) != 0) visit(circuit_key(vni_of(key), vlan_of(key)));
  }
}

}  // namespace

void Classifier::add(Customer& customer) {
  for (const Circuit& circuit : customer.attachment.circuits()) by_vni_[circuit.vni] = {&customer, &circuit};
  for_each_trunk(customer, [&](CircuitKey trunk) { trunks_[trunk][customer.id] = &customer; });
  by_mac_[key_of(customer.attachment.mac().octets.data())] = &customer;
  by_address_[address_of(customer)] = &customer;
}

void Classifier::remove(const Customer& customer) {
  // A key may have passed to another customer meanwhile.
  const auto erase = [&customer](auto& map, const auto& key, auto holder) {
    const auto found = map.find(key);
    if (found != map.end() && std::invoke(holder, found->second) == &customer) map.erase(found);
  };
  for (const Circuit& circuit : customer.attachment.circuits()) erase(by_vni_, circuit.vni, &Match::customer);
  for_each_trunk(customer, [&](CircuitKey trunk) {
    trunks_[trunk].erase(customer.id);
    if (trunks_[trunk].empty()) trunks_.erase(trunk);
  });
  erase(by_mac_, key_of(customer.attachment.mac().octets.data()), std::identity{});
  erase(by_address_, address_of(customer), std::identity{});
}

[[gnu::flatten]] Classifier::Match Classifier::classify(const wire::Frame& frame) const {
  if (const auto found = by_vni_.find(frame.port.vni); found != by_vni_.end()) return found->second;
  Customer* customer = on_core(frame.bytes);
  if (customer == nullptr || customer->attachment.core().vni != frame.port.vni) return {};
  return {customer, &customer->attachment.core()};
}

// Leaves out the tags that the frame's sender may have chosen itself.
CircuitKey Classifier::outermost_circuit(CircuitKey key) const {
  const CircuitKey untagged = circuit_key(vni_of(key));
  if (by_vni_.contains(untagged) || !trunks_.contains(untagged)) return untagged;
  // A frame that lacks a tag gets a VLAN that no circuit has, or its mark would stand for the whole trunk.
  if (vlan_of(key) == 0) return circuit_key(vni_of(key), runtime::kMissingVlan);
  const CircuitKey outer = circuit_key(vni_of(key), vlan_of(key), 0, vlan_protocol_of(key));
  if (by_vni_.contains(outer) || !trunks_.contains(circuit_key(vni_of(key), vlan_of(key)))) return outer;
  return inner_vlan_of(key) != 0 ? key : circuit_key(vni_of(key), vlan_of(key), runtime::kMissingVlan);
}

// A customer chooses every byte of a frame on its own circuit, but not the circuit's VNI and tags.
std::optional<runtime::Sender> Classifier::sender_of(Bytes datagram) const {
  std::optional<runtime::Sender> sender;
  if (datagram.empty() || (datagram[0] & wire::kVxlanValidVni) == 0) return sender;
  std::ignore = wire::for_each_frame(datagram, [&](Vni outer, Bytes tagged) {
    Buffer copy;
    wire::Frame untagged{{outer}, tagged};
    wire::remove_tags(untagged, copy);
    const CircuitKey vni = outermost_circuit(untagged.port.vni);
    const Bytes frame = untagged.bytes;
    const auto [customer, circuit] = classify({{vni}, frame});
    const CustomerId id = customer != nullptr ? customer->id : CustomerId{};
    const bool is_core = !by_address_.empty() && by_address_.begin()->second->attachment.core().vni == vni;
    if (!is_core) {
      sender = {id, {.is_vni = true, .value = raw(vni)}};
      if (circuit != nullptr) sender->mark.own_addresses = addresses_to_spare(*circuit, frame);
    } else if (const auto ethernet = wire::parse_ethernet(frame)) {
      sender = {id, {.value = load_be<uint32_t>(&ethernet->destination.octets[2])}};
    }
  });
  return sender;
}

Customer* Classifier::on_core(Bytes frame) const {
  const auto ethernet = wire::parse_ethernet(frame);
  if (!ethernet) return nullptr;
  if (!ethernet->destination.is_multicast()) return addressee_of(frame);
  const auto arp = ethernet->type == wire::EtherType::arp ? wire::parse_arp(ethernet->payload) : std::nullopt;
  const auto found = arp ? by_address_.find(arp->target) : by_address_.end();
  return found == by_address_.end() ? nullptr : found->second;
}

}  // namespace perch::io

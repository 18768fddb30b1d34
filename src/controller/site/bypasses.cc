#include "controller/site/bypasses.h"

namespace perch::controller {

void Bypasses::on_gate_report(const Customer& customer, const proto::GateReport& report) {
  const Ipv4Address accused{report.bypassing_switch()};
  if (by_switch_.contains(accused) && by_switch_.at(accused).customers.contains(customer.id)) return;
  forget(customer.id);
  if (accused != Ipv4Address{})
    by_switch_[accused].customers[customer.id] = customer.config().identity.mac.value_or(MacAddress{});
}

void Bypasses::on_stray_frames(const Node& node, const proto::StrayFrames& strays) {
  for (const proto::StrayFrames::Frame& frame : strays.frames()) {
    const auto found = by_switch_.find({frame.switch_address()});
    const auto is_destination = [&](const auto& entry) {
      return std::ranges::equal(entry.second.octets, bytes_of(frame.destination()));
    };
    if (found != by_switch_.end() && std::ranges::any_of(found->second.customers, is_destination))
      found->second.receivers.insert(node.name());
  }
}

void Bypasses::forget(CustomerId id) {
  for (auto& [address, bypass] : by_switch_) bypass.customers.erase(id);
  std::erase_if(by_switch_, [](const auto& entry) { return entry.second.customers.empty(); });
}

std::map<CustomerId, Ipv4Address> Bypasses::toward(const Node& node) const {
  std::map<CustomerId, Ipv4Address> found;
  if (node.record.role != Role::io) return found;
  for (const auto& [address, bypass] : by_switch_) {
    if (!bypass.receivers.empty() && !bypass.receivers.contains(node.name())) continue;
    for (const auto& [id, mac] : bypass.customers) found[id] = address;
  }
  return found;
}

}  // namespace perch::controller

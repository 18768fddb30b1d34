#include "io/reachability.h"

#include <spdlog/spdlog.h>

namespace perch::io {
namespace {

std::vector<ProbeTarget> targets_of(const proto::Switch& its_switch) {
  std::vector<ProbeTarget> targets;
  for (const proto::Switch::Router& router : its_switch.routers()) {
    const Family family =
        router.address().size() == address_bytes(Family::ipv4) ? Family::ipv4 : Family::ipv6;
    targets.push_back({{{its_switch.address()}, static_cast<uint16_t>(router.switch_port())},
                       Vni{router.vni()},
                       IpAddress::from(family, bytes_of(router.address())),
                       std::clamp<size_t>(router.mtu(), SwitchPath::kSmallestMtu, wire::kMaxFrameBytes),
                       CustomerId{router.customer()}});
  }
  return targets;
}

void describe(const ProbeTarget& target, proto::Switch::Router& router) {
  router.set_vni(raw(target.vni));
  router.set_address(target.router.bytes().data(), target.router.bytes().size());
  router.set_customer(raw(target.customer));
}

}  // namespace

Reachability::Reachability(std::string node, runtime::Network& network)
    : node_(std::move(node)), probes_(network) {}

void Reachability::set_switches(Time now, const proto::Switches& switches) {
  std::map<Ipv4Address, SwitchPath> before = std::exchange(paths_, {});
  for (const proto::Switch& its_switch : switches.switches()) {
    const Ipv4Address address{its_switch.address()};
    if (its_switch.routers().empty()) continue;
    paths_.insert(before.extract(address));
    SwitchPath& path = paths_.try_emplace(address, probe_mac(node_, address)).first->second;
    path.set_targets(targets_of(its_switch));
  }
  poll_at_ = now;
  gather_mtus();
}

bool Reachability::on_reply(Time now, const wire::Frame& frame) {
  const auto found = paths_.find(frame.port.via);
  if (found == paths_.end()) return false;
  SwitchPath& path = found->second;
  const PathState before = path.state();
  const std::optional<size_t> mtu_before = path.mtu();
  const std::optional<ProbeTarget> witness_before = path.sole_witness();
  if (!path.take_reply(now, frame)) return false;
  if (path.sole_witness() != witness_before) ++version_;
  if (path.mtu() != mtu_before) {
    spdlog::warn("event=path_mtu switch={} mtu={}", found->first,
                 path.mtu() ? std::to_string(*path.mtu()) : "enough");
    gather_mtus();
  }
  note_change(found->first, before, path.state());
  poll_at_ = std::min(poll_at_, path.next_deadline());
  return true;
}

Time Reachability::poll(Time now) {
  if (now < poll_at_) return poll_at_;
  poll_at_ = kNever;
  for (auto& [address, path] : paths_) {
    const PathState before = path.state();
    const std::optional<ProbeTarget> witness_before = path.sole_witness();
    path.poll(now, probes_);
    if (path.sole_witness() != witness_before) ++version_;
    note_change(address, before, path.state());
    poll_at_ = std::min(poll_at_, path.next_deadline());
  }
  probes_.flush();
  return poll_at_;
}

PathState Reachability::state(Ipv4Address its_switch) const {
  const auto found = paths_.find(its_switch);
  return found == paths_.end() ? PathState::unknown : found->second.state();
}

bool Reachability::reaches_for(CustomerId customer, Ipv4Address its_switch) const {
  if (!reaches(its_switch)) return false;
  const std::optional<ProbeTarget>& witness = paths_.at(its_switch).sole_witness();
  return !witness || witness->customer == customer;
}

void Reachability::report(proto::Report& report) {
  if (reported_version_ == version_ && !report.complete()) return;
  reported_version_ = version_;
  proto::SwitchPaths& entries = *report.mutable_switch_paths();
  for (const auto& [address, path] : paths_) {
    proto::SwitchPath& entry = *entries.add_paths();
    entry.set_address(address.value);
    entry.set_state(static_cast<proto::SwitchPath::State>(path.state()));
    entry.set_mtu(static_cast<uint32_t>(path.mtu().value_or(0)));
    entry.set_has_answered(path.has_ever_answered());
    if (path.sole_witness()) describe(*path.sole_witness(), *entry.mutable_sole_witness());
  }
}

void Reachability::measure(Metrics& metrics) const {
  constexpr std::array<std::string_view, 4> kNames{"unknown", "up", "down", "recovering"};
  std::array<size_t, kNames.size()> counts{};
  for (const auto& [address, path] : paths_) ++counts[raw(path.state())];
  metrics.add_each({"switch_paths", "This node's paths to the switches, by state."}, counts, "state", kNames);
}

void Reachability::gather_mtus() {
  mtus_ = {};
  for (const auto& [address, path] : paths_) {
    if (path.mtu()) mtus_.set(address, *path.mtu());
  }
  mtus_have_changed_ = true;
  ++version_;
}

void Reachability::note_change(Ipv4Address its_switch, PathState from, PathState to) {
  if (from == to) return;
  ++version_;
  if (to == PathState::down && from != PathState::recovering)
    spdlog::warn("event=path_down switch={}", its_switch);
  if (to == PathState::up && from == PathState::recovering)
    spdlog::info("event=path_up switch={}", its_switch);
}

}  // namespace perch::io

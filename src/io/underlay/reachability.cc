#include "io/underlay/reachability.h"

#include <spdlog/spdlog.h>

#include "io/handover/flooding_switches.h"

namespace perch::io {
namespace {

std::vector<ProbeTarget> targets_of(const proto::Switch& its_switch, const auto& routers) {
  std::vector<ProbeTarget> targets;
  for (const proto::Switch::Router& router : routers)
    targets.push_back(target_of({its_switch.address()}, router));
  return targets;
}

void describe(const ProbeTarget& target, proto::Switch::Router& router) {
  router.set_vni(raw(target.vni));
  router.set_address(target.router.bytes().data(), target.router.bytes().size());
  router.set_customer(raw(target.customer));
}

}  // namespace

Reachability::Reachability(std::string node, runtime::Network& network, uint64_t seed)
    : node_(std::move(node)),
      probes_(network),
      gateways_(node_, network),
      flood_probes_(node_, network),
      socket_(network, runtime::Socket::outside),
      control_(node::SocketWatch::of_control(network)),
      random_{seed} {}

void Reachability::set_switches(Time now, const proto::Switches& switches) {
  std::map<Ipv4Address, SwitchPath> before = std::exchange(paths_, {});
  // A new leader knows nothing yet of the witnesses that the config does not name.
  for (const auto& [address, path] : before) {
    for (const ProbeTarget& witness : path.witnesses()) neighbours_.note(now, witness);
  }
  for (const proto::Switch& its_switch : switches.switches()) {
    const Ipv4Address address{its_switch.address()};
    if (its_switch.routers().empty() && its_switch.spares().empty()) continue;
    paths_.insert(before.extract(address));
    SwitchPath& path = paths_.try_emplace(address, probe_mac(node_, address), random_.next()).first->second;
    path.set_targets(targets_of(its_switch, its_switch.routers()),
                     targets_of(its_switch, its_switch.spares()));
  }
  for (const auto& [address, path] : before) troubled_.erase(address);
  poll_at_ = now;
  has_news_ = true;
  if (!before.empty()) gather_mtus();
}

bool Reachability::on_reply(Time now, const wire::Frame& frame, bool is_bundled) {
  const auto found = paths_.find(frame.port.via);
  if (found == paths_.end()) return false;
  SwitchPath& path = found->second;
  const SwitchPath::Findings before = path.findings();
  const Time answered_at = path.answered_at();
  if (!path.take_reply(now, frame, is_bundled ? socket_ : socket_for(found->first))) return false;
  if (is_bundled) bundling_.insert(found->first);
  const auto is_silent = [](PathState state) {
    return state == PathState::unknown || state == PathState::down;
  };
  const bool was_tested = answered_at != Time{} || before.state == PathState::down;
  if (was_tested && is_silent(before.state) && !is_silent(path.findings().state))
    returns_.emplace_back(found->first, answered_at);
  note_changes(found->first, before, path.findings());
  poll_at_ = std::min(poll_at_, path.next_deadline());
  return true;
}

void Reachability::note_neighbour(Time now, CustomerId customer, const wire::Frame& frame) {
  const auto found = paths_.find(frame.port.via);
  const SwitchPath* path = found == paths_.end() ? nullptr : &found->second;
  if (path != nullptr && !path->wants_witness_of(customer)) return;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  const auto sender = ethernet ? sender_of(*ethernet) : std::nullopt;
  if (!sender || (path != nullptr && path->has_router(frame.port.vni, *sender))) return;
  has_news_ |= neighbours_.note(
      now, {.its_switch = {frame.port.via}, .vni = frame.port.vni, .router = *sender, .customer = customer});
}

void Reachability::note_unicast(Time now, const wire::Frame& frame) {
  const Ipv4Address its_switch = frame.port.via;
  const auto found = paths_.find(its_switch);
  // A new sandbox can have its reply before the leader has named the switch.
  if (found != paths_.end() && found->second.has_ever_answered()) return;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || !sender_of_reply(*ethernet)) return;
  has_news_ |= carries_traffic_until_.insert_or_assign(its_switch, now + kLongestUnicastGap).second;
}

Time Reachability::poll(Time now) {
  has_news_ |= neighbours_.expire(now);
  if (now < poll_at_) return poll_at_;
  poll_at_ = kNever;
  has_news_ |=
      std::erase_if(carries_traffic_until_, [now](const auto& entry) { return now >= entry.second; }) > 0;
  socket_.poll(now);
  control_.poll(now);
  for (auto& [address, path] : paths_) {
    const SwitchPath::Findings before = path.findings();
    path.poll(now, probes_, socket_for(address));
    note_changes(address, before, path.findings());
    poll_at_ = std::min(poll_at_, path.next_deadline());
  }
  probes_.flush();
  return poll_at_;
}

PathState Reachability::state(Ipv4Address its_switch) const {
  const auto found = paths_.find(its_switch);
  return found == paths_.end() ? PathState::unknown : found->second.findings().state;
}

bool Reachability::reaches_for(CustomerId customer, Ipv4Address its_switch) const {
  if (!reaches(its_switch)) return false;
  const std::optional<ProbeTarget>& witness = paths_.at(its_switch).findings().sole_witness;
  return !witness || witness->customer == customer;
}

bool Reachability::is_poor_for(CustomerId customer, Ipv4Address its_switch) const {
  const auto found = paths_.find(its_switch);
  return found != paths_.end() && found->second.findings().is_poor_for(customer);
}

bool Reachability::is_clean_for(Time now, CustomerId customer, Ipv4Address its_switch) const {
  const auto found = paths_.find(its_switch);
  return found != paths_.end() && found->second.is_clean_for(now, customer);
}

std::optional<Time> Reachability::troubled_since(Ipv4Address its_switch) const {
  if (!troubled_.contains(its_switch)) return std::nullopt;
  return paths_.at(its_switch).troubled_since();
}

std::optional<CustomerId> Reachability::sound_for(Time now, Ipv4Address its_switch, Time since) const {
  const auto found = paths_.find(its_switch);
  return found == paths_.end() ? std::nullopt : found->second.sound_for(now, since);
}

std::optional<Time> Reachability::heavy_since(Ipv4Address its_switch) const {
  const auto found = paths_.find(its_switch);
  return found == paths_.end() ? std::nullopt : found->second.heavy_since();
}

std::optional<CustomerId> Reachability::mended_for(Time now, Ipv4Address its_switch, Time since) const {
  const auto found = paths_.find(its_switch);
  return found == paths_.end() ? std::nullopt : found->second.mended_for(now, since);
}

void Reachability::begin_spot_check(Time now, Ipv4Address its_switch, Time since) {
  SwitchPath& path = paths_.at(its_switch);
  path.begin_spot_check(now, since);
  poll_at_ = std::min(poll_at_, path.next_deadline());
}

void Reachability::look_closer(Time now, Ipv4Address its_switch, Time since) {
  if (const auto found = paths_.find(its_switch); found != paths_.end())
    found->second.look_closer(now, since);
}

Time Reachability::read_up_to() const {
  const bool wait_with_data = std::ranges::any_of(
      bundling_, [this](Ipv4Address address) { return troubled_.contains(address) || has_lost(address); });
  return (wait_with_data ? socket_ : control_).read_up_to();
}

void Reachability::report(proto::Report& report) {
  flood_probes_.report(report);
  if (!std::exchange(has_news_, false) && !report.complete()) return;
  std::map<Ipv4Address, proto::SwitchPath*> entries;
  const auto entry_of = [&, list = report.mutable_switch_paths()](Ipv4Address address) -> proto::SwitchPath& {
    proto::SwitchPath*& entry = entries[address];
    if (entry == nullptr) (entry = list->add_paths())->set_address(address.value);
    return *entry;
  };
  for (const auto& [address, path] : paths_) {
    const SwitchPath::Findings& found = path.findings();
    proto::SwitchPath& entry = entry_of(address);
    entry.set_state(static_cast<proto::SwitchPath::State>(found.state));
    entry.set_mtu(static_cast<uint32_t>(found.mtu.value_or(0)));
    entry.set_is_measuring(!found.is_measured);
    entry.set_has_answered(path.has_ever_answered());
    entry.set_carries_traffic(!path.has_ever_answered() && carries_traffic_until_.contains(address));
    // The leader moves customers to a clean path, so that must have been seen to lose nothing.
    const node::Grade best = found.is_spotless ? node::Grade::clean : node::Grade::doubtful;
    // A grade outlives the loss, so one customer's loss counts as intermittent until it has lasted.
    const node::Grade worst =
        found.sole_loser && !found.is_loss_lasting ? node::Grade::flapping : node::Grade::lossy;
    entry.set_grade(static_cast<proto::Grade>(std::clamp(found.grade, best, worst)));
    if (found.sole_witness) describe(*found.sole_witness, *entry.mutable_sole_witness());
    if (found.sole_loser) describe(*found.sole_loser, *entry.mutable_sole_loser());
    for (const ProbeTarget& witness : path.witnesses()) describe(witness, *entry.add_heard());
  }
  neighbours_.for_each([&](const ProbeTarget& neighbour) {
    describe(neighbour, *entry_of(neighbour.its_switch.address).add_heard());
  });
}

void Reachability::measure(Metrics& metrics) const {
  constexpr std::array<std::string_view, 4> kNames{"unknown", "up", "down", "recovering"};
  std::array<size_t, kNames.size()> counts{};
  for (const auto& [address, path] : paths_) ++counts[raw(path.findings().state)];
  metrics.add_each({"switch_paths", "This node's paths to the switches, by state."}, counts, "state", kNames);
}

void Reachability::gather_mtus() {
  mtus_ = {};
  for (const auto& [address, path] : paths_) {
    if (const auto mtu = path.findings().mtu) mtus_.set(address, *mtu);
  }
  mtus_have_changed_ = true;
  ++version_;
}

void Reachability::note_changes(Ipv4Address its_switch, const SwitchPath::Findings& from,
                                const SwitchPath::Findings& to) {
  if (from == to) return;
  has_news_ = true;
  const bool is_poor = to.grade >= node::Grade::flapping;
  const bool is_regraded = is_poor != (from.grade >= node::Grade::flapping);
  if (is_regraded || from.state != to.state || from.sole_witness != to.sole_witness ||
      from.sole_loser != to.sole_loser || from.is_failing != to.is_failing) {
    ++version_;
    if (to.is_troubled() || to.state == PathState::down) impairments_.insert(its_switch);
  }
  to.is_troubled() ? void(troubled_.insert(its_switch)) : void(troubled_.erase(its_switch));
  if (is_regraded) spdlog::warn("event=path_{} switch={}", is_poor ? "lossy" : "sound", its_switch);
  if (from.mtu != to.mtu) {
    spdlog::warn("event=path_mtu switch={} mtu={}", its_switch, to.mtu ? std::to_string(*to.mtu) : "enough");
    gather_mtus();
  }
  if (to.state == PathState::down && from.state != PathState::down && from.state != PathState::recovering)
    spdlog::warn("event=path_down switch={}", its_switch);
  if (to.state == PathState::up && from.state == PathState::recovering)
    spdlog::info("event=path_up switch={}", its_switch);
}

}  // namespace perch::io

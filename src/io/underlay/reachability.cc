#include "io/underlay/reachability.h"

#include <spdlog/spdlog.h>

#include "io/handover/flooding_switches.h"

namespace perch::io {
namespace {

constexpr Duration kReplySlack = 10ms;

void describe(const ProbeTarget& target, proto::Switch::Router& router) {
  router.set_vni(raw(target.vni));
  router.set_address(target.router.bytes().data(), target.router.bytes().size());
  router.set_customer(raw(target.customer));
}

bool is_silent(PathState state) { return state == PathState::unknown || state == PathState::down; }

}  // namespace

Reachability::Reachability(std::string node, runtime::Network& network, uint64_t seed, Duration linger)
    : node_(std::move(node)),
      linger_(linger),
      probes_(network),
      echoes_(network, mix(~seed)),
      flood_probes_(node_, network),
      socket_(network, runtime::Socket::outside),
      control_(node::SocketWatch::of_control(network)),
      random_{seed} {}

void Reachability::set_switches(Time now, const proto::Switches& switches) {
  std::map<Ipv4Address, Entry> before = std::exchange(paths_, {});
  // A new leader knows nothing yet of the witnesses that the config does not name.
  for (const auto& [address, entry] : before) {
    for (const ProbeTarget& witness : entry.path.witnesses()) neighbours_.note(now, witness);
  }
  of_core_.clear();
  for (const proto::Switch& its_switch : switches.switches()) {
    const Ipv4Address address{its_switch.address()};
    std::vector<ProbeTarget> targets;
    for (const proto::Switch::Router& router : its_switch.routers())
      targets.push_back(target_of(address, router));
    if (targets.empty()) continue;
    if (!paths_.insert(before.extract(address)).inserted)
      paths_.emplace(
          address, Entry{{mac_toward(address), random_.next(), kReplySlack + 2 * linger_, probes_, echoes_}});
    Entry& entry = paths_.at(address);
    entry.customers = its_switch.customers();
    entry.path.set_targets(targets);
    if (!entry.path.is_of_core()) continue;
    of_core_.push_back(address);
    core_vni_ = targets.front().vni;
  }
  for (const auto& [address, entry] : before) {
    urgent_.erase({entry.due_at, address});
    paced_.erase({entry.due_at, address});
    overdue_.erase(address);
    advice_.in_doubt.erase(address);
    if (entry.path.ports().dead() != 0) set_detours(entry.path.routers().front().target.its_switch, {});
  }
  std::erase_if(carries_traffic_until_, [now](const auto& entry) { return now >= entry.second; });
  mtus_have_changed_ |= !before.empty();
  version_ += before.size();
  needs_new_shares_ = has_core_news_ = reports_all_ = true;
}

void Reachability::set_io_nodes(uint32_t count) {
  const int io_nodes = static_cast<int>(std::clamp<uint32_t>(count, 1, UINT16_MAX));
  needs_new_shares_ |= io_nodes != io_nodes_;
  io_nodes_ = io_nodes;
}

void Reachability::set_demand(Time now, Ipv4Address its_switch, std::optional<Duration> bfd_silence) {
  demands_.erase(its_switch);
  if (bfd_silence) demands_.emplace(its_switch, *bfd_silence);
  share_out(now, its_switch);
}

void Reachability::set_echo_address(CustomerId customer, std::optional<Ipv4Address> address) {
  const bool had_address = echoes_.has_address();
  echoes_.set_address(customer, address);
  needs_new_shares_ |= echoes_.has_address() != had_address;
}

// Every node counts as a gate on the core, which is how it tests its own uplink.
void Reachability::share_out(Time now, Ipv4Address its_switch) {
  update(its_switch, [&](SwitchPath& path) {
    Entry& entry = paths_.at(its_switch);
    const auto demand = demands_.find(its_switch);
    const Duration bfd_silence = demand == demands_.end() ? Duration::max() : demand->second;
    const bool is_gate = demand != demands_.end() || path.is_of_core();
    const auto own = static_cast<int>(std::min(demands_.size() + of_core_.size(), paths_.size()));
    const bool is_for_any = path.is_of_core() || entry.customers == 0;
    entry.is_for_bfd = bfd_silence != Duration::max();
    if (path.is_of_core()) path.set_gateways(gateways_.gateways());
    path.set_share(
        now,
        {.io_nodes = io_nodes_,
         .gates = is_for_any ? io_nodes_ : static_cast<int>(std::min<uint32_t>(io_nodes_, entry.customers)),
         .ways = path.is_of_core() ? core_ways_ : 1,
         .is_gate = is_gate,
         .can_echo = path.is_of_core() && echoes_.has_address(),
         .wanted_interval = is_gate ? own_switch_interval(own, bfd_silence)
                                    : other_switch_interval(static_cast<int>(paths_.size()) - own)});
  });
}

void Reachability::on_order(Time now, const proto::PathChecks& order) {
  for (const proto::PathChecks::Entry& check : order.checks())
    update({check.address()}, [&](SwitchPath& path) { path.check(now, check.id()); });
  for (const proto::PathChecks::Entry& check : order.measurements())
    update({check.address()}, [&](SwitchPath& path) { path.measure(now, check.id()); });
}

const SwitchPath* Reachability::find(Ipv4Address its_switch) const {
  const auto found = paths_.find(its_switch);
  return found == paths_.end() ? nullptr : &found->second.path;
}

bool Reachability::is_core_router(Ipv4Address address) const {
  return std::ranges::any_of(of_core_, [&](Ipv4Address its_switch) {
    return std::ranges::any_of(find(its_switch)->routers(), [&](const ProbedRouter& router) {
      return router.target.vni == core_vni_ && router.target.router.v4() == address;
    });
  });
}

std::optional<Ipv4Address> Reachability::core_router_with(MacAddress mac) const {
  for (const Ipv4Address its_switch : of_core_) {
    for (const ProbedRouter& router : find(its_switch)->routers()) {
      if (router.target.vni == core_vni_ && router.has_answered() && router.mac() == mac)
        return router.target.router.v4();
    }
  }
  return std::nullopt;
}

void Reachability::update(Ipv4Address its_switch, absl::FunctionRef<void(SwitchPath&)> action) {
  const auto found = paths_.find(its_switch);
  if (found == paths_.end()) return;
  Entry& entry = found->second;
  SwitchPath& path = entry.path;
  const SwitchPath::Findings before = path.findings();
  const int64_t measured = path.measurement().count.sent;
  const uint32_t dead_ports = path.ports().dead();
  action(path);
  if (path.ports().dead() != dead_ports) set_detours(path.routers().front().target.its_switch, path.ports());
  advice_.in_doubt.erase(its_switch);
  if (path.is_in_doubt()) advice_.in_doubt.insert(its_switch);
  if (path.findings() != before) note_changes(its_switch, before, path.findings());
  if (path.measurement().count.sent != measured) unreported_.insert(its_switch);
  has_core_news_ |= path.is_of_core();
  overdue_.erase(its_switch);
  if (path.is_overdue() && path.findings().state != PathState::down) overdue_.insert(its_switch);

  urgent_.erase({entry.due_at, its_switch});
  paced_.erase({entry.due_at, its_switch});
  entry.due_at = path.next_deadline();
  const bool is_urgent =
      entry.is_for_bfd || path.is_of_core() || path.is_hurried() || path.findings().is_stale;
  (is_urgent ? urgent_ : paced_).emplace(entry.due_at, its_switch);
}

void Reachability::set_detours(Endpoint its_switch, const SourcePorts& ports) {
  const Detours detours = ports.detours();
  advice_.detours.erase(its_switch.address);
  if (ports.dead() != 0) advice_.detours.emplace(its_switch.address, detours);
  if (on_detours_) on_detours_(its_switch, detours);
}

bool Reachability::on_reply(Time now, const wire::Frame& frame, bool is_bundled) {
  bool is_taken = false;
  on_answer(frame.port.via, is_bundled,
            [&](SwitchPath& path) { is_taken = path.take_reply(now, frame, socket_for(frame.port.via)); });
  if (is_taken) note_reply_on_core(frame);
  return is_taken;
}

// Another node's echo comes here if the switch floods, or the sandbox has just moved.
bool Reachability::on_echo(Time now, const wire::Frame& frame, bool is_bundled) {
  const std::optional<Echo> echo = frame.port.vni == core_vni_ ? parse_echo(frame.bytes) : std::nullopt;
  if (!echo || !echoes_.has_sent(*echo)) return echo.has_value();
  on_answer(echo->its_switch, is_bundled,
            [&](SwitchPath& path) { path.take_echo(now, *echo, socket_for(echo->its_switch)); });
  arp_pacer_.note_answer(echo->gateway);
  return true;
}

void Reachability::on_answer(Ipv4Address its_switch, bool is_bundled,
                             absl::FunctionRef<void(SwitchPath&)> take) {
  update(its_switch, [&](SwitchPath& path) {
    const PathState before = path.findings().state;
    const Time answered_at = path.answered_at();
    paths_.at(its_switch).is_bundling |= is_bundled;
    take(path);
    const bool was_tested = answered_at != Time{} || before == PathState::down;
    if (was_tested && is_silent(before) && !is_silent(path.findings().state))
      returns_.emplace_back(its_switch, answered_at);
  });
}

void Reachability::note_traffic(Time now, Ipv4Address its_switch) {
  if (overdue_.erase(its_switch) != 0) paths_.at(its_switch).path.note_traffic(now);
}

void Reachability::note_reply_on_core(const wire::Frame& frame) {
  if (!arp_pacer_.awaits_answers() || frame.port.vni != core_vni_) return;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || ethernet->type != wire::EtherType::arp) return;
  if (const auto router = wire::sender_of_reply(*ethernet)) arp_pacer_.note_answer(router->v4());
}

void Reachability::note_neighbour(Time now, CustomerId customer, const wire::Frame& frame,
                                  size_t circuit_mtu) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  const auto sender = ethernet ? sender_of(*ethernet) : std::nullopt;
  if (!sender) return;
  const ProbeTarget heard{
      {frame.port.via}, frame.port.vni, *sender, circuit_mtu + tag_bytes_of(frame.port.vni), customer};
  const auto is_sender = [&](const ProbedRouter& router) {
    return router.target.vni == frame.port.vni && router.target.router == sender;
  };
  const SwitchPath* path = find(frame.port.via);
  if (path != nullptr && (!path->wants_witness(heard) || std::ranges::any_of(path->routers(), is_sender)))
    return;
  if (neighbours_.note(now, heard)) unreported_.insert(frame.port.via);
}

void Reachability::note_unicast(Time now, const wire::Frame& frame) {
  const Ipv4Address its_switch = frame.port.via;
  note_reply_on_core(frame);
  // A new sandbox can have its reply before the leader has named the switch.
  if (const SwitchPath* path = find(its_switch); path != nullptr && path->has_ever_answered()) return;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || !wire::sender_of_reply(*ethernet)) return;
  if (carries_traffic_until_.insert_or_assign(its_switch, now + kLongestUnicastGap).second)
    unreported_.insert(its_switch);
}

void Reachability::poll(Time now) {
  neighbours_.expire(now, unreported_);
  if (std::exchange(needs_new_shares_, false)) {
    for (const auto& [address, entry] : paths_) share_out(now, address);
  }
  while (!urgent_.empty() && urgent_.begin()->first <= now) take_turn(now, urgent_.begin()->second);
  while (!paced_.empty() && paced_.begin()->first <= now && budget_.is_ready(now, kAllProbes)) {
    const uint64_t sent = probes_.sent();
    take_turn(now, paced_.begin()->second);
    budget_.charge(now, kAllProbes, probes_.sent() - sent);
  }
  if (has_core_news_ || doubts_uplink_) review_core(now);
  echoes_.flush();
  probes_.flush();
}

Time Reachability::next_deadline() const {
  if (needs_new_shares_) return {};
  const Time paced_at =
      paced_.empty() ? kNever : std::max(paced_.begin()->first, budget_.ready_at(kAllProbes));
  return urgent_.empty() ? paced_at : std::min(paced_at, urgent_.begin()->first);
}

void Reachability::take_turn(Time now, Ipv4Address its_switch) {
  socket_.poll(now);
  control_.poll(now);
  share_out(now, its_switch);  // the other paths' demands may have changed
  update(its_switch, [&](SwitchPath& path) {
    const node::ProbeCount count = path.count();
    if (const ProbeTarget* router = path.poll(now, socket_for(its_switch)))
      turns_.push_back({its_switch, router->digest(), count});
  });
  const auto traffic = carries_traffic_until_.find(its_switch);
  if (traffic == carries_traffic_until_.end() || now < traffic->second) return;
  carries_traffic_until_.erase(traffic);
  unreported_.insert(its_switch);
}

// A path may have fallen silent with the node's uplink. The core's paths then show that for all customers.
void Reachability::review_core(Time now) {
  std::map<Ipv4Address, int> ways;
  int most_ways = 1;
  const bool has_echoes = std::ranges::any_of(of_core_, [this](Ipv4Address its_switch) {
    return std::ranges::any_of(find(its_switch)->routers(), [](const ProbedRouter& router) {
      return router.is_echoed && router.is_responsive();
    });
  });
  for (const Ipv4Address its_switch : of_core_) {
    const SwitchPath& path = *find(its_switch);
    const bool is_down = path.findings().state == PathState::down;
    if (doubts_uplink_ && !path.is_overdue())
      update(its_switch, [now](SwitchPath& each) { each.check(now); });
    for (const ProbedRouter& router : path.routers()) {
      if (router.target.vni != path.routers().front().target.vni || !router.has_answered()) continue;
      int& count = ways[router.target.router.v4()];
      // It answers ARP, and may forward nothing.
      if (has_echoes && router.has_stopped_echoing()) continue;
      // While all of a path's routers are overdue, its own verdict counts, which allows for this node's
      // backlog.
      const bool answers = router.is_responsive() || (router.is_in_use && path.is_overdue());
      if (answers && !is_down) most_ways = std::max(most_ways, ++count);
    }
  }
  gateways_.set_ways(ways);
  core_ways_ = most_ways;
  has_core_news_ = doubts_uplink_ = false;
}

bool Reachability::take_change_of_mtus() {
  if (!std::exchange(mtus_have_changed_, false)) return false;
  mtus_ = {};
  for (const auto& [address, entry] : paths_) {
    if (const auto mtu = entry.path.findings().mtu)
      mtus_.set(address, *mtu, entry.path.findings().mtu_witness);
  }
  return true;
}

void Reachability::report(proto::Report& report) {
  flood_probes_.report(report);
  if (std::exchange(reports_all_, false) || report.complete()) {
    report.mutable_switch_paths()->set_is_complete(true);
    for (const auto& [address, entry] : paths_) unreported_.insert(address);
    neighbours_.add_switches(unreported_);
  }
  for (const Ipv4Address address : std::exchange(unreported_, {}))
    describe_path(address, *report.mutable_switch_paths()->add_paths());
}

void Reachability::describe_path(Ipv4Address its_switch, proto::SwitchPath& entry) const {
  entry.set_address(its_switch.value);
  if (const SwitchPath* path = find(its_switch)) {
    const SwitchPath::Findings& found = path->findings();
    entry.set_state(static_cast<proto::SwitchPath::State>(found.state));
    entry.set_grade(static_cast<proto::Grade>(found.grade));
    entry.set_mtu(static_cast<uint32_t>(found.mtu.value_or(0)));
    entry.set_is_measuring(!found.is_measured);
    entry.set_has_answered(path->has_ever_answered());
    entry.set_carries_traffic(!path->has_ever_answered() && carries_traffic_until_.contains(its_switch));
    entry.set_checked(found.checked);
    entry.set_measurement(path->measurement().id);
    entry.set_probes_sent(path->measurement().count.sent);
    entry.set_probes_lost(path->measurement().count.lost);
    if (found.sole_witness) describe(*found.sole_witness, *entry.mutable_sole_witness());
    if (found.sole_loser) describe(*found.sole_loser, *entry.mutable_sole_loser());
    for (const ProbeTarget& witness : path->witnesses()) describe(witness, *entry.add_heard());
  }
  neighbours_.for_each(its_switch, [&](const ProbeTarget& heard) { describe(heard, *entry.add_heard()); });
}

void Reachability::measure(Metrics& metrics) const {
  std::array<size_t, node::kLinkVerdictNames.size()> counts{};
  for (const auto& [address, entry] : paths_) ++counts.at(raw(entry.path.findings().verdict()));
  metrics.add_each({"switch_paths", "This node's paths to the switches, by state."}, counts, "state",
                   node::kLinkVerdictNames);
  metrics.add({"path_probes_total", "Probes that this node has sent to test its paths to the switches."},
              probes_.sent() + echoes_.sent() + flood_probes_.sent());
  metrics.add({"arp_requests_suppressed_total", "Sandboxes' requests for a core router that answers none."},
              arp_pacer_.suppressed());
}

void Reachability::note_changes(Ipv4Address its_switch, const SwitchPath::Findings& from,
                                const SwitchPath::Findings& to) {
  ++version_;
  unreported_.insert(its_switch);
  if (from.state != to.state || from.is_stale != to.is_stale) changes_.insert(its_switch);
  doubts_uplink_ |= from.state == PathState::up && is_silent(to.state);
  if ((from.grade == node::Grade::clean) != (to.grade == node::Grade::clean))
    spdlog::warn("event=path_{} switch={}", to.grade == node::Grade::clean ? "sound" : "lossy", its_switch);
  if (from.mtu != to.mtu || from.mtu_witness != to.mtu_witness) {
    spdlog::warn("event=path_mtu switch={} mtu={}", its_switch, to.mtu ? std::to_string(*to.mtu) : "enough");
    mtus_have_changed_ = true;
  }
  if (to.state == PathState::down && from.state != PathState::down && from.state != PathState::recovering)
    spdlog::warn("event=path_down switch={}", its_switch);
  if (to.state == PathState::up && from.state == PathState::recovering)
    spdlog::info("event=path_up switch={}", its_switch);
}

}  // namespace perch::io

#include "lab_part.h"

#include "base/overloaded.h"

namespace perch::sim {
namespace {

namespace cue = lab::cue;
namespace step = lab::step;

constexpr Duration kThrottlePeriod = 10ms;  // as in lab/fleet/throttle.h

}  // namespace

LabPart::LabPart(Timeline& timeline, Underlay& underlay, Site& site, LabPeers& peers, const lab::Plan& plan,
                 const lab::Layout& layout)
    : timeline_(timeline), underlay_(underlay), site_(site), peers_(peers), plan_(plan), layout_(layout) {
  for (const lab::NodeName node : lab::daemons_of(layout.fleet())) record_.nodes.push_back({node});
}

void LabPart::give(const lab::Cue& cue, Time at) {
  std::visit(Overloaded{
                 [&](cue::Phase phase) { enter(phase, at); },
                 [&](const cue::StepBegan& began) { begin_step(began, at); },
                 [&](const cue::StepEnded& ended) { end_step(ended.step); },
                 [&](const cue::Drained& drained) { set_killed(drained.nodes, !drained.has_rebooted); },
                 [&](const cue::Probed& probed) {
                   for (const lab::CustomerIndex customer : probed.customers)
                     peers_.shard().probe(customer, probed.on);
                 },
                 [&](const cue::Provisioned& change) {
                   for (const lab::CustomerIndex customer : change.customers)
                     peers_.shard().set_present(at, customer, change.present);
                 },
                 [&](const cue::ConfigChanged& change) {
                   lab::ConfigWatch& config = peers_.shard().config_of(change.customer);
                   if (change.acknowledged) return config.acknowledged(at, change.version);
                   config.requested(change.version);
                 },
             },
             cue);
}

void LabPart::enter(cue::Phase phase, Time at) {
  if (phase == cue::Phase::zero) peers_.shard().start_load(at);
  if (phase == cue::Phase::load_ended) peers_.shard().stop_load(at);
  if (phase == cue::Phase::finished && !record_.nodes.front().usage.empty())
    record_.peers = peers_.shard().finish(at);
  if (phase == cue::Phase::zero || phase == cue::Phase::finished) mark_usage();
}

void LabPart::mark_usage() {
  for (lab::NodeRecord& node : record_.nodes) node.usage.push_back({.cpu = machine(node.node).cpu_time()});
}

void LabPart::begin_step(const cue::StepBegan& cue, Time at) {
  sides_[cue.step] = cue.sides;
  peers_.shard().begin_window(at);
  set_in_force(cue.step, true);
  mark_usage();
}

void LabPart::end_step(uint32_t step) {
  if (!sides_.contains(step)) return;
  set_in_force(step, false);
  sides_.erase(step);
}

void LabPart::set_in_force(uint32_t step, bool in_force) {
  const std::vector<lab::Nodes>& sides = sides_.at(step);
  const Time now = timeline_.now();
  std::visit(Overloaded{
                 [&](const step::Kill&) { set_killed(sides[0], in_force); },
                 [&](const step::Pause&) { set_paused(sides[0], in_force); },
                 [&](const step::Slow& slow) {
                   if (in_force)
                     throttle(step, std::chrono::round<Duration>(kThrottlePeriod * slow.percent / 100));
                   // A controller's etcd is stopped with it, so a call waits for a turn on its way in and
                   // out.
                   if (std::ranges::count(sides[0], lab::Role::controller, &lab::NodeName::role) > 0)
                     site_.etcd().latency += (in_force ? 2 : -2) * kThrottlePeriod;
                 },
                 [&](const step::Partition& how) { set_cut(sides, how, in_force); },
                 [&](const step::Flood& flood) {
                   peers_.shard().flood(now, plan_.index_of(flood.customer), flood.kind,
                                        in_force ? flood.pps : 0);
                 },
                 [](const auto&) {},
             },
             plan_.scenario().steps[step].action);
}

void LabPart::set_killed(const lab::Nodes& nodes, bool killed) {
  for (const lab::NodeName node : nodes) {
    if (!is_perchd(node.role)) {
      peers_.shard().set_running(timeline_.now(), node, killed ? lab::Running::killed : lab::Running::yes);
    } else if (killed) {
      machine(node).kill();
    } else {
      machine(node).start();
    }
  }
}

// Real processes never wake at one instant, and the order can decide a promotion.
void LabPart::set_paused(const lab::Nodes& nodes, bool paused) {
  if (paused) return set_stopped(nodes, true);
  for (size_t i = 0; i < nodes.size(); ++i)
    timeline_.after(i * 5ms, [this, node = nodes[i]] { set_stopped({node}, false); });
}

void LabPart::set_stopped(const lab::Nodes& nodes, bool stopped) {
  for (const lab::NodeName node : nodes) {
    if (is_perchd(node.role)) {
      machine(node).set_stopped(stopped);
    } else {
      peers_.shard().set_running(timeline_.now(), node, stopped ? lab::Running::paused : lab::Running::yes);
    }
  }
}

void LabPart::throttle(uint32_t step, Duration stopped_for) {
  const auto sides = sides_.find(step);
  if (sides == sides_.end()) return;
  set_stopped(sides->second[0], true);
  timeline_.after(stopped_for, [this, nodes = sides->second[0]] { set_stopped(nodes, false); });
  timeline_.after(kThrottlePeriod, [=, this] { throttle(step, stopped_for); });
}

void LabPart::set_cut(const std::vector<lab::Nodes>& sides, const step::Partition& how, bool cut) {
  const Underlay::Cut kind = how.reject ? Underlay::Cut::rejects : Underlay::Cut::drops;
  const auto change = std::bind_front(cut ? &Underlay::cut : &Underlay::mend, &underlay_);
  for (size_t from = 0; from < sides.size(); ++from) {
    for (size_t to = how.one_way ? from : 0; to < sides.size(); ++to) {
      if (to == from) continue;
      for (const Ipv4Address source : addresses_of(sides[from])) {
        for (const Ipv4Address destination : addresses_of(sides[to])) change(source, destination, kind);
      }
    }
  }
}

std::vector<Ipv4Address> LabPart::addresses_of(const lab::Nodes& nodes) const {
  std::vector<Ipv4Address> addresses;
  for (const lab::NodeName node : nodes) {
    for (const Endpoint endpoint : layout_.endpoints_of(node)) addresses.push_back(endpoint.address);
  }
  return addresses;
}

}  // namespace perch::sim

#include "controller/site/path_checks.h"

#include <cmath>

#include "controller/site/dispatch.h"
#include "node/link_verdict.h"

namespace perch::controller {
namespace {

// A shorter lapse is the nodes' own affair. In ticks, so that a stall of the leader adds one at most.
constexpr uint64_t kTicksToConfirm = 10;
// Heavy loss that all nodes share silences each one's path now and then, but not for this long.
constexpr uint64_t kTicksToConfirmAmidLoss = 200;
constexpr uint64_t kTicksPerRepeat = 20;

// The evidence that a verdict needs beyond evidence_by_chance(). More would be slow to find a light loss.
constexpr double kConclusive = 7;

// Of the nodes that are up.
void for_each_report(const Cell& cell, Ipv4Address address, auto visit) {
  for (const auto& [name, node] : cell.fleet.nodes()) {
    const auto found = node.paths.reported.find(address);
    if (node.up && found != node.paths.reported.end()) visit(found->second);
  }
}

node::ProbeCount count_in(const proto::SwitchPath& path) {
  const uint64_t sent = std::min<uint64_t>(path.probes_sent(), 1 << 24);
  return {static_cast<int64_t>(sent), static_cast<int64_t>(std::min(path.probes_lost(), sent))};
}

// The best of n comparisons gains up to log(n) of evidence by chance. Any of the `nodes` may be the suspect.
// Any of the rest may be among the `clean` ones, since grades come from the very probes that are compared.
// And the leader looks after each of the `samples`, which costs only their square root, as the looks overlap.
double evidence_by_chance(int nodes, int clean, int64_t samples) {
  double evidence = std::log(nodes) + std::log1p(samples) / 2;
  for (int chosen = 1; chosen <= clean; ++chosen) evidence += std::log(nodes - chosen) - std::log(chosen);
  return evidence;
}

}  // namespace

void PathChecks::set_doubts(Doubts of_reach, Doubts of_loss) {
  renew(checks_, std::move(of_reach));
  renew(measurements_, std::move(of_loss));
}

void PathChecks::renew(Checks& checks, Doubts doubts) {
  std::erase_if(checks, [&](const auto& entry) { return !doubts.contains(entry.first); });
  for (auto& [address, doubted] : doubts) {
    Check& check = checks[address];
    if (!std::ranges::includes(check.doubted, doubted)) {
      check.id = static_cast<uint64_t>(cell_.now().time_since_epoch().count());
      check.began_in = ticks_;
    }
    check.doubted = std::move(doubted);
  }
}

bool PathChecks::tick() {
  proto::FromController message;
  bool has_ripened = false;
  for (const Checks* checks : {&checks_, &measurements_}) {
    for (const auto& [address, check] : *checks) {
      const uint64_t next_age = ticks_ + 1 - check.began_in;
      has_ripened |= next_age == kTicksToConfirm || next_age == kTicksToConfirmAmidLoss;
      if ((ticks_ - check.began_in) % kTicksPerRepeat != 0) continue;
      proto::PathChecks& order = *message.mutable_path_checks();
      proto::PathChecks::Entry& entry = checks == &checks_ ? *order.add_checks() : *order.add_measurements();
      entry.set_address(address.value);
      entry.set_id(check.id);
    }
  }
  ++ticks_;
  if (!message.has_path_checks()) return has_ripened;
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.role == Role::io && node.up) send(cell_, node.stream, message);
  }
  return has_ripened;
}

bool PathChecks::is_ripe(const Checks& checks, Ipv4Address address) const {
  const auto found = checks.find(address);
  return found != checks.end() && ticks_ - found->second.began_in >= kTicksToConfirm;
}

bool PathChecks::has_lost(const Node& node, Ipv4Address address) const {
  if (!is_ripe(checks_, address)) return false;
  const uint64_t id = checks_.at(address).id;
  const proto::SwitchPath& own = node.paths.reported.at(address);
  bool is_reached = false;
  int clean = 0;
  int lossy = 0;
  for_each_report(cell_, address, [&](const proto::SwitchPath& path) {
    if (&path == &own) return;
    is_reached |= path.checked() == id && path.state() == proto::SwitchPath::STATE_UP;
    ++(path.grade() == proto::GRADE_CLEAN ? clean : lossy);
  });
  const bool may_be_chance = lossy > clean && ticks_ - checks_.at(address).began_in < kTicksToConfirmAmidLoss;
  return is_reached && own.checked() == id && !may_be_chance;
}

bool PathChecks::loses_more(const Node& node, Ipv4Address address) const {
  const proto::SwitchPath& own = node.paths.reported.at(address);
  if (!is_ripe(measurements_, address) || own.measurement() != measurements_.at(address).id) return false;
  node::ProbeCount others;
  int nodes = 0;
  int clean = 0;
  for_each_report(cell_, address, [&](const proto::SwitchPath& path) {
    if (path.measurement() != own.measurement()) return;
    ++nodes;
    if (path.grade() != proto::GRADE_CLEAN) return;
    ++clean;
    others = {others.sent + count_in(path).sent, others.lost + count_in(path).lost};
  });
  return node::evidence_of_worse_link(count_in(own), others) >=
         kConclusive + evidence_by_chance(nodes, clean, count_in(own).sent);
}

}  // namespace perch::controller

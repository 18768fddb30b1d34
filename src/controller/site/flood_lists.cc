#include "controller/site/flood_lists.h"

#include "controller/site/dispatch.h"

namespace perch::controller {
namespace {

// About 64 probes a second for the whole site, whatever its size.
constexpr uint64_t kTicksPerRound = 5;
constexpr size_t kRoutersPerRound = 16;

constexpr int kRoundsToConfirm = 4;

// A node that is missing from this many lists of a switch is taken to be missing from all.
constexpr size_t kVnisOfWholeSwitch = 2;

// After which a switch is taken to flood no unknown unicast.
constexpr int kRoundsUntilBroadcast = 2;

// Longer than it takes the probes of a path to show that its routers have died.
constexpr int kSilentRounds = 40;

bool has_sound_path(const Node& node, Ipv4Address its_switch) {
  const auto path = node.paths.reported.find(its_switch);
  return node.up && path != node.paths.reported.end() &&
         path->second.state() == proto::SwitchPath::STATE_UP && path->second.grade() < proto::GRADE_FLAPPING;
}

bool is_in_fabric(const Node& node) {
  return node.up && std::ranges::any_of(node.paths.vtep.sessions(), &proto::Vtep::Session::is_established);
}

}  // namespace

void FloodLists::on_report(Node& node, const proto::Report& report) {
  if (report.has_vtep() || report.complete()) node.paths.vtep = report.vtep();
  if (is_in_fabric(node)) rounds_without_session_.erase(node.name());
  for (const proto::FloodedReply& reply : report.flooded_replies()) {
    const Ipv4Address its_switch{reply.switch_address()};
    const auto tested = hearers_.find({its_switch, Vni{reply.vni()}});
    if (tested != hearers_.end()) tested->second.insert(node.name());
    if (!reply.is_broadcast()) rounds_without_unicast_.erase(its_switch);
    if (const auto flooding = flooding_.find(its_switch); flooding != flooding_.end()) {
      if (!reply.is_broadcast() && tested != hearers_.end())
        flooding->second.of_unicast.insert(Vni{reply.vni()});
      flooding->second.misses.erase(Vni{reply.vni()});
      flooding->second.silent_rounds = 0;
    }
    // Even a reply that is too late for its round clears the node.
    auto& by_switch = suspects_[node.name()];
    if (const auto found = by_switch.find(its_switch); found != by_switch.end())
      found->second.erase(Vni{reply.vni()});
  }
  if (!node.paths.unlisted.empty()) update_unlisted(node);
  if (report.omits_flooded_replies()) tests_.clear();
}

void FloodLists::tick() {
  if (++ticks_ % kTicksPerRound != 0) return;
  judge_sessions();
  std::erase_if(suspects_, [this](const auto& entry) { return cell_.fleet.find(entry.first) == nullptr; });
  std::erase_if(rounds_without_unicast_,
                [this](const auto& entry) { return !cell_.switches.contains(entry.first); });
  std::erase_if(flooding_, [this](const auto& entry) {
    return !cell_.switches.contains(entry.first) || cell_.switches.is_evpn_leaf(entry.first);
  });
  for (const Test& test : tests_) judge_flooding(test);
  for (auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.role != Role::io) continue;
    for (const Test& test : tests_) judge(test, node);
    update_unlisted(node);
  }
  begin_round();
}

// While no node has a session, none is better than another.
void FloodLists::judge_sessions() {
  auto before = std::exchange(rounds_without_session_, {});
  const Fleet::Nodes& nodes = std::as_const(cell_.fleet).nodes();
  if (std::ranges::none_of(nodes, [](const auto& entry) { return is_in_fabric(entry.second); })) return;
  for (const auto& [name, node] : nodes) {
    if (node.record.role == Role::io && node.up && !is_in_fabric(node))
      rounds_without_session_[name] = std::min(before[name] + 1, kRoundsToConfirm);
  }
}

// Whether there is no other reason for the node to have reported no reply.
bool FloodLists::can_hear(const Node& node, Ipv4Address its_switch) const {
  return has_sound_path(node, its_switch) && node.reported_after >= began_at_ && !node.overloaded;
}

void FloodLists::judge(const Test& test, const Node& node) {
  Suspects& suspects = suspects_[node.name()][test.its_switch];
  const auto hearers_of = [&](const Switches::Router& router) -> const std::set<std::string>& {
    return hearers_.at({test.its_switch, router.vni});
  };
  const auto has_heard = [&](const Switches::Router& router) {
    return hearers_of(router).contains(node.name());
  };
  const bool has_heard_any = std::ranges::any_of(test.routers, has_heard);
  std::set<Vni> judged;
  for (const Switches::Router& router : test.routers) {
    if (has_heard(router) || !judged.insert(router.vni).second) continue;
    const auto known = suspects.find(router.vni);
    const bool is_silent = hearers_of(router).empty();
    if (!is_silent && can_hear(node, test.its_switch)) {
      // The VLANs of a VNI share its list, so one of them speaks for all.
      const bool is_new_vni = std::ranges::none_of(
          suspects, [&](const auto& each) { return vni_of(each.first) == vni_of(router.vni); });
      if (known != suspects.end() || (is_new_vni && suspects.size() < kVnisOfWholeSwitch))
        ++suspects.try_emplace(router.vni, Suspect{router}).first->second.missed;
    } else if (known != suspects.end()) {
      // A router that has died can never clear the node, so the switch's other circuits do.
      if (known->second.missed < kRoundsToConfirm || (is_silent && has_heard_any)) suspects.erase(known);
    }
  }
}

void FloodLists::judge_flooding(const Test& test) {
  Flooding& flooding = flooding_[test.its_switch];
  std::erase_if(flooding.misses, [&](const auto& each) { return !test.answering.contains(each.first); });
  bool has_flooded = false;
  bool has_failed = false;
  for (const Switches::Router& router : test.routers) {
    if (!hearers_.at({test.its_switch, router.vni}).empty()) {
      has_flooded = true;
    } else if (test.answering.contains(router.vni)) {
      int& misses = flooding.misses[router.vni];
      misses = std::min(misses + 1, kSilentRounds);
      has_failed |= flooding.of_unicast.contains(router.vni);
    }
  }
  flooding.was_silent = !has_flooded;
  if (has_flooded) flooding.silent_rounds = 0;
  if (has_failed && !has_flooded)
    flooding.silent_rounds = std::min(flooding.silent_rounds + 1, kSilentRounds);
}

std::map<Ipv4Address, std::set<uint32_t>> FloodLists::untested() const {
  std::map<Ipv4Address, std::set<uint32_t>> lists;
  for (const auto& [address, flooding] : flooding_) {
    for (const auto& [vni, misses] : flooding.misses) {
      if (misses == kSilentRounds)
        lists[address].insert(static_cast<uint32_t>(raw(circuit_key(vni_of(vni)))));
    }
  }
  return lists;
}

std::set<Ipv4Address> FloodLists::stopped() const {
  std::set<Ipv4Address> switches;
  for (const auto& [address, flooding] : flooding_) {
    if (flooding.silent_rounds == kSilentRounds && !flooding.misses.empty()) switches.insert(address);
  }
  return switches;
}

std::set<Vni> FloodLists::vnis_lacking(const Node& node, Ipv4Address its_switch) const {
  std::set<Vni> vnis;
  const auto by_switch = suspects_.find(node.name());
  if (by_switch == suspects_.end() || !by_switch->second.contains(its_switch)) return vnis;
  for (const auto& [vni, suspect] : by_switch->second.at(its_switch)) {
    if (suspect.missed >= kRoundsToConfirm) vnis.insert(circuit_key(vni_of(vni)));
  }
  return vnis;
}

void FloodLists::update_unlisted(Node& node) {
  auto& by_switch = suspects_[node.name()];
  SwitchSet unlisted;
  if (const auto rounds = rounds_without_session_.find(node.name());
      rounds != rounds_without_session_.end() && rounds->second == kRoundsToConfirm) {
    for (const Ipv4Address leaf : cell_.switches.evpn_leaves())
      unlisted.insert(leaf, cell_.switches.is_core(leaf));
  }
  for (auto& entry : by_switch) {
    const Ipv4Address its_switch = entry.first;
    std::erase_if(entry.second, [&](const auto& suspect) {
      return cell_.switches.is_evpn_leaf(its_switch) ||
             !cell_.switches.has_router(its_switch, suspect.second.router);
    });
    const std::set<Vni> vnis = vnis_lacking(node, its_switch);
    if (vnis.empty()) continue;
    const bool lacks_core = vnis.contains(cell_.site->core.vni);
    if (lacks_core || vnis.size() >= kVnisOfWholeSwitch) {
      unlisted.insert(its_switch, lacks_core);
    } else {
      unlisted.insert_for(its_switch, *vnis.begin());
    }
    if (node.paths.unlisted.addresses().contains(its_switch)) continue;
    cell_.log({.kind = "not_in_flood_list",
               .message = fmt::format("{} is missing from a flood list of {}", node.name(),
                                      cell_.switches.name_of(its_switch))});
  }
  std::erase_if(by_switch, [](const auto& entry) { return entry.second.empty(); });
  if (unlisted == node.paths.unlisted) return;
  node.paths.unlisted = std::move(unlisted);
  cell_.replan_customers_of(node);
}

// The same node asks each time, so that the switch learns one more MAC address on a circuit, and not many.
void FloodLists::begin_round() {
  began_at_ = cell_.now();
  tests_.clear();
  hearers_.clear();
  std::map<runtime::StreamId, proto::FromController> orders;
  const size_t switches = std::min(cell_.switches.size(), kRoutersPerRound);
  for (size_t n = 0; n < switches; ++n) {
    last_tested_ = cell_.switches.next_after(last_tested_);
    if (cell_.switches.is_evpn_leaf(last_tested_)) continue;
    const Fleet::Nodes& nodes = std::as_const(cell_.fleet).nodes();
    const auto asker = std::ranges::find_if(
        nodes, [&](const auto& entry) { return has_sound_path(entry.second, last_tested_); });
    if (asker != nodes.end()) {
      const Node& node = asker->second;
      plan_test(node, last_tested_, kRoutersPerRound / switches, *orders[node.stream].mutable_flood_probes());
    } else if (const auto flooding = flooding_.find(last_tested_); flooding != flooding_.end()) {
      flooding->second = {.of_unicast = std::move(flooding->second.of_unicast)};
    }
  }
  for (const auto& [stream, order] : orders) send(cell_, stream, order);
}

void FloodLists::plan_test(const Node& asker, Ipv4Address its_switch, size_t routers,
                           proto::FloodProbes& order) {
  Test& test = tests_.emplace_back(Test{its_switch, cell_.switches.next_routers(its_switch, routers)});
  if (cell_.switches.is_core(its_switch)) test.answering.insert(cell_.site->core.vni);
  const bool is_silent = flooding_[its_switch].was_silent;
  for (const proto::Switch::Router& heard : asker.paths.reported.at(its_switch).heard()) {
    test.answering.insert(Vni{heard.vni()});
    // Among thousands, its turn would seldom come.
    const auto router = is_silent ? cell_.switches.find_probed(its_switch, heard) : std::nullopt;
    if (router && std::ranges::count(test.routers, *router) == 0) test.routers.push_back(*router);
  }
  std::set<Vni> in_doubt;
  for (const auto& [name, by_switch] : suspects_) {
    if (!by_switch.contains(its_switch)) continue;
    for (const auto& [vni, suspect] : by_switch.at(its_switch)) {
      in_doubt.insert(vni);
      if (std::ranges::count(test.routers, suspect.router) == 0) test.routers.push_back(suspect.router);
    }
  }
  int& rounds = rounds_without_unicast_[its_switch];
  const bool floods_unicast = rounds < kRoundsUntilBroadcast;
  if (floods_unicast) ++rounds;
  for (const Switches::Router& router : test.routers) {
    hearers_.try_emplace({its_switch, router.vni});
    proto::FloodProbes::Probe& probe = *order.add_probes();
    probe.set_switch_address(its_switch.value);
    *probe.mutable_router() = router.to_proto();
    probe.set_by_broadcast_too(!floods_unicast || in_doubt.contains(router.vni));
  }
}

}  // namespace perch::controller

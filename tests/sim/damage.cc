#include "damage.h"

namespace perch::sim {
namespace {

using enum lab::SwitchRole;
constexpr std::array kSwitches{customers, reflector_0, reflector_1};

bool runs(const Machine* machine) { return machine->is_up() && !machine->is_paused(); }

}  // namespace

void Damage::note(std::string what) {
  narrate(stage_.timeline, "for good: " + what);
  story_.push_back(std::move(what));
}

void Damage::switch_off(Machine& victim) {
  note("switch off " + victim.name());
  victim.power_off();
}

void Damage::take_out(Machine& victim) {
  switch (stage_.random.below(4)) {
    case 0:
      note("kill " + victim.name());
      return victim.kill();
    case 1:
      return switch_off(victim);
    case 2:
      note("pause " + victim.name());
      return victim.pause();
    default:
      std::vector<Path> links;
      for (const Machine* other : stage_.site.all()) {
        if (other != &victim) links.emplace_back(victim.address(), other->address());
      }
      return spoil(links, victim.name(), "all nodes", Way::cut);
  }
}

void Damage::spoil_link(const Machine& one, const Machine& other, Way way) {
  spoil({{one.address(), other.address()}}, one.name(), other.name(), way);
}

void Damage::spoil_uplink(const Machine& io_node, Way way) {
  const uint64_t which = stage_.random.below(3);
  std::vector<Path> links;
  for (const lab::SwitchRole role : kSwitches) {
    if (which == 0 || (which == 1) == (role == customers))
      links.emplace_back(io_node.address(), switch_address(role));
  }
  spoil(links, io_node.name(), std::array{"the switches", "the customers' switch", "the core"}[which], way);
}

void Damage::spoil(const std::vector<Path>& links, const std::string& one, const std::string& other,
                   Way way) {
  Random& random = stage_.random;
  const uint64_t direction = random.below(4);
  std::vector<Path> paths;
  for (const auto& [a, b] : links) {
    spoiled_.insert({{a, b}, {b, a}});
    if (direction != 0) paths.emplace_back(a, b);
    if (direction != 1) paths.emplace_back(b, a);
  }
  const std::string where = fmt::format("{} {} {}", one,
                                        direction == 0   ? "<-"
                                        : direction == 1 ? "->"
                                                         : "<->",
                                        other);
  if (way == Way::cut) {
    for (const auto& [from, to] : paths) stage_.underlay.cut(from, to);
    note("cut " + where);
  } else if (way == Way::lossy) {
    const double loss = 0.2 + 0.6 * random.unit();
    for (const Path& path : paths) loss_[path] = loss;
    note(fmt::format("lose {:.2f} of {}", loss, where));
  } else {
    const Duration down = 20ms * (1 << random.below(7));
    const Duration up = from_seconds(to_seconds(down) * (0.3 + 2 * random.unit()));
    flap(paths, down, up);
    note(fmt::format("flap {}, {} ms down and {} up", where, down / 1ms, up / 1ms));
  }
}

void Damage::flap(const std::vector<Path>& paths, Duration down, Duration up) {
  for (const auto& [from, to] : paths) stage_.underlay.cut(from, to);
  stage_.timeline.after(down, [=, this] {
    for (const auto& [from, to] : paths) stage_.underlay.mend(from, to);
    stage_.timeline.after(up, [=, this] { flap(paths, down, up); });
  });
}

bool Damage::drops(Ipv4Address from, Ipv4Address to) {
  const auto found = loss_.find({from, to});
  return found != loss_.end() && stage_.random.chance(found->second);
}

bool Damage::is_sound(const Machine& one, const Machine& other) const {
  return runs(&one) && runs(&other) && !spoiled_.contains({one.address(), other.address()});
}

bool Damage::has_uplink(const Machine& io_node) const {
  return std::ranges::none_of(kSwitches, [&](lab::SwitchRole role) {
    return spoiled_.contains({io_node.address(), switch_address(role)});
  });
}

bool Damage::has_majority() const {
  return std::ranges::any_of(stage_.site.controllers(),
                             [&](const Machine* one) { return takes_orders(*one); });
}

bool Damage::takes_orders(const Machine& node) const {
  const Site::Machines& controllers = stage_.site.controllers();
  return std::ranges::any_of(controllers, [&](const Machine* one) {
    const auto peers =
        std::ranges::count_if(controllers, [&](const Machine* peer) { return is_sound(*one, *peer); });
    return is_sound(node, *one) && 2 * peers > std::ssize(controllers);
  });
}

bool Damage::reaches_its_kind(const Machine& node, const Machine& spared) const {
  const Site& site = stage_.site;
  return std::ranges::any_of(
      std::ranges::count(site.hosts(), &node) != 0 ? site.hosts() : site.io_nodes(),
      [&](const Machine* other) { return other != &node && other != &spared && is_sound(node, *other); });
}

bool Damage::leaves(size_t of_each, const Machine* spared) const { return can_add({}, of_each, spared); }

bool Damage::can_add(Site::Machines chosen, size_t of_each, const Machine* spared) const {
  if (chosen.size() == 2 * of_each) return true;
  const bool wants_io = chosen.size() < of_each;
  return std::ranges::any_of(wants_io ? stage_.site.io_nodes() : stage_.site.hosts(), [&](Machine* node) {
    const auto suits = [&](const Machine* other) { return other != node && is_sound(*node, *other); };
    if (node == spared || !takes_orders(*node) || !has_uplink(*node) || !std::ranges::all_of(chosen, suits))
      return false;
    Site::Machines more = chosen;
    more.push_back(node);
    return can_add(std::move(more), of_each, spared);
  });
}

}  // namespace perch::sim

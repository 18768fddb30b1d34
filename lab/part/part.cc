#include "lab/part/part.h"

#include "base/overloaded.h"
#include "lab/operator/terminal.h"

namespace perch::lab {
namespace {

constexpr Duration kWatchInterval = 200ms;

bool wants_old_disks(const Scenario& scenario) {
  return std::ranges::any_of(scenario.steps, [](const Step& step) {
    const auto* kill = std::get_if<step::Kill>(&step.action);
    return kill != nullptr && kill->disk == Disk::old;
  });
}

std::string last_line(const std::filesystem::path& log) {
  std::string text = read_text(log);
  while (text.ends_with('\n')) text.pop_back();
  return text.substr(text.rfind('\n') + 1, 300);
}

}  // namespace

Part::Part(const Plan& plan, const Layout& layout, const Machine& machine, uint32_t number)
    : plan_(plan), firewall_(layout, machine.workspace), record_{number} {
  for (const NodeName node : layout.daemons_on(number)) {
    daemons_.emplace_back(node, layout, machine);
    record_.nodes.push_back({node});
  }
}

Result<std::unique_ptr<Part>> Part::open(const Plan& plan, const Layout& layout, const Machine& machine,
                                         uint32_t number) {
  std::unique_ptr<Part> part(new Part(plan, layout, machine, number));
  // On several machines the nodes have real cards.
  const bool has_cards = layout.fleet().port == IoPort::xdp && layout.machines() == 1;
  for (Daemon& daemon : part->daemons_) {
    if (!has_cards || daemon.name().role != Role::io) continue;
    Result<std::unique_ptr<Card>> card = daemon.fit_card(plan.shards_of_lanes());
    if (!card) return card.error();
    part->cards_.push_back(*std::move(card));
  }
  if (const std::vector<uint32_t> shards = layout.shards_on(number); !shards.empty()) {
    Result<std::unique_ptr<World>> world =
        World::open(plan, layout.underlay(), shards, machine.linger, part->cards_);
    if (!world) return world.error();
    part->world_ = *std::move(world);
  }
  return part;
}

Part::~Part() {
  watcher_ = {};
  for (Daemon& daemon : daemons_) daemon.switch_off();  // all at once, before any is waited for
  for (const auto& [step, sides] : steps_in_force_) {
    if (is_network_fault(plan_.scenario().steps[step])) note(firewall_.heal(step));
  }
}

Result<> Part::switch_on() {
  const std::lock_guard lock(mutex_);
  for (Daemon& daemon : daemons_) {
    if (Result<> on = daemon.switch_on(); !on) return on;
  }
  watcher_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
  return Ok{};
}

void Part::watch(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kWatchInterval)) {
    for (Daemon& daemon : daemons_) {
      const std::lock_guard lock(mutex_);
      daemon.measure();
      if (const std::optional<std::string> ending = daemon.find_crash()) {
        note(fail("{} ended by itself ({}): {}", to_string(daemon.name()), *ending, last_line(daemon.log())));
      }
    }
  }
}

void Part::note(const Result<>& result) {
  if (result) return;
  record_.troubles.push_back({clock_.now(), result.error().message});
  say_at(clock_.now(), "{}", result.error().message);
}

void Part::give(const Cue& cue, Time at) {
  std::visit([&](const auto& held) { follow(held, at); }, cue);
}

Pulse Part::pulse() {
  Pulse pulse{.peers = world_ ? world_->progress() : Progress{}};
  const std::lock_guard lock(mutex_);
  for (const Trouble& trouble : record_.troubles) pulse.troubles.push_back(trouble.text);
  return pulse;
}

PartRecord Part::record() {
  const std::lock_guard lock(mutex_);
  PartRecord record = record_;
  for (size_t i = 0; i < daemons_.size() && !record.finished; ++i) {
    record.nodes[i].usage.push_back(daemons_[i].measure());
  }
  return record;
}

void Part::tell_cards_of_faults() {
  for (const auto& card : cards_) card->set_loss(std::bind_front(&Firewall::loss_between, &firewall_));
}

void Part::mark_usage() {
  for (size_t i = 0; i < daemons_.size(); ++i) record_.nodes[i].usage.push_back(daemons_[i].measure());
}

void Part::follow(cue::Phase phase, Time at) {
  const std::lock_guard lock(mutex_);
  switch (phase) {
    case cue::Phase::fleet_up:
      for (size_t i = 0; i < daemons_.size(); ++i)
        record_.nodes[i].empty_bytes = daemons_[i].measure().resident_bytes;
      break;
    case cue::Phase::configured:
      for (Daemon& daemon : daemons_) {
        if (wants_old_disks(plan_.scenario())) note(daemon.keep_disk());
      }
      break;
    case cue::Phase::zero:
      clock_.start(at);
      if (world_) world_->start_load(at);
      mark_usage();
      break;
    case cue::Phase::load_ended:
      if (world_) world_->stop_load();
      break;
    case cue::Phase::finished:
      mark_usage();
      if (world_ && clock_.started()) record_.peers = world_->finish();
      record_.finished = true;
      break;
  }
}

void Part::follow(const cue::StepBegan& cue, Time at) {
  const std::lock_guard lock(mutex_);
  steps_in_force_[cue.step] = cue.sides;
  if (world_) world_->begin_window(at);
  std::visit(Overloaded{
                 [&](const step::Kill&) {
                   for_daemons(cue.sides[0], &Daemon::kill);
                   stop_peers(cue.sides[0], Running::killed, +1);
                 },
                 [&](const step::Pause&) { set_paused(cue.sides[0], true); },
                 [&](const step::Slow& slow) {
                   throttles_.try_emplace(cue.step, slow.percent, subjects_of(cue.sides[0]));
                 },
                 [&](const step::Partition& cut) { note(firewall_.partition(cue.step, cue.sides, cut)); },
                 [&](const step::Loss& loss) { note(firewall_.lose(cue.step, cue.sides[0], loss.percent)); },
                 [&](const step::Flap& flap) {
                   if (world_) world_->flap(plan_.index_of(flap.customer), flap.share, flap.away);
                 },
                 [&](const step::Flood&) { flood(cue.step); },
                 [](const auto&) {},
             },
             plan_.scenario().steps[cue.step].action);
  tell_cards_of_faults();
  mark_usage();
}

void Part::follow(const cue::StepEnded& cue, Time /*at*/) {
  const std::lock_guard lock(mutex_);
  const auto ended = steps_in_force_.extract(cue.step);
  if (!ended) return;
  const std::vector<Nodes>& sides = ended.mapped();
  const Step& step = plan_.scenario().steps[cue.step];
  if (is_network_fault(step)) note(firewall_.heal(cue.step));
  tell_cards_of_faults();
  std::visit(Overloaded{
                 [&](const step::Kill& kill) {
                   for_daemons(sides[0], [&](Daemon& daemon) { note(daemon.release(kill.disk)); });
                   stop_peers(sides[0], Running::killed, -1);
                 },
                 [&](const step::Pause&) { set_paused(sides[0], false); },
                 [&](const step::Slow&) { throttles_.erase(cue.step); },
                 [&](const step::Flood&) { flood(cue.step); },
                 [](const auto&) {},
             },
             step.action);
}

// The hardest kind of restart, since a drained node is said to be safe to switch off.
void Part::follow(const cue::Drained& cue, Time /*at*/) {
  const std::lock_guard lock(mutex_);
  if (!std::holds_alternative<step::PatchAll>(plan_.scenario().steps[cue.step].action)) return;
  if (!cue.has_rebooted) return for_daemons(cue.nodes, &Daemon::kill);
  for_daemons(cue.nodes, [&](Daemon& daemon) { note(daemon.release(Disk::kept)); });
}

void Part::follow(const cue::Probed& cue, Time /*at*/) {
  if (!world_) return;
  for (const CustomerIndex customer : cue.customers) world_->probe(customer, cue.on);
}

void Part::follow(const cue::Provisioned& cue, Time /*at*/) {
  if (!world_) return;
  for (const CustomerIndex customer : cue.customers) {
    cue.present ? world_->add_customer(customer) : world_->remove_customer(customer);
  }
}

void Part::follow(const cue::ConfigChanged& cue, Time /*at*/) {
  if (!world_) return;
  cue.acknowledged ? world_->config_acknowledged(cue.customer, cue.version)
                   : world_->config_requested(cue.customer, cue.version);
}

void Part::for_daemons(const Nodes& nodes, const std::function<void(Daemon&)>& work) {
  for (Daemon& daemon : daemons_) {
    if (std::ranges::count(nodes, daemon.name()) > 0) work(daemon);
  }
}

// Needs no lock, so that nothing else the part does can lengthen a throttle's stop.
void Part::set_paused(const Nodes& nodes, bool paused) {
  for_daemons(nodes, paused ? &Daemon::pause : &Daemon::resume);
  stop_peers(nodes, Running::paused, paused ? +1 : -1);
}

std::vector<Throttle::Subject> Part::subjects_of(const Nodes& nodes) {
  std::vector<Throttle::Subject> subjects;
  for (const NodeName node : nodes) {
    const auto daemon = std::ranges::find(daemons_, node, &Daemon::name);
    subjects.push_back({std::bind_front(&Part::set_paused, this, Nodes{node}),
                        [found = daemon == daemons_.end() ? nullptr : &*daemon] {
                          return found != nullptr ? found->turns() : std::nullopt;
                        }});
  }
  return subjects;
}

void Part::stop_peers(const Nodes& nodes, Running how, int change) {
  const std::lock_guard lock(peer_faults_mutex_);
  for (const NodeName node : nodes) {
    if (is_perchd(node.role) || !world_) continue;
    peer_faults_[{node, how}] += change;
    world_->set_running(node, peer_faults_[{node, Running::killed}] > 0   ? Running::killed
                              : peer_faults_[{node, Running::paused}] > 0 ? Running::paused
                                                                          : Running::yes);
  }
}

// Steps that flood one customer in the same way add up.
void Part::flood(uint32_t step) {
  const auto& changed = std::get<step::Flood>(plan_.scenario().steps[step].action);
  uint64_t pps = 0;
  for (const auto& [number, sides] : steps_in_force_) {
    const auto* flood = std::get_if<step::Flood>(&plan_.scenario().steps[number].action);
    if (flood && flood->customer == changed.customer && flood->kind == changed.kind) pps += flood->pps;
  }
  if (world_) world_->flood(plan_.index_of(changed.customer), changed.kind, pps);
}

}  // namespace perch::lab

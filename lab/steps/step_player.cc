#include "lab/steps/step_player.h"

#include "base/overloaded.h"
#include "lab/operator/terminal.h"
#include "lab/steps/operations.h"
#include "lab/steps/patching.h"
#include "lab/steps/selection.h"

namespace perch::lab {
namespace {

constexpr Duration kLookInterval = 100ms;
constexpr Duration kLongestElection = 10s;
constexpr Duration kFlapProbing = 3s;

Customers touched_by(const Desk& desk, const Action& action, const std::vector<Nodes>& sides) {
  if (const std::optional<Fault> fault = fault_of(action, sides)) {
    return desk.observer.find(
        [&](uint32_t site, const Placement& at) { return fault->harm(site, at) != Harm::none; },
        [&](uint32_t site) { return fault->reaches(site); });
  }
  return std::visit(
      [&]<class T>(const T& held) -> Customers {
        if constexpr (requires { held.customer; }) return {desk.plan.index_of(held.customer)};
        if constexpr (std::same_as<T, step::Undrain>) {
          return desk.observer.find(
              [&](uint32_t, const Placement& at) { return !at.is_protected || at.uses_any(sides[0]); });
        }
        return sides.empty() ? Customers{} : customers_on(desk, sides[0]);
      },
      action);
}

std::string chosen_nodes(const Step& step, const std::vector<Nodes>& sides) {
  std::vector<std::string> names;
  bool news = false;
  for (const NodeName node : sides.empty() ? Nodes{} : sides.front()) {
    names.push_back(to_string(node));
    news |= step.text.find(names.back()) == std::string::npos;
  }
  return news && names.size() <= 8 ? fmt::format(" ({})", fmt::join(names, ", ")) : "";
}

}  // namespace

StepPlayer::StepPlayer(Desk& desk, Configs& configs, uint32_t number, const StepPlayer* before)
    : desk_(desk),
      configs_(configs),
      number_(number),
      step_(desk.scenario().steps[number]),
      before_(before),
      probing_(desk) {
  if (step_.at < kProbeMargin) touch_likely();
}

void StepPlayer::start() {
  thread_.emplace([this](const std::stop_token&) { play(); });
}

StepLog StepPlayer::join() {
  thread_.reset();
  std::ranges::sort(log_.touched);
  log_.touched.erase(std::unique(log_.touched.begin(), log_.touched.end()), log_.touched.end());
  return log_;
}

void StepPlayer::play() {
  if (await_turn()) conclude(await_phase() ? fire() : fail("no move came to that phase"));
  state_ = State::finished;
  linger();
  queries_.reset();
  probing_.set({});
}

bool StepPlayer::await_turn() {
  desk_.clock.sleep_until(step_.at - kProbeMargin);
  if (step_.when != When::on_time) desk_.observer.set_eager(true);  // until await_phase() is done
  while (desk_.clock.now() < step_.at && !interrupted()) {
    touch_likely();
    desk_.clock.sleep_until(std::min(step_.at, desk_.clock.now() + kLookInterval));
  }
  if (before_) wait_for([&] { return before_->state() != State::waiting_for_time; }, Duration::max(), 200us);
  log_.span.from = desk_.clock.now();
  return !interrupted();
}

bool StepPlayer::await_phase() {
  if (step_.when == When::on_time) return true;
  state_ = State::waiting_for_phase;
  const std::optional<uint32_t> site = site_of(step_);
  const auto seen = [&] { return desk_.observer.last_seen(step_.when, site) >= step_.at; };
  while (!wait_for(seen, kLookInterval, 200us) && !desk_.load_ended && !interrupted()) touch_likely();
  desk_.observer.set_eager(false);
  return seen() && !desk_.load_ended;
}

void StepPlayer::touch_likely() {
  if (const auto sides = select_nodes(desk_, number_)) probing_.add(touched_by(desk_, step_.action, *sides));
}

void StepPlayer::touch(const std::vector<Nodes>& sides) { touch(touched_by(desk_, step_.action, sides)); }

void StepPlayer::touch(const Customers& customers) {
  probing_.add(customers);
  Customers all;
  std::ranges::set_union(log_.touched, customers, std::back_inserter(all));
  log_.touched = std::move(all);
}

Result<> StepPlayer::fire() {
  Result<std::vector<Nodes>> sides = Error{};
  wait_for([&] { return static_cast<bool>(sides = select_nodes(desk_, number_)); }, kLongestElection);
  if (!sides) return sides.error();
  log_.sides = *sides;
  touch(log_.sides);

  log_.span.from = desk_.clock.now();
  if (const std::optional<Fault> fault = fault_of(step_.action, log_.sides)) {
    log_.fault = desk_.open_fault(*fault, step_.lasts);
  }
  log_.window = desk_.begin_step(number_, log_.sides);
  say_at(log_.span.from, "step {}: {}{}", number_, step_.text, chosen_nodes(step_, log_.sides));
  state_ = State::acting;
  return act();
}

// Faults, flaps and floods are the parts' work, and began with the cue.
Result<> StepPlayer::act() {
  const Nodes nodes = log_.sides.empty() ? Nodes{} : log_.sides.front();
  return std::visit(Overloaded{
                        [&](const step::Drain&) { return drain(desk_, nodes, log_.drains); },
                        [&](const step::Undrain&) { return undrain(desk_, nodes); },
                        [&](const step::Fence&) { return fence(desk_, nodes); },
                        [&](const step::PatchAll&) { return patch_all(desk_, number_, log_); },
                        [&](const step::Provision& action) { return provision(action); },
                        [&](const step::Move& action) {
                          return move(desk_, desk_.plan.index_of(action.customer),
                                      nodes.empty() ? std::nullopt : std::optional(nodes.front()));
                        },
                        [&](const step::Flood& action) { return flood(action); },
                        [&](const auto&) -> Result<> {
                          last_its_time();
                          return Ok{};
                        },
                    },
                    step_.action);
}

void StepPlayer::last_its_time() {
  if (!step_.lasts) return;
  hold_until(log_.span.from + *step_.lasts);
  end_fault();
}

Result<> StepPlayer::flood(const step::Flood& flood) {
  if (flood.kind != FloodKind::queries) {
    last_its_time();
    return Ok{};
  }
  auto started = QueryFlood::start(desk_, flood);
  if (started) queries_.swap(*started);
  last_its_time();
  if (!started) return started.error();
  return step_.lasts ? queries_->stop() : Ok{};
}

Result<> StepPlayer::provision(const step::Provision& provision) {
  const Customers leaving = configs_.next_to_remove(provision.group, provision.remove);
  const Customers coming = configs_.next_to_add(provision.group, provision.add);
  log_.touched = leaving;
  touch(coming);
  if (Result<> removed = configs_.remove(leaving); !removed) return removed;
  if (Result<> added = configs_.add(coming); !added) return added;
  if (leaving.size() < provision.remove * desk_.apis.size()) return fail("the group has too few members");

  for (Patience patience(desk_, 30s);; scheduler().sleep_for(kLookInterval)) {
    const auto waiting = std::ranges::count_if(coming, [&](CustomerIndex customer) {
      return !desk_.observer.placement(customer).value_or(Placement{}).serving;
    });
    if (waiting == 0) return Ok{};
    if (!patience.lasts(std::to_string(waiting)))
      return fail("{} new customers are not being served", waiting);
  }
}

void StepPlayer::hold_until(Duration moment) {
  while (desk_.clock.now() < moment && !desk_.load_ended && !interrupted()) {
    desk_.clock.sleep_until(std::min(moment, desk_.clock.now() + kLookInterval));
    if (log_.fault && (!step_.lasts || state_ == State::acting)) touch(log_.sides);
  }
}

void StepPlayer::end_fault() {
  desk_.give(cue::StepEnded{number_});
  if (log_.fault) desk_.close_fault(*log_.fault);
}

void StepPlayer::conclude(const Result<>& result) {
  log_.span.until = desk_.clock.now();
  const double took = to_seconds(log_.span.length());
  if (result) {
    log_.outcome = StepLog::Outcome::done;
    if (took >= 0.005)
      say_at(log_.span.until, "step {}: {} after {:.2f} s", number_, step_.lasts ? "over" : "done", took);
    return;
  }
  const bool excused = step_.may_be_refused || desk_.any_fault_in(log_.span);
  log_.outcome = excused ? StepLog::Outcome::refused : StepLog::Outcome::failed;
  log_.reason = result.error().message;
  say_at(log_.span.until, "step {}: {}: {}", number_, excused ? "refused" : "FAILED", log_.reason);
}

void StepPlayer::linger() {
  if (!log_.window) return;
  const bool open_ended = !step_.lasts && (log_.fault || std::holds_alternative<step::Flood>(step_.action));
  if (open_ended && !std::holds_alternative<step::Kill>(step_.action)) {
    hold_until(Duration::max());
    return end_fault();
  }
  hold_until(desk_.clock.now() +
             (std::holds_alternative<step::Flap>(step_.action) ? kFlapProbing : 2 * kProbeMargin));
  const std::set<CustomerIndex> touched(log_.touched.begin(), log_.touched.end());
  const auto recovered = [&] {
    return std::ranges::none_of(desk_.unwell(),
                                [&](CustomerIndex customer) { return touched.contains(customer); });
  };
  wait_for([&] { return desk_.load_ended || recovered(); }, Duration::max(), kLookInterval);
  hold_until(desk_.clock.now() + kProbeMargin);
}

}  // namespace perch::lab

#include "controller/site/incidents.h"

#include <cmath>

#include "base/random.h"

namespace perch::controller {
namespace {

// Sessions retry every 5 s and most hold timers toward the backbone last 9, so one fault's effects have no
// longer gap.
constexpr Duration kLongestGap = 15s;
constexpr ptrdiff_t kKept = 10;

// Sandboxes tell a new leader of sessions that they lost long ago, to faults that it has only replayed.
constexpr ptrdiff_t kOldFaultsOfPathsKept = 256;

// Longer than any member is waited for. A shadow or a standby that takes over later has ended an outage.
constexpr Duration kLongestFailover = 2s;

Effect effect_of_failover(Duration took) {
  return took < kLongestFailover ? Effect::failed_over : Effect::was_down;
}

// An incident with an outage is stored once in each step: every second at first, then by tenths of its age.
int step_of(Duration age) { return static_cast<int>(10 * std::log1p(to_seconds(abs(age)) / 10)); }

}  // namespace

void Incident::shift(Duration by) {
  began_at += by;
  ended_at += by;
  for (auto& [name, victim] : victims) {
    if (victim.down_since) *victim.down_since += by;
  }
}

Loss loss_of(const Customer& customer, const Process& member, std::string cause) {
  const uint64_t term = uint64_t{raw(customer.id)} << 32 | raw(customer.active);
  return {customer.name(), mix(mix(term) + raw(member.incarnation)), std::move(cause)};
}

void Incidents::note_node_fault(Time now, const std::string& node, const std::string& text) {
  note_fault({now, node, text});
}

void Incidents::note(Time now, const Event& event) {
  if (event.kind == "path_lost" || event.kind == "switch_silent")
    note_fault({now, event.message, event.message, /*is_of_path=*/true});
  if (event.kind != "deleted") return;
  end_outage(now, event.customer);
  unclaimed_.erase(event.customer);
}

void Incidents::note_fault(Fault fault) {
  const bool is_of_path = fault.is_of_path;
  const auto recent =
      std::ranges::find_if(unfelt_, [&](const Fault& each) { return each.at + 2 * kLongestGap >= fault.at; });
  const auto kept = std::remove_if(unfelt_.begin(), recent, [](const Fault& old) { return !old.is_of_path; });
  const ptrdiff_t too_many = std::max<ptrdiff_t>(kept - unfelt_.begin() - kOldFaultsOfPathsKept, 0);
  unfelt_.erase(kept, recent);
  unfelt_.erase(unfelt_.begin(), unfelt_.begin() + too_many);
  if (Incident* incident = find_at(fault.at)) {
    add_fault(*incident, fault);
  } else {
    unfelt_.push_back(std::move(fault));
  }
  if (!is_of_path) return;
  for (const auto& [customer, changes] : unclaimed_) retry_unclaimed(customer);
}

void Incidents::add_fault(Incident& incident, const Fault& fault) {
  // The incident's date is that of its first fault.
  const Duration after = fault.at - incident.began_at;
  const bool follows_another = incident.faults.size() > incident.faults.count(fault.subject);
  incident.faults[fault.subject] = follows_another && after >= kLongestFailover
                                       ? fmt::format("{} ({} s later)", fault.text, after / 1s)
                                       : fault.text;
  incident.has_path_failed |= fault.is_of_path;
  incident.ended_at = std::max(incident.ended_at, fault.at);
  changed_.insert(incident.id);
}

Incident* Incidents::find_at(Time at, const std::string& victim) {
  for (auto each = incidents_.rbegin(); each != incidents_.rend(); ++each) {
    if (each->began_at - kLongestGap <= at && at <= each->ended_at + kLongestGap &&
        (victim.empty() || each->victims.contains(victim)))
      return &*each;
  }
  return nullptr;
}

// All that befalls a customer while it is down belongs to the fault that took it down, however long ago.
Incident& Incidents::find_or_open(Time at, Time since, const std::string& customer) {
  if (const auto outage = outages_.find(customer); outage != outages_.end())
    return *std::ranges::find(incidents_, outage->second.incident, &Incident::id);
  Incident* found = find_at(since);
  Incident incident{.id = found != nullptr ? 0 : ++last_id_, .began_at = since, .ended_at = at};
  std::erase_if(unfelt_, [&](const Fault& fault) {
    if (std::min(abs(fault.at - since), abs(fault.at - at)) > kLongestGap) return false;
    add_fault(found != nullptr ? *found : incident, fault);
    incident.began_at = std::min(incident.began_at, fault.at);
    return true;
  });
  if (found != nullptr) return *found;

  ptrdiff_t too_many = std::ssize(incidents_) + 1 - kKept;
  std::erase_if(incidents_, [&](const Incident& old) {
    const auto is_down = [](const auto& entry) { return entry.second.down_since.has_value(); };
    if (too_many-- <= 0 || std::ranges::any_of(old.victims, is_down)) return false;
    changed_.insert(old.id);
    return true;
  });
  return incidents_.emplace_back(std::move(incident));
}

Victim& Incidents::add_victim(Incident& incident, Time at, const Loss& loss, Effect effect) {
  changed_.insert(incident.id);
  incident.ended_at = std::max(incident.ended_at, at);
  if (!loss.cause.empty()) incident.blamed.insert(loss.cause);
  Victim& victim = incident.victims[loss.customer];
  victim.effect = std::max(victim.effect, effect);
  if (loss.key != 0) victim.losses.insert(loss.key);
  return victim;
}

void Incidents::note_lost_protection(Time now, const Loss& loss) {
  if (earlier_losses_.erase(loss.key) != 0) return;
  add_victim(find_or_open(now, now, loss.customer), now, loss, Effect::lost_protection);
  retry_unclaimed(loss.customer);
}

void Incidents::note_failover(Time now, const Loss& loss, Duration took) {
  if (const auto outage = outages_.find(loss.customer); outage != outages_.end())
    outage->second.failover_began_at = now - took;
  if (earlier_losses_.erase(loss.key) != 0) return;
  Victim& victim =
      add_victim(find_or_open(now, now - took, loss.customer), now, loss, effect_of_failover(took));
  victim.outage = std::max(victim.outage, took);
  retry_unclaimed(loss.customer);
}

void Incidents::note_stall(Time from, Time to, const Loss& loss) {
  Victim& victim = add_victim(find_or_open(to, from, loss.customer), to, loss, Effect::was_down);
  victim.outage = std::max(victim.outage, to - from);
  retry_unclaimed(loss.customer);
}

void Incidents::note_outage(Time now, const std::string& customer, std::optional<Time> since,
                            const std::string& cause) {
  Incident& incident = find_or_open(now, since.value_or(now), customer);
  const auto [entry, is_new] = outages_.try_emplace(customer, Outage{incident.id});
  Outage& outage = entry->second;
  outage.first_seen_at = std::min(outage.first_seen_at, now);
  const Time last_seen_at = outage.first_seen_at + outage.seen_for;
  outage.seen_for = now - outage.first_seen_at;
  outage.failover_began_at.reset();
  if (is_new)
    add_victim(incident, now, {.customer = customer, .cause = cause}, Effect{}).down_since =
        since.value_or(now);
  Victim& victim = incident.victims.at(customer);
  if (victim.down_since < since) {
    victim.down_since = since;
    changed_.insert(incident.id);
  }
  if (outage.seen_for >= kLongestFailover) {
    const bool is_first = last_seen_at - outage.first_seen_at < kLongestFailover;
    victim.outage = std::max(victim.outage, now - victim.down_since.value_or(now));
    if (is_first || step_of(now - incident.began_at) != step_of(last_seen_at - incident.began_at))
      changed_.insert(incident.id);
  }
  if (is_new) retry_unclaimed(customer);
}

// The leader may see a failover as a short outage. The gate then knows better how long that took.
void Incidents::end_outage(Time now, const std::string& customer) {
  const auto entry = outages_.extract(customer);
  if (!entry) return;
  const Outage& outage = entry.mapped();
  Incident& incident = *std::ranges::find(incidents_, outage.incident, &Incident::id);
  const Time since = std::exchange(incident.victims.at(customer).down_since, std::nullopt).value_or(now);
  const std::optional<Time> failover =
      outage.seen_for < kLongestFailover ? outage.failover_began_at : std::nullopt;
  const Duration lasted = now - (failover ? std::min(*failover, now - outage.seen_for) : since);
  Victim& victim =
      add_victim(incident, now, {customer}, failover ? effect_of_failover(lasted) : Effect::was_down);
  // One that ended while nobody led stays as long as it was known to be.
  if (outage.first_seen_at != kNever) victim.outage = std::max(victim.outage, lasted);
}

void Incidents::note_if_lost_sessions(const SessionEvent& change) {
  const Event& event = change.event;
  if (event.kind != "bgp_down" && event.kind != "state_lost") return;
  if ((change.by != "perch" && change.by != "path") || claim_sessions(change) || !change.is_news) return;
  std::vector<SessionEvent>& unclaimed = unclaimed_[event.customer];
  std::erase_if(unclaimed, [&](const SessionEvent& old) { return old.event.at + kLongestGap < event.at; });
  unclaimed.push_back(change);
}

// Some customer's router is always losing power. So a session that was lost on its path counts only if a path
// failed, or if its customer felt the fault in another way; and it makes no incident last longer.
bool Incidents::claim_sessions(const SessionEvent& change) {
  const Event& event = change.event;
  for (Incident& incident : incidents_) {
    const auto victim = incident.victims.find(event.customer);
    if (victim == incident.victims.end() || !victim->second.lost_sessions.contains(change.id)) continue;
    uint32_t& counted = victim->second.lost_sessions[change.id];
    if (counted < change.peers) changed_.insert(incident.id);
    counted = std::max(counted, change.peers);
    return true;
  }
  const bool is_ours = change.by == "perch";
  Incident* incident = find_at(event.at, event.customer);
  if (incident == nullptr) {
    const Incident* open = find_at(event.at);
    const bool has_path_failed =
        open != nullptr ? open->has_path_failed : std::ranges::any_of(unfelt_, [&](const Fault& fault) {
          return fault.is_of_path && abs(fault.at - event.at) <= kLongestGap;
        });
    // What an earlier leader was told may be of an incident that has been dropped, or that it never recorded.
    if (!change.is_news && std::ssize(incidents_) >= kKept && event.at < (incidents_.end() - kKept)->began_at)
      return false;
    const bool is_of_outage = change.is_news && outages_.contains(event.customer);
    if (!is_ours && !has_path_failed && !is_of_outage) return false;
    incident = &find_or_open(event.at, event.at, is_of_outage ? event.customer : "");
  }
  add_victim(*incident, is_ours ? event.at : incident->ended_at,
             {.customer = event.customer, .cause = incident->blamed.empty() ? event.cause : ""},
             Effect::lost_sessions)
      .lost_sessions[change.id] = change.peers;
  return true;
}

void Incidents::retry_unclaimed(const std::string& customer) {
  if (const auto found = unclaimed_.find(customer); found != unclaimed_.end())
    std::erase_if(found->second, [this](const SessionEvent& change) { return claim_sessions(change); });
}

void Incidents::restore(Incident incident) {
  last_id_ = std::max(last_id_, incident.id);
  for (const auto& [name, victim] : incident.victims) {
    earlier_losses_.insert(victim.losses.begin(), victim.losses.end());
    if (victim.down_since) outages_[name] = {incident.id};
  }
  const auto place = std::ranges::upper_bound(incidents_, incident.id, {}, &Incident::id);
  incidents_.insert(place, std::move(incident));
}

void Incidents::replay(const Event& event) {
  const Loss loss{.customer = event.customer, .cause = event.cause};
  const Duration took = event.duration.value_or(Duration{});
  note(event.at, event);
  if (event.kind == "node" && !event.message.ends_with(" is up"))
    note_node_fault(event.at, event.message.substr(0, event.message.find(' ')), event.message);
  if (event.kind == "repaired") note_lost_protection(event.at, loss);
  if (event.kind == "promoted" || event.kind == "failed_over") note_failover(event.at, loss, took);
  if (event.kind != "recovered") return;
  Incident* felt = find_at(event.at, event.customer);
  if (felt != nullptr && felt->victims.at(event.customer).effect == effect_of_failover(took)) {
    Duration& outage = felt->victims.at(event.customer).outage;
    outage = std::max(outage, took);
    changed_.insert(felt->id);
    return;
  }
  note_outage(event.at - took, event.customer, event.at - took, event.cause);
  end_outage(event.at, event.customer);
}

void Incidents::date(Time now, int64_t unix_ms) {
  for (Incident& incident : incidents_) {
    if (!incident.unix_ms) incident.unix_ms = unix_ms - (now - incident.began_at) / 1ms;
  }
}

std::set<uint64_t> Incidents::take_changed() {
  are_awaited_ = false;
  return std::exchange(changed_, {});
}

}  // namespace perch::controller

#include "lab/check/recorder.h"

#include <utility>

namespace perch::lab {
namespace {

using Kind = Incident::Kind;

constexpr uint32_t kIncidentsKept = 4;
constexpr Duration kSameLossRun = 5ms;
constexpr Duration kSameBatch = 10ms;
constexpr Duration kShortestGapKept = 100ms;
constexpr size_t kMaxLossRuns = 1 << 20;

// A flood's own packets take a moment to drain from the queues that they filled.
constexpr Duration kFloodAftermath = 500ms;

uint64_t Figures::*counter_of(Kind kind) {
  switch (kind) {
    case Kind::misdelivered:
      return &Figures::packets_misdelivered;
    case Kind::duplicated:
      return &Figures::packets_duplicated;
    case Kind::corrupted:
      return &Figures::packets_corrupted;
    case Kind::session_reset:
      return &Figures::session_resets;
    case Kind::wrong_route:
      return &Figures::wrong_routes;
    case Kind::stale_accepted:
      return &Figures::stale_accepted;
    case Kind::late_frame:
      return &Figures::late_frames;
    case Kind::config_lost:
      return &Figures::config_lost;
    case Kind::unexplained_update:
      break;
  }
  return nullptr;
}

// A flood may cost its customer service, but excuses no wrong answer.
bool excused_by_flood(Kind kind) { return kind == Kind::session_reset || kind == Kind::unexplained_update; }

}  // namespace

void Recorder::start(Time zero) {
  zero_ = zero;
  begin_window(zero);
}

void Recorder::begin_window(Time from) {
  window_starts_.push_back(from);
  windows_.emplace_back(plan_.scenario().fleet.sites);
}

void Recorder::set_flooding(CustomerIndex customer, Time now, bool flooding) {
  auto& floods = entry(customer).floods;
  const bool was_flooding = !floods.empty() && floods.back().second == kNever;
  if (flooding && !was_flooding) floods.emplace_back(now, kNever);
  if (!flooding && was_flooding) floods.back().second = now + kFloodAftermath;
}

Record Recorder::take() {
  for (CustomerIndex customer = 0; customer < customers_.size(); ++customer) {
    if (customers_[customer]) record_.customers[customer] = std::move(customers_[customer]->figures);
    customers_[customer].reset();
  }
  for (const std::vector<Figures>& window : std::exchange(windows_, {})) {
    Figures& all = record_.windows.emplace_back();
    for (uint32_t site = 0; site < window.size(); ++site) {
      all.merge(window[site]);
      if (window.size() > 1) record_.site_windows[{record_.windows.size() - 1, site}] = window[site];
    }
  }
  zero_ = kNever;
  window_starts_.clear();
  return std::exchange(record_, {});
}

bool Recorder::count_incident(Kind kind, CustomerIndex customer, Time at, uint64_t count) {
  if (at < zero_) return false;
  const auto counter = counter_of(kind);
  const auto add = [&](Figures& figures) {
    if (counter != nullptr) figures.*counter += count;
  };
  if (excused_by_flood(kind) && flooding(customer, at)) {
    add(record_.flooding);
    return false;
  }
  note_even_if_flooding(customer, at, add);
  const auto seconds = static_cast<uint32_t>(since_zero(at) / 1s) + 1;
  uint32_t limit = kIncidentsKept;
  // The verdict needs the time of each of these.
  if (kind == Kind::session_reset) limit = plan_.customer(customer).peers() * seconds;
  if (kind == Kind::late_frame) limit = kIncidentsKept * seconds;
  if (kind == Kind::late_frame) record_.late_frames[since_zero(at) - since_zero(at) % kSameBatch] += count;
  uint32_t& kept = entry(customer).incidents_kept[kind];
  if (kept >= limit) return false;
  ++kept;
  return true;
}

void Recorder::unexplained_updates(CustomerIndex customer, PeerIndex peer, Time at, uint64_t count,
                                   bool withdrawals) {
  note(customer, at, [&](Figures& figures) {
    if (!is_reflector(peer)) {
      figures.customer_updates += count;
      return;
    }
    figures.backbone_updates += count;
    figures.backbone_updates_by_second[static_cast<uint32_t>(since_zero(at) / 1s)] += count;
    if (withdrawals) figures.backbone_withdrawals += count;
  });
}

void Recorder::loss(CustomerIndex customer, Direction direction, Time sent) {
  const Duration at = since_zero(sent);
  auto& last = entry(customer).last_loss[raw(direction)];
  if (!last || (at - record_.losses[*last].last >= kSameLossRun && record_.losses.size() < kMaxLossRuns)) {
    last = record_.losses.size();
    record_.losses.push_back({customer, direction, at});
  }
  record_.losses[*last].last = at;
  ++record_.losses[*last].packets;
}

void Recorder::gap(CustomerIndex customer, Direction direction, Time from, Time until) {
  if (until - from < kShortestGapKept) return;
  auto& last = entry(customer).last_gap[raw(direction)];
  if (!last || record_.gaps[*last].first != since_zero(from)) {
    last = record_.gaps.size();
    record_.gaps.push_back({customer, direction, since_zero(from)});
  }
  record_.gaps[*last].last = since_zero(until);
}

void Recorder::long_stall(Figures& figures, Time from, Time until) const {
  const Duration shared = relay_ != nullptr ? relay_->stalled_between(from, until) : Duration{};
  figures.worst_stall = std::max(figures.worst_stall, until - from);
  figures.excess_stall = std::max(figures.excess_stall, until - from - shared);
}

void Recorder::skipped_change(CustomerIndex customer, ConfigVersion version, Time acknowledged,
                              Time replaced) {
  if (acknowledged < zero_ || replaced - acknowledged < kLongestConfigDelay) return;
  record_.skipped_changes.push_back({customer, version, since_zero(acknowledged), since_zero(replaced)});
}

void Recorder::begin_outage(CustomerIndex customer, Time at) {
  if (at < zero_ || entry(customer).open_outage || flooding(customer, at)) return;
  entry(customer).open_outage = record_.outages.size();
  record_.outages.push_back({customer, since_zero(at)});
}

void Recorder::end_outage(CustomerIndex customer, Time at) {
  if (const auto open = std::exchange(entry(customer).open_outage, std::nullopt)) {
    record_.outages[*open].until = since_zero(at);
  }
}

}  // namespace perch::lab

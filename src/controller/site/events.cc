#include "controller/site/events.h"

#include "bgp/session_change.h"

namespace perch::controller {
namespace {

constexpr size_t kLookBack = 500;
constexpr size_t kDeletedKept = 256;
constexpr size_t kMaxTextBytes = 400;  // a reason with the longest text of RFC 9003 fits
constexpr Duration kGreatestAge = 24h * 3650;

}  // namespace

// Operators and peers choose parts of the texts, which must not end their quotations.
std::string log_line(const Event& event) {
  std::string figures = event.cause.empty() ? "" : fmt::format(" cause={:?}", event.cause);
  if (event.duration) figures += fmt::format(" duration_ms={:.1f}", to_millis(*event.duration));
  return fmt::format("event={}{}{} detail={:?}{}", event.kind,
                     event.customer.empty() ? "" : " customer=", event.customer, event.message, figures);
}

void Events::add(Time now, Event event) {
  event.sequence = ++last_;
  event.at = now;
  if (recent_.size() >= kKept) {
    last_forgotten_ = std::max(last_forgotten_, recent_.front().sequence);
    recent_.pop_front();
  }
  note_change(event);
  if (event.customer.empty()) of_site_.push_back(event);
  while (of_site_.size() > kKeptOfSite) of_site_.pop_front();
  recent_.push_back(std::move(event));
}

void Events::note(PatchRun run) {
  if (!patch_runs_.empty() && patch_runs_.back().id == run.id && patch_runs_.back().run == run.run) {
    if (patch_runs_.back().report == run.report) return;
    patch_runs_.pop_back();
  }
  patch_runs_.push_back(std::move(run));
  if (patch_runs_.size() > kKeptPatchRuns) patch_runs_.pop_front();
  has_patch_news_ = true;
}

void Events::note_change(const Event& event) {
  first_changed_ = std::min(first_changed_.value_or(event.sequence), event.sequence);
}

void Events::restore(Past past) {
  last_ = last_restored_ = past.last;
  last_forgotten_ = past.last_forgotten;
  has_sessions_since_ = past.has_sessions_since;
  first_changed_.reset();
  of_site_ = std::move(past.of_site);
  patch_runs_ = std::move(past.patch_runs);
  for (const Event& own : std::exchange(recent_, std::move(past.events))) add(own.at, own);
  for (SessionEvent& event : past.of_sessions) keep(std::move(event));
}

// A group that has grown is news again. The owner's log has each change, so none is logged here.
std::vector<SessionEvent> Events::take_report(Time now, const Customer& customer,
                                              const proto::SessionEvents& reported) {
  std::vector<SessionEvent> taken;
  for (const proto::SessionEvents::Event& each : reported.events()) {
    const auto is_in = [&](const auto& events) {
      const auto found = events.find(customer.id);
      return found != events.end() && std::ranges::any_of(found->second, [&](const SessionEvent& known) {
               return known.id == each.id() && known.peers >= each.peers();
             });
    };
    if (is_in(of_sessions_) || is_in(reported_) || taken.size() == kKeptOfSessions) continue;

    const std::string peer = each.peer().substr(0, kMaxTextBytes);
    const Time at = now - static_cast<int64_t>(std::min<uint64_t>(each.age_ms(), kGreatestAge / 1ms)) * 1ms;
    Event event{.kind = std::string(name_of(static_cast<bgp::ChangeKind>(each.kind()))),
                .customer = customer.name(),
                .message = each.peers() > 1 ? fmt::format("{} and {} more", peer, each.peers() - 1) : peer,
                .cause = each.reason().substr(0, kMaxTextBytes),
                .at = at};
    // The host knows only that it has written the change to some leader, which may have been dead by then.
    taken.push_back({std::move(event), customer.id, each.id(),
                     std::string(name_of(static_cast<bgp::Initiator>(each.initiator()))), peer, each.peers(),
                     !each.is_repeated() || at > has_sessions_since_});
    reported_[customer.id].push_back(taken.back());
  }
  return taken;
}

std::vector<SessionEvent> Events::number_reported() {
  std::vector<SessionEvent> news;
  for (auto& [customer, events] : std::exchange(reported_, {})) {
    for (SessionEvent& each : events) {
      each.event.sequence = ++last_;
      if (each.is_news) news.push_back(each);
      keep(std::move(each));
    }
  }
  return news;
}

void Events::keep(SessionEvent event) {
  std::vector<SessionEvent>& kept = of_sessions_[event.customer];
  std::erase_if(kept, [&](const SessionEvent& smaller) { return smaller.id == event.id; });
  if (kept.size() == kKeptOfSessions) {
    note_forgotten(kept.front());
    kept.erase(kept.begin());
  }
  kept.push_back(std::move(event));
}

void Events::note_forgotten(const SessionEvent& event) {
  if (event.is_news) last_forgotten_ = std::max(last_forgotten_, event.event.sequence);
}

void Events::forget_sessions_of(CustomerId customer) {
  if (!of_sessions_.contains(customer) && !reported_.contains(customer)) return;
  deleted_.push_back(customer);
  if (deleted_.size() <= kDeletedKept) return;
  const CustomerId oldest = deleted_.front();
  deleted_.pop_front();
  reported_.erase(oldest);
  if (const auto entry = of_sessions_.extract(oldest)) {
    for (const SessionEvent& each : entry.mapped()) note_forgotten(each);
  }
}

void Events::add_pause(const std::string& customer, Duration pause) {
  const auto oldest = recent_.rbegin() + static_cast<ptrdiff_t>(std::min(recent_.size(), kLookBack));
  for (auto event = recent_.rbegin(); event != oldest; ++event) {
    if (event->customer != customer || (event->seat == Seat::shadow && event->kind != "handover")) continue;
    if (event->kind == "moved" && event->seat == Seat::owner) {
      event->pause = pause;
      note_change(*event);
    }
    return;
  }
}

}  // namespace perch::controller

#include "controller/site/event_store.h"

#include "controller/site/takeovers.h"

namespace perch::controller {
namespace {

constexpr ptrdiff_t kEventsInSegment = 64;
constexpr size_t kSiteSegments = Events::kKept / kEventsInSegment + 1;
constexpr size_t kSessionSegments = 128;  // a full site's cold start fits

// An incident is rewritten whole, so one of a whole site's customers is written about twice a second.
constexpr Duration kRestPerVictim = 200us;

// To this leader's clock.
void redate(EventSegment& segment, Time now, int64_t unix_ms) {
  const Duration shift = now - std::max<int64_t>(unix_ms - segment.unix_ms, 0) * 1ms - segment.written_at;
  segment.written_at += shift;
  segment.dropped_until += shift;
  for (Event& event : segment.events) event.at += shift;
  for (Event& event : segment.of_no_customer) event.at += shift;
  for (SessionEvent& each : segment.of_sessions) each.event.at += shift;
  if (segment.incident) segment.incident->shift(shift);
}

}  // namespace

EventStore::EventStore(Cell& cell, const Options& options, const Stored& stored)
    : cell_(cell), options_(options), dropped_until_(cell.now()) {
  const Time now = cell.now();
  const int64_t unix_ms = options.wall_clock_ms();
  Events::Past past;
  std::vector<Event> unrecorded;
  for (const auto& [number, value] : stored.events) {
    EventSegment segment = decode<EventSegment>(value).value_or(EventSegment{.unix_ms = unix_ms});
    redate(segment, now, unix_ms);
    load(number, std::move(segment), past, unrecorded);
    next_number_ = number + 1;
  }
  // The controllers' clocks may differ, but the order of the events is known.
  Time latest = now;
  for (auto event = past.events.rbegin(); event != past.events.rend(); ++event)
    latest = event->at = std::min(event->at, latest);

  // The last leader was of a release that stores no sessions' events, and may have used their numbers again.
  if (!unrecorded.empty()) {
    for (const Slot& slot : std::exchange(of_sessions_, {})) release(slot.number);
    dropped_until_ = now;
    last_dropped_ = 0;
  }
  for (const Event& event : past.events) recall_promotion(cell, event);
  for (const Event& event : unrecorded) cell.incidents.replay(event);
  load_sessions(past);
  std::ranges::sort(of_no_customer_, {},
                    [](const Slot& slot) { return slot.segment.of_no_customer[0].sequence; });
  for (const Slot& slot : of_no_customer_)
    std::ranges::copy(slot.segment.of_no_customer, std::back_inserter(past.of_site));
  std::set<CustomerId> deleted;
  for (const SessionEvent& each : past.of_sessions) {
    if (!cell.customers.contains(each.customer)) deleted.insert(each.customer);
  }
  cell.events.restore(std::move(past));
  for (const CustomerId id : deleted) cell.events.forget_sessions_of(id);
}

void EventStore::load(uint64_t number, EventSegment segment, Events::Past& past,
                      std::vector<Event>& unrecorded) {
  if (segment.last > past.last) {
    past.last = segment.last;
    last_dropped_ = segment.last_dropped;
    dropped_until_ = segment.dropped_until;
  }
  if (segment.incident) {
    cell_.incidents.restore(*segment.incident);
    const uint64_t id = segment.incident->id;
    of_incidents_[id] = {number, std::move(segment)};
  } else if (!segment.of_no_customer.empty()) {
    of_no_customer_.push_back({number, std::move(segment)});
  } else if (!segment.patch_runs.empty()) {
    past.patch_runs = segment.patch_runs;
    of_patches_ = {number, std::move(segment)};
  } else if (segment.events.empty() && segment.last != 0) {
    of_sessions_.push_back({number, std::move(segment)});
  } else {
    of_site_.push_back({number});
    if (segment.last != 0) unrecorded.clear();
    for (Event& event : segment.events) {
      past.last = std::max(past.last, event.sequence);
      if (segment.last == 0) unrecorded.push_back(event);
      past.events.push_back(std::move(event));
    }
  }
}

void EventStore::load_sessions(Events::Past& past) {
  std::ranges::sort(of_sessions_, {}, [](const Slot& slot) {
    return slot.segment.of_sessions.empty() ? UINT64_MAX : slot.segment.of_sessions.front().event.sequence;
  });
  for (const Slot& slot : of_sessions_)
    std::ranges::copy(slot.segment.of_sessions, std::back_inserter(past.of_sessions));
  past.has_sessions_since = dropped_until_;
  past.last_forgotten = std::max(last_dropped_, past.events.empty() ? 0 : past.events.front().sequence - 1);
}

void EventStore::flush() {
  store_session_events();
  if (const auto first_changed = cell_.events.take_first_changed()) store_site_events(*first_changed);
  store_events_of_no_customer();
  if (cell_.events.take_patch_news()) store_patch_runs();
  store_incidents();
}

void EventStore::store_events_of_no_customer() {
  const std::deque<Event>& events = cell_.events.of_site();
  const uint64_t stored =
      of_no_customer_.empty() ? 0 : of_no_customer_.back().segment.of_no_customer.back().sequence;
  for (auto next = std::ranges::upper_bound(events, stored, {}, &Event::sequence); next != events.end();) {
    if (of_no_customer_.empty() ||
        std::ssize(of_no_customer_.back().segment.of_no_customer) >= kEventsInSegment) {
      if (of_no_customer_.size() > Events::kKeptOfSite / kEventsInSegment) {
        release(of_no_customer_.front().number);
        of_no_customer_.pop_front();
      }
      of_no_customer_.push_back({take_number()});
    }
    auto& [number, segment] = of_no_customer_.back();
    while (next != events.end() && std::ssize(segment.of_no_customer) < kEventsInSegment)
      segment.of_no_customer.push_back(*next++);
    write(number, segment);
  }
}

void EventStore::store_patch_runs() {
  if (!of_patches_) of_patches_ = {take_number()};
  of_patches_->segment.patch_runs = cell_.events.patch_runs();
  write(of_patches_->number, of_patches_->segment);
}

void EventStore::store_site_events(uint64_t first_changed) {
  const std::deque<Event>& events = cell_.events.recent();
  if (of_site_.empty() || of_site_.back().first == 0)
    of_site_.push_back({next_number_++, cell_.events.last_restored() + 1});
  first_changed = std::max(first_changed, cell_.events.last_restored() + 1);
  size_t index = of_site_.size() - 1;
  while (index > 0 && of_site_[index].first > first_changed) --index;
  for (auto next = std::ranges::lower_bound(events, of_site_[index].first, {}, &Event::sequence);
       next != events.end(); ++index) {
    const auto first = next;
    next += std::min(kEventsInSegment, events.end() - next);
    if (index == of_site_.size()) of_site_.push_back({next_number_++, first->sequence});
    EventSegment segment{.events = {first, next}};
    write(of_site_[index].number, segment);
  }
  if (of_site_.size() <= kSiteSegments) return;
  for (; of_site_.size() > kSiteSegments; of_site_.pop_front())
    cell_.ledger.erase(keys::events(of_site_.front().number));

  // The numbers in use stay close together, as the last release erases every one from the lowest on.
  const uint64_t lowest = of_site_.front().number;
  free_numbers_.erase(free_numbers_.begin(), free_numbers_.lower_bound(lowest));
  const auto move_up = [&](Slot& slot) {
    if (slot.number >= lowest) return;
    cell_.ledger.erase(keys::events(std::exchange(slot.number, take_number())));
    cell_.ledger.put(keys::events(slot.number), slot.segment);
  };
  std::ranges::for_each(of_sessions_, move_up);
  std::ranges::for_each(of_no_customer_, move_up);
  if (of_patches_) move_up(*of_patches_);
  for (auto& [id, slot] : of_incidents_) move_up(slot);
}

void EventStore::store_session_events() {
  const uint64_t last = cell_.events.last();
  std::vector<SessionEvent> news = cell_.events.number_reported();
  if (cell_.events.last() == last) return;
  if (of_sessions_.empty()) of_sessions_.push_back({take_number()});
  size_t changed = 1;  // even with no news, as it tells of the last number
  for (SessionEvent& each : news) {
    if (std::ssize(of_sessions_.back().segment.of_sessions) >= kEventsInSegment) {
      for (; of_sessions_.size() >= kSessionSegments; of_sessions_.pop_front()) {
        for (const SessionEvent& dropped : of_sessions_.front().segment.of_sessions)
          last_dropped_ = dropped.event.sequence;
        dropped_until_ = changed < kSessionSegments ? of_sessions_.front().segment.written_at : cell_.now();
        release(of_sessions_.front().number);
      }
      of_sessions_.push_back({take_number()});
      ++changed;
    }
    of_sessions_.back().segment.of_sessions.push_back(std::move(each));
  }
  for (auto slot = of_sessions_.rbegin(); slot != of_sessions_.rend() && changed > 0; ++slot, --changed)
    write(slot->number, slot->segment);
}

void EventStore::store_incidents() {
  const Time now = cell_.now();
  Incidents& incidents = cell_.incidents;
  if (now < store_incidents_at_ && !incidents.are_awaited() && !cell_.ledger.is_resigning()) return;
  store_incidents_at_ = now;
  for (const uint64_t id : incidents.take_changed()) {
    const auto incident = std::ranges::find(incidents.all(), id, &Incident::id);
    if (incident == incidents.all().end()) {
      if (const auto slot = of_incidents_.extract(id)) release(slot.mapped().number);
      continue;
    }
    incidents.date(now, options_.wall_clock_ms());
    if (!of_incidents_.contains(id)) of_incidents_[id].number = take_number();
    Slot& slot = of_incidents_[id];
    slot.segment.incident = *incident;
    write(slot.number, slot.segment);
    store_incidents_at_ += std::ssize(incident->victims) * kRestPerVictim;
  }
}

void EventStore::write(uint64_t number, EventSegment& segment) {
  segment.unix_ms = options_.wall_clock_ms();
  segment.written_at = cell_.now();
  segment.last = cell_.events.last();
  segment.last_dropped = last_dropped_;
  segment.dropped_until = dropped_until_;
  cell_.ledger.put(keys::events(number), segment);
}

uint64_t EventStore::take_number() {
  return free_numbers_.empty() ? next_number_++ : free_numbers_.extract(free_numbers_.begin()).value();
}

void EventStore::release(uint64_t number) {
  cell_.ledger.erase(keys::events(number));
  free_numbers_.insert(number);
}

}  // namespace perch::controller

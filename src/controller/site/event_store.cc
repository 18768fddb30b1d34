#include "controller/site/event_store.h"

namespace perch::controller {
namespace {

constexpr ptrdiff_t kEventsInSegment = 64;
constexpr uint64_t kSegments = Events::kKept / kEventsInSegment + 1;

struct Segment {
  int64_t unix_ms = 0;
  Time written_at{};  // the same moment, by the clock that dates the events
  std::vector<Event> events;
};

}  // namespace

EventStore::EventStore(Cell& cell, const Options& options, const Stored& stored)
    : cell_(cell), options_(options) {
  if (stored.events.empty()) return;
  const Time now = cell.now();
  const int64_t unix_ms = options.wall_clock_ms();
  std::deque<Event> earlier;
  for (const auto& [number, value] : stored.events) {
    Segment segment = decode<Segment>(value).value_or(Segment{});
    for (Event& event : segment.events) {
      event.at = now - (unix_ms - segment.unix_ms) * 1ms - (segment.written_at - event.at);
      earlier.push_back(std::move(event));
    }
  }
  // The controllers' clocks may differ, but the order of the events is known.
  Time latest = now;
  for (auto event = earlier.rbegin(); event != earlier.rend(); ++event)
    latest = event->at = std::min(event->at, latest);
  cell.events.restore(std::move(earlier));
  oldest_segment_ = stored.events.begin()->first;
  open_segment_ = stored.events.rbegin()->first + 1;
  sealed_through_ = written_through_ = cell.events.last_restored();
}

void EventStore::flush() {
  const std::deque<Event>& events = cell_.events.recent();
  if (events.empty() || events.back().sequence == written_through_) return;
  written_through_ = events.back().sequence;
  for (auto next = std::ranges::upper_bound(events, sealed_through_, {}, &Event::sequence);
       next != events.end();) {
    const auto first = next;
    next += std::min(kEventsInSegment, events.end() - next);
    cell_.ledger.put(keys::events(open_segment_),
                     Segment{options_.wall_clock_ms(), cell_.now(), {first, next}});
    if (next - first < kEventsInSegment) break;
    sealed_through_ = std::prev(next)->sequence;
    ++open_segment_;
  }
  while (open_segment_ - oldest_segment_ >= kSegments) cell_.ledger.erase(keys::events(oldest_segment_++));
}

}  // namespace perch::controller

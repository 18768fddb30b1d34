#include "controller/site/events.h"

#include "bgp/session_change.h"

namespace perch::controller {
namespace {

constexpr size_t kLookBack = 500;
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
  if (recent_.size() >= kKept) recent_.pop_front();
  recent_.push_back(std::move(event));
}

void Events::restore(std::deque<Event> earlier) {
  last_ = last_restored_ = earlier.empty() ? 0 : earlier.back().sequence;
  for (Event& own : recent_) {
    own.sequence = ++last_;
    earlier.push_back(std::move(own));
  }
  recent_ = std::move(earlier);
}

// A group that has grown is news again. The owner's log has each change, so none is logged here.
void Events::add_of_sessions(Time now, const Customer& customer, const proto::SessionEvents& reported) {
  for (const proto::SessionEvents::Event& each : reported.events()) {
    std::vector<SessionEvent>& kept = of_sessions_[customer.id];
    const auto known = std::ranges::find(kept, each.id(), &SessionEvent::id);
    if (known != kept.end() && known->peers >= each.peers()) continue;
    if (known != kept.end()) kept.erase(known);
    if (kept.size() == kKeptOfSessions) kept.erase(kept.begin());

    const std::string peer = each.peer().substr(0, kMaxTextBytes);
    Event event{
        .kind = std::string(name_of(static_cast<bgp::ChangeKind>(each.kind()))),
        .customer = customer.name(),
        .message = each.peers() > 1 ? fmt::format("{} and {} more", peer, each.peers() - 1) : peer,
        .cause = each.reason().substr(0, kMaxTextBytes),
        .sequence = ++last_,
        .at = now - static_cast<int64_t>(std::min<uint64_t>(each.age_ms(), kGreatestAge / 1ms)) * 1ms};
    kept.push_back({std::move(event), each.id(), name_of(static_cast<bgp::Initiator>(each.initiator())), peer,
                    each.peers(), !each.is_repeated()});
  }
}

void Events::add_pause(const std::string& customer, Duration pause) {
  const auto oldest = recent_.rbegin() + static_cast<ptrdiff_t>(std::min(recent_.size(), kLookBack));
  for (auto event = recent_.rbegin(); event != oldest; ++event) {
    if (event->customer != customer || (event->seat == Seat::shadow && event->kind != "handover")) continue;
    if (event->kind == "moved" && event->seat == Seat::owner) event->pause = pause;
    return;
  }
}

}  // namespace perch::controller

#include "tcp/flight.h"

#include "base/check.h"

namespace perch::tcp {
namespace {

// The allowance for reordering, in transmissions and in time, whichever is used up first.
constexpr uint64_t kReorderingSegments = 3;
Duration reordering_time(const RoundTrip& round_trip) { return round_trip.smoothed() * 5 / 4 + 1ms; }

bool sacked(Range range, const SackBlocks& sacks) {
  return std::ranges::any_of(sacks, [&](const Range& block) {
    return block.begin < block.end && range.begin.within(block.begin, block.end) &&
           range.end.within(block.begin, block.end);
  });
}

}  // namespace

std::optional<Range> Flight::oldest_if_lost() const {
  if (empty() || segments_.front().fate != Fate::lost) return std::nullopt;
  return segments_.front().range;
}

void Flight::add(Time now, Range range) {
  count(segments_.emplace_back(Sent{range, now, ++transmissions_}), +1);
}

Range Flight::resend(Time now, uint32_t mss, bool ends_with_fin) {
  auto sent = std::ranges::find(segments_, Fate::lost, &Sent::fate);
  PERCH_CHECK(sent != segments_.end());
  const bool has_fin = ends_with_fin && sent + 1 == segments_.end();
  if (sent->range.end - sent->range.begin > mss + (has_fin ? 1 : 0)) {
    sent->resent = true;  // so that the rest is not timed
    Sent first = *sent;
    first.range.end = sent->range.begin = first.range.begin + mss;
    sent = segments_.insert(sent, first);
  }
  set_fate(*sent, Fate::in_network);
  *sent = {sent->range, now, ++transmissions_, Fate::in_network, true};
  return sent->range;
}

uint32_t Flight::acknowledge(Time now, Sequence ack, const SackBlocks& sacks, RoundTrip& round_trip) {
  std::optional<Sent> newest;
  uint32_t longest = 0;
  for (Sent& sent : segments_) {
    const bool cumulative = sent.range.end <= ack;
    if (!cumulative && sacks.empty()) break;
    if (sent.fate == Fate::arrived || !(cumulative || sacked(sent.range, sacks))) continue;
    set_fate(sent, Fate::arrived);
    longest = std::max(longest, sent.range.end - sent.range.begin);
    if (!newest || sent.number > newest->number) newest = sent;
  }

  segments_.erase(segments_.begin(),
                  std::ranges::find_if(segments_, [&](const Sent& sent) { return sent.range.end > ack; }));
  if (!empty() && segments_.front().range.begin < ack) {
    count(segments_.front(), -1);
    segments_.front().range.begin = ack;
    count(segments_.front(), +1);
  }

  if (!newest) return 0;
  if (!newest->resent) round_trip.add(now - newest->time);
  // An answer that comes too soon after a retransmission is to the original (RFC 8985, 6.2).
  if (!newest->resent || now - newest->time >= round_trip.least() / 2)
    newest_arrived_ = std::max(newest_arrived_, newest->number);
  return longest;
}

bool Flight::detect_losses(Time now, const RoundTrip& round_trip) {
  const uint32_t before = lost_bytes_;
  for (Sent& sent : segments_) {
    if (ends_search(sent)) break;
    if (overtaken(sent) && (newest_arrived_ - sent.number >= kReorderingSegments ||
                            now >= sent.time + reordering_time(round_trip)))
      set_fate(sent, Fate::lost);
  }
  return lost_bytes_ != before;
}

Time Flight::next_loss(const RoundTrip& round_trip) const {
  Time first = kNever;
  for (const Sent& sent : segments_) {
    if (ends_search(sent)) break;
    if (overtaken(sent)) first = std::min(first, sent.time + reordering_time(round_trip));
  }
  return first;
}

void Flight::lose_first() {
  if (!empty()) set_fate(segments_.front(), Fate::lost);
}

void Flight::lose_last() {
  const auto last = std::find_if(segments_.rbegin(), segments_.rend(),
                                 [](const Sent& sent) { return sent.fate != Fate::arrived; });
  if (last != segments_.rend()) set_fate(*last, Fate::lost);
}

void Flight::lose_all() {
  for (Sent& sent : segments_) {
    sent.resent |= sent.fate == Fate::arrived;  // so that its next SACK is not timed
    set_fate(sent, Fate::lost);
  }
}

bool Flight::covers(Range range, uint32_t longest) const {
  for (const Sent& sent : segments_) {
    if (sent.range.begin != range.begin || !sent.range.end.within(range.begin + 1, range.begin + longest))
      return false;
    range.begin = sent.range.end;
  }
  return range.begin == range.end;
}

void Flight::set_fate(Sent& sent, Fate fate) {
  count(sent, -1);
  sent.fate = fate;
  count(sent, +1);
}

void Flight::count(const Sent& sent, int sign) {
  const uint32_t change = static_cast<uint32_t>(sign) * (sent.range.end - sent.range.begin);
  if (sent.fate == Fate::in_network) in_network_bytes_ += change;
  if (sent.fate == Fate::lost) lost_bytes_ += change;
}

void Flight::recount() {
  in_network_bytes_ = lost_bytes_ = 0;
  for (const Sent& sent : segments_) count(sent, +1);
}

}  // namespace perch::tcp

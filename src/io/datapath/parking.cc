#include "io/datapath/parking.h"

#include <absl/container/flat_hash_set.h>

#include "wire/ethernet.h"
#include "wire/icmp.h"
#include "wire/mpls.h"

namespace perch::io {
namespace {

constexpr size_t kMostBlocks = 2048;  // 64 MB
constexpr size_t kSpareBlocks = 32;
constexpr size_t kLeastPlaces = 8;
constexpr size_t kMostPlaces = 16 << 10;  // bounds the work of a recall

// Reclaims are a stand-in apart, and recalls a spell of whole frames, so this many outlast any packet that a
// host keeps.
constexpr size_t kReclaimsRemembered = 256;

constexpr Duration kTurnedAway = 250ms;
constexpr Duration kLongestAwaited = 50ms;  // the head or its answer may be lost

constexpr Duration kWholeAfterRecall = 20ms;
constexpr uint8_t kMostDoublings = 7;
constexpr Duration kRecursWithin = 50ms;  // of parking again; rarer recalls cost less than whole frames

}  // namespace

bool ParkingLot::open_block() {
  if (open_ != nullptr && open_->frames == 0) free_.push_back(open_);
  open_ = nullptr;
  if (free_.empty()) {
    if (blocks_.size() == kMostBlocks) return false;
    free_.push_back(blocks_.emplace_back(std::make_unique_for_overwrite<Block>()).get());
  }
  open_ = free_.back();
  open_->used = 0;
  free_.pop_back();
  return true;
}

void ParkingLot::trim() {
  if (free_.size() <= kSpareBlocks) return;
  const auto kept = free_.begin() + static_cast<ptrdiff_t>((free_.size() - kSpareBlocks + 1) / 2);
  const absl::flat_hash_set<const Block*> coldest(free_.begin(), kept);
  free_.erase(free_.begin(), kept);
  std::erase_if(blocks_, [&](const auto& block) { return coldest.contains(block.get()); });
}

bool Parked::make_room(ParkingLot& lot) {
  if (places_.size() < kMostPlaces) {
    resize(std::max(kLeastPlaces, 2 * places_.size()));
    return true;
  }
  // If later frames have left, the oldest will not be asked for any more.
  if (!has_overtaken_frames()) return false;
  remove(lot, wire::Ticket{first_});
  return true;
}

void Parked::resize(size_t places) {
  std::vector<ParkingLot::Place> ring(places);
  for (uint32_t at = first_; at != next_; ++at) ring[at & (places - 1)] = place(at);
  places_ = std::move(ring);
}

void Parked::turn_away(Time now) {
  turned_away_until_ = now + kTurnedAway;
  awaited_until_ = now + kLongestAwaited;
}

void Parked::want_whole(Time now) {
  const bool recurs = whole_until_ != Time{} && now < whole_until_ + kRecursWithin;
  recurrences_ = recurs ? std::min<uint8_t>(recurrences_ + 1, kMostDoublings) : 0;
  whole_until_ = now + kWholeAfterRecall * (1 << recurrences_);
}

void Parked::note_reclaimed(Tickets tickets) {
  if (reclaimed_.size() == kReclaimsRemembered) reclaimed_.erase(reclaimed_.begin());
  reclaimed_.push_back(tickets);
}

// If the fabric has reordered them, the host may have kept a whole frame behind the one that it refuses.
void Parked::note_recalled(uint32_t from) {
  for (uint32_t at = from; at != next_; ++at) {
    if (find(wire::Ticket{at}) == nullptr) continue;
    const bool follows = !reclaimed_.empty() && reclaimed_.back().first + reclaimed_.back().count == at;
    follows ? void(++reclaimed_.back().count) : note_reclaimed({at, 1});
  }
}

bool Parked::was_reclaimed(wire::Ticket ticket) const {
  return std::ranges::any_of(reclaimed_,
                             [ticket](Tickets each) { return raw(ticket) - each.first < each.count; });
}

void Parked::sweep(ParkingLot& lot) {
  // Long before the tickets wrap round.
  std::erase_if(reclaimed_, [this](Tickets each) { return next_ - each.first > UINT32_MAX / 2; });
  while (first_ != next_ && static_cast<int32_t>(swept_ - first_) > 0) remove(lot, wire::Ticket{first_});
  if (std::exchange(swept_, next_) == next_) {
    resize(0);
  } else if (places_.size() > kLeastPlaces && next_ - first_ < places_.size() / 4) {
    resize(places_.size() / 2);
  }
}

size_t head_bytes(Bytes frame, bool from_core) {
  constexpr size_t kPortBytes = 4;
  const size_t packet_at = wire::kEthernetHeaderBytes + (from_core ? wire::kMplsInUdpBytes : 0);
  if (frame.size() <= packet_at) return frame.size();
  const Family family = frame[packet_at] >> 4 == 6 ? Family::ipv6 : Family::ipv4;
  const size_t header_bytes = wire::ip_header_bytes(family);
  if (frame.size() <= packet_at + header_bytes) return frame.size();
  // An ICMP error takes its path by the ports of the packet that it quotes.
  const wire::Protocol protocol{frame[packet_at + (family == Family::ipv4 ? 9 : 6)]};
  const size_t quote_bytes =
      protocol == wire::icmp_protocol(family) ? wire::kIcmpHeaderBytes + header_bytes : 0;
  return std::min(frame.size(), packet_at + header_bytes + quote_bytes + kPortBytes);
}

}  // namespace perch::io

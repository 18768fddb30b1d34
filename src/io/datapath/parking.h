#pragma once

// A host needs only a packet's headers to forward it, and the packet then leaves by the gate that it came
// through. So the gate keeps the frame and sends the host its *head*. The host answers with a *splice*: new
// headers, to be put in front of the rest.
//
// For some packets the host does need it all: to quote, answer, fragment or keep them. It then *refuses* the
// head, and with it every later one of that series. The gate *recalls* the customer's frames from that one
// on, and sends them again, so they keep their order. Their heads are now the whole frame, and so are that
// customer's next ones for a while, and for longer each time that this recurs. A stand-in is sent no others.
// The answer to a whole head is whatever comes of the frame, or an empty splice if nothing does.
//
// When the customer's packets go to another host from now on, as when the owner falls silent, the gate
// *reclaims* the frames that have had no answer, and sends them there first. A frame leaves the lot only
// once, so a late answer finds nothing. That is why a host's crash delays packets and loses none.
//
// More can come of a frame than its answer: further fragments, or the packet itself once its next hop is
// resolved. These *sequels* name the ticket too, and leave unless it was reclaimed or recalled.
//
// The next gate would not know that. So a host says when it keeps a packet, and the gate *grants* it if that
// answer finds the frame still here. Only a granted packet may leave by another gate. In case it is the
// owner that fails, the gate keeps a copy; see granted_frames.h.
//
// A stand-in cannot resolve a next hop. It *defers* such a frame, and the gate keeps that for the owner.
//
// With no room left, frames travel without being parked for a while. They first wait until the host has
// answered for those that are parked, or they would overtake any that it refuses.
//
// Tickets are counted by customer, so no answer can name another customer's frame.

#include <memory>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/time.h"
#include "wire/frame.h"
#include "wire/head.h"

namespace perch::io {

// The memory of all parked frames. A block is filled once and used again when its last frame has left, the
// latest first, as that is still in the cache.
class ParkingLot {
 public:
  struct Block {
    uint32_t frames = 0;
    uint32_t used = 0;
    std::array<uint8_t, (32 << 10) - 8> bytes;
  };

  struct Place {
    Block* block = nullptr;  // null once the frame has left
    uint16_t offset = 0;
    uint16_t size = 0;
    wire::Port port;
    uint32_t since_ms = 0;  // wraps round

    [[nodiscard]] Bytes bytes() const { return Bytes(block->bytes).subspan(offset, size); }
    [[nodiscard]] wire::Frame frame() const { return {port, bytes()}; }
  };

  ParkingLot() = default;
  ParkingLot(const ParkingLot&) = delete;

  // False if there is no room.
  bool put(const wire::Frame& frame, Place& place) {
    const size_t size = frame.bytes.size();
    if ((open_ == nullptr || open_->used + size > open_->bytes.size()) && !open_block()) [[unlikely]]
      return false;
    place.block = open_;
    place.offset = static_cast<uint16_t>(open_->used);
    place.size = static_cast<uint16_t>(size);
    place.port = frame.port;
    std::memcpy(&open_->bytes[open_->used], frame.bytes.data(), size);
    open_->used += size;
    ++open_->frames;
    return true;
  }

  // The bytes stay until the next put().
  void vacate(Place& place) {
    Block* block = std::exchange(place.block, nullptr);
    if (--block->frames == 0 && block != open_) [[unlikely]]
      free_.push_back(block);
  }

  // Gives back what a burst took.
  void trim();
  [[nodiscard]] size_t bytes() const { return blocks_.size() * sizeof(Block); }

 private:
  bool open_block();

  Block* open_ = nullptr;
  std::vector<Block*> free_;
  std::vector<std::unique_ptr<Block>> blocks_;
};

// One customer's parked frames.
class Parked {
 public:
  [[nodiscard]] bool is_welcome(Time now) const { return now >= turned_away_until_; }
  [[nodiscard]] bool is_wanted_whole(Time now) const { return now < whole_until_; }
  [[nodiscard]] bool is_in_use() const { return !places_.empty(); }

  // Whether a frame that is not parked must wait for the answer to the last head.
  [[nodiscard]] bool awaits_answer(Time now) const {
    return now < awaited_until_ && find(wire::Ticket{next_ - 1}) != nullptr;
  }

  // The heads that the host has yet to come to.
  [[nodiscard]] uint32_t unanswered() const { return next_ - first_unanswered(); }

  // Whether the last head is unanswered, and was sent within that time.
  [[nodiscard]] bool has_head_younger_than(Time now, Duration age) const {
    const ParkingLot::Place* last = find(wire::Ticket{next_ - 1});
    return last != nullptr && (ms_of(now) - last->since_ms) * 1ms < age;
  }

  // Nothing if there is no room.
  std::optional<wire::Head> park(Time now, ParkingLot& lot, const wire::Frame& frame) {
    const bool has_place = next_ - first_ < places_.size() || make_room(lot);
    if (!has_place || !lot.put(frame, place(next_))) [[unlikely]] {
      turn_away(now);
      return std::nullopt;
    }
    place(next_).since_ms = ms_of(now);
    return wire::Head{wire::Ticket{next_++}, series_, static_cast<uint16_t>(frame.bytes.size())};
  }

  // Null if it has left.
  [[nodiscard]] const ParkingLot::Place* find(wire::Ticket ticket) const {
    if (raw(ticket) - first_ >= next_ - first_) return nullptr;
    const ParkingLot::Place& found = places_[raw(ticket) & (places_.size() - 1)];
    return found.block == nullptr ? nullptr : &found;
  }

  // Start to fetch what park() writes and what find() reads.
  void prefetch_next() const { prefetch(wire::Ticket{next_}); }
  void prefetch(wire::Ticket ticket) const {
    if (is_in_use()) prefetch_line(&places_[raw(ticket) & (places_.size() - 1)]);
  }

  // Of a frame that find() finds.
  void remove(ParkingLot& lot, wire::Ticket ticket) {
    lot.vacate(place(raw(ticket)));
    if (static_cast<int32_t>(raw(ticket) - latest_left_) > 0) latest_left_ = raw(ticket);
    while (first_ != next_ && place(first_).block == nullptr) ++first_;
  }

  // Gives `visit` that frame and all later ones, in order, and begins a new series.
  void recall(Time now, ParkingLot& lot, wire::Ticket from, auto visit) {
    note_recalled(raw(from));
    take(lot, raw(from), [&](const ParkingLot::Place& found) { visit(found.frame()); });
    want_whole(now);
  }

  // The same for the frames behind the last that left, as any before it would now be out of order. Those that
  // have been here for over `max_age` are of no use any more.
  void reclaim(Time now, ParkingLot& lot, Duration max_age, auto visit) {
    const uint32_t from = first_unanswered();
    if (from != next_) note_reclaimed({from, next_ - from});
    take(lot, from, [&](const ParkingLot::Place& found) {
      if ((ms_of(now) - found.since_ms) * 1ms <= max_age) visit(found.frame());
    });
  }

  [[nodiscard]] bool was_reclaimed(wire::Ticket ticket) const;

  // Gives up on the frames that were here at the last call already: their heads or the answers were lost.
  void sweep(ParkingLot& lot);

 private:
  struct Tickets {
    uint32_t first = 0;
    uint32_t count = 0;
  };

  ParkingLot::Place& place(uint32_t ticket) { return places_[ticket & (places_.size() - 1)]; }
  static uint32_t ms_of(Time time) { return static_cast<uint32_t>(time.time_since_epoch() / 1ms); }
  [[nodiscard]] bool has_overtaken_frames() const { return latest_left_ - first_ < next_ - first_; }
  [[nodiscard]] uint32_t first_unanswered() const {
    return has_overtaken_frames() ? latest_left_ + 1 : first_;
  }

  void take(ParkingLot& lot, uint32_t from, auto visit) {
    if (from == next_) return;
    for (uint32_t at = from; at != next_; ++at) {
      if (const ParkingLot::Place* found = find(wire::Ticket{at})) {
        visit(*found);
        remove(lot, wire::Ticket{at});
      }
    }
    ++series_;
  }

  void note_reclaimed(Tickets tickets);
  void note_recalled(uint32_t from);
  bool make_room(ParkingLot& lot);
  void resize(size_t places);
  void turn_away(Time now);
  void want_whole(Time now);

  std::vector<ParkingLot::Place> places_;  // a ring, by ticket; its size is a power of two
  Time whole_until_{};
  Time turned_away_until_{};
  Time awaited_until_{};
  uint32_t first_ = 0;  // tickets wrap round
  uint32_t next_ = 0;
  uint32_t latest_left_ = first_ - 1;  // the highest ticket that has left
  uint32_t swept_ = 0;                 // next_ at the last sweep
  uint8_t series_ = 0;
  uint8_t recurrences_ = 0;
  std::vector<Tickets> reclaimed_;  // oldest first
};

// How much of a frame its host is sent: through the ports, if the packet is what most are.
size_t head_bytes(Bytes frame, bool from_core);

}  // namespace perch::io

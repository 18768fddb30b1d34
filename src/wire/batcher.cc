#include "wire/batcher.h"

#include "base/check.h"

namespace perch::wire {
namespace {

constexpr size_t kMemoryBytes = 1 << 20;

}  // namespace

Batcher::Batcher(size_t bundle_bytes, Send send)
    : bundle_bytes_(std::min(bundle_bytes, kMaxDatagramBytes)),
      send_(std::move(send)),
      memory_(kMemoryBytes) {
  datagrams_.reserve(kMaxDatagrams);
}

MutableBytes Batcher::add_datagram(Endpoint to, size_t size, uint8_t traffic_class) {
  return begin_datagram(to, size, size, traffic_class);
}

void Batcher::set_flow(uint64_t hash) {
  datagrams_.back().flow_port = Datagram::flow_port_for(hash);
  flows_.back() = hash % kFlowSlots;
  places_.resize(kFlowSlots);
}

// Each peer's go together, the peers in the order of their first. A datagram of no known flow has a turn to
// itself, which none passes. One that is larger than the last of its flow takes that flow's next turn.
void Batcher::sort() {
  constexpr int kIndexBits = 10;
  constexpr int kTurnBits = 12;
  static_assert(kMaxDatagrams <= 1 << kIndexBits && 2 * kMaxDatagrams + 1 < 1 << kTurnBits);
  peers_.clear();
  order_.clear();
  uint16_t last_turn = 0;
  uint16_t open_turn = 1;
  for (size_t i = 0; i < datagrams_.size(); ++i) {
    const uint64_t peer = std::ranges::find(peers_, datagrams_[i].peer) - peers_.begin();
    if (peer == peers_.size()) peers_.push_back(datagrams_[i].peer);
    Place place{.size = static_cast<uint16_t>(datagrams_[i].bytes.size())};
    if (flows_[i] == kNoFlow) {
      place.turn = last_turn + 1;
      open_turn = place.turn + 1;
    } else {
      Place& last = places_[flows_[i]];
      place.turn = std::max<uint16_t>(open_turn, last.turn + (place.size > last.size ? 1 : 0));
      last = place;
    }
    last_turn = std::max(last_turn, place.turn);
    order_.push_back(((peer << kTurnBits | place.turn) << 16 | (UINT16_MAX - place.size)) << kIndexBits | i);
  }
  std::ranges::sort(order_);
  sorted_.clear();
  for (const uint64_t key : order_) sorted_.push_back(datagrams_[key % (1 << kIndexBits)]);
  for (const uint16_t flow : flows_) {
    if (flow != kNoFlow) places_[flow] = {};
  }
}

void Batcher::flush() {
  if (datagrams_.empty()) return;
  sort();
  send_(sorted_);
  for (const Datagram& sent : datagrams_) recent_[slot_of(sent.peer, sent.traffic_class)] = nullptr;
  datagrams_.clear();
  flows_.clear();
  open_bundles_.erase(open_bundles_.begin(), open_bundles_.end());  // unlike clear(), keeps the memory
  used_ = 0;
}

void Batcher::close_bundle(Endpoint to, uint8_t traffic_class) {
  open_bundles_.erase({to, precedence_of(traffic_class)});
  recent_[slot_of(to, traffic_class)] = nullptr;
}

Datagram& Batcher::bundle_with_room(Endpoint to, Bytes header, size_t size, size_t limit,
                                    uint8_t traffic_class) {
  const std::pair key{to, precedence_of(traffic_class)};
  const auto open = open_bundles_.find(key);
  if (open != open_bundles_.end() && open->second->bytes.size() + size <= limit) return *open->second;
  if (open != open_bundles_.end()) pad(*open->second, limit);
  const MutableBytes room =
      begin_datagram(to, header.size(), std::max(bundle_bytes_, header.size() + size), traffic_class);
  std::ranges::copy(header, room.begin());
  open_bundles_[key] = &datagrams_.back();
  return datagrams_.back();
}

void Batcher::pad(Datagram& bundle, size_t limit) {
  const size_t used = bundle.bytes.size();
  if (used >= limit || used < limit / 4 * 3) return;
  bundle.bytes = {bundle.bytes.data(), limit};
  std::ranges::fill(writable(bundle).subspan(used), 0);
}

MutableBytes Batcher::begin_datagram(Endpoint to, size_t size, size_t capacity, uint8_t traffic_class) {
  PERCH_CHECK(capacity <= kMaxDatagramBytes);
  if (datagrams_.size() == kMaxDatagrams || used_ + capacity > memory_.size()) flush();
  const MutableBytes room = MutableBytes(memory_).subspan(used_, size);
  used_ += capacity;
  datagrams_.push_back({to, room, traffic_class});
  flows_.push_back(kNoFlow);
  return room;
}

}  // namespace perch::wire

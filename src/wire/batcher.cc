#include "wire/batcher.h"

#include "base/check.h"

namespace perch::wire {
namespace {

constexpr size_t kMemoryBytes = 1 << 20;

// Each peer's go together, the peers in the order of their first. They lie in memory as they were begun.
void group_by_peer(std::vector<Datagram>& datagrams) {
  for (auto run = datagrams.begin(); run != datagrams.end();) {
    const auto rest = std::partition(run, datagrams.end(),
                                     [peer = run->peer](const Datagram& d) { return d.peer == peer; });
    const auto by_age = [](const Datagram& d) { return d.bytes.data(); };
    std::ranges::sort(run, rest, {}, by_age);
    if (rest != datagrams.end())
      std::iter_swap(rest, std::ranges::min_element(rest, datagrams.end(), {}, by_age));
    run = rest;
  }
}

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

void Batcher::flush() {
  if (datagrams_.empty()) return;
  group_by_peer(datagrams_);
  send_(datagrams_);
  for (const Datagram& sent : datagrams_) recent_[slot_of(sent.peer, sent.traffic_class)] = nullptr;
  datagrams_.clear();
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
  return room;
}

}  // namespace perch::wire

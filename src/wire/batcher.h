#pragma once

#include <functional>

#include <absl/container/flat_hash_map.h>

#include "base/datagram.h"

namespace perch::wire {

// Builds outgoing datagrams in place and hands them over together, as sendmmsg wants them. The memory is
// taken once; when it runs out, the batch is sent early. Room that is handed out must be filled before the
// next call. What is added for one destination leaves in that order, if it is all added the same way and, in
// bundles, with one IP precedence.
//
// The kernel takes a run of equal datagrams for one destination at little more than the cost of one. So they
// leave grouped by destination, and a bundle that is nearly full, and has another behind it, is padded.
class Batcher {
 public:
  using Send = std::function<void(std::span<const Datagram>)>;  // the bytes last only for the call

  static constexpr size_t kMaxDatagramBytes = 65507;
  static constexpr size_t kMaxDatagrams = 1024;  // in one batch; the limit of sendmmsg

  Batcher(size_t bundle_bytes, Send send);

  // A datagram of its own.
  MutableBytes add_datagram(Endpoint to, size_t size, uint8_t traffic_class = 0);

  // For the datagram that has just been added. It chooses the source port, and lets datagrams of different
  // flows change places, so that those of one size leave together.
  void set_flow(uint64_t hash);

  // A place in the open bundle for `to`. If there is none, or it would pass `bundle_bytes` or `limit`, a
  // new one is begun with `header`. An entry too large for any bundle travels in one of its own.
  // Each IP precedence has its own open bundle, whose traffic class is that of its first entry.
  MutableBytes add_to_bundle(Endpoint to, Bytes header, size_t size, size_t limit = kMaxDatagramBytes,
                             uint8_t traffic_class = 0) {
    limit = std::min(limit, bundle_bytes_);
    Datagram*& bundle = recent_[slot_of(to, traffic_class)];
    if (bundle == nullptr || bundle->peer != to || bundle->bytes.size() + size > limit) [[unlikely]]
      bundle = &bundle_with_room(to, header, size, limit, traffic_class);
    const size_t used = bundle->bytes.size();
    bundle->bytes = {bundle->bytes.data(), used + size};
    return writable(*bundle).subspan(used);
  }

  // What is added for `to` with that precedence from now on leaves after all that has been.
  void close_bundle(Endpoint to, uint8_t traffic_class);

  [[nodiscard]] size_t bundle_bytes() const { return bundle_bytes_; }

  // For Send to put the last touches to a datagram.
  MutableBytes writable(const Datagram& datagram) {
    return MutableBytes(memory_).subspan(static_cast<size_t>(datagram.bytes.data() - memory_.data()),
                                         datagram.bytes.size());
  }

  void flush();
  [[nodiscard]] bool empty() const { return datagrams_.empty(); }

 private:
  static constexpr size_t kRecent = 64;
  static constexpr size_t kPrecedences = 8;

  static constexpr size_t kFlowSlots = 2048;
  static constexpr uint16_t kNoFlow = kFlowSlots;

  // Datagrams leave by turn, and within a turn from the largest to the smallest.
  struct Place {
    uint16_t turn = 0;
    uint16_t size = 0;
  };

  static size_t precedence_of(uint8_t traffic_class) { return traffic_class >> 5; }
  static size_t slot_of(Endpoint to, uint8_t traffic_class) {
    return precedence_of(traffic_class) * kRecent + (to.address.value + to.port * 7u) % kRecent;
  }

  Datagram& bundle_with_room(Endpoint to, Bytes header, size_t size, size_t limit, uint8_t traffic_class);
  void sort();
  void pad(Datagram& bundle, size_t limit);
  MutableBytes begin_datagram(Endpoint to, size_t size, size_t capacity, uint8_t traffic_class);

  size_t bundle_bytes_;
  Send send_;
  Buffer memory_;
  size_t used_ = 0;
  std::vector<Datagram> datagrams_;                                           // never reallocated
  absl::flat_hash_map<std::pair<Endpoint, size_t>, Datagram*> open_bundles_;  // by peer and precedence
  std::array<Datagram*, kPrecedences * kRecent> recent_{};  // some of those, found without hashing

  std::vector<uint16_t> flows_;  // in step with datagrams_: a slot of `places_`, or kNoFlow

  // For sort().
  std::vector<Place> places_;  // of each flow's last datagram
  std::vector<Endpoint> peers_;
  std::vector<uint64_t> order_;
  std::vector<Datagram> sorted_;
};

}  // namespace perch::wire

#include "lab/port/card.h"

#include <bit>

#include <net/if.h>
#include <netinet/udp.h>
#include <pthread.h>
#include <sys/prctl.h>

#include "runtime/system.h"
#include "wire/mpls.h"

namespace perch::ebpf {
Bytes card_object();
}

namespace perch::lab {
namespace {

using namespace card;

// For each shard, over all queues. It rides out a stall of 30 ms at a million packets a second, which a real
// card would not, but then its core would not be a virtual machine's.
constexpr uint32_t kSlotsEachWay = 32768;

// As a real card's interrupt moderation, but longer, as a batch costs some tens of microseconds to begin.
constexpr Duration kModeration = 500us;

// A blank frame costs about as much as one of the kernel's rounds, in which each carries one packet.
constexpr uint32_t blanks_for(uint32_t packets) {
  uint32_t blanks = 1;
  while ((blanks + 1) * (blanks + 1) <= packets) ++blanks;
  return blanks;
}
constexpr uint32_t kMostBlanks = blanks_for(kMostInBatch);
constexpr uint32_t kBlankBytes = kMostDatagramBytes + kTunnelBytes;

constexpr uint32_t kFirstFlowPort = 0xc000;
constexpr uint32_t kPrefetchedSlots = 8;

auto acquire(auto& word) { return std::atomic_ref(word).load(std::memory_order_acquire); }
void release(uint32_t& word, uint32_t value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
}

// Of the customer's packet's destination, which no flow varies.
uint64_t flow_hash(Bytes datagram) {
  static_assert(kTunnelBytes == wire::kMplsInUdpBytes && kLabelBytes == wire::kMplsEntryBytes);
  Reader packet(datagram.subspan(kInnerIpAt + backbone_bytes(datagram.data())));
  const bool is_ipv4 = packet.u64() >> 60 == 4;
  std::ignore = packet.u64();
  const uint64_t third_word = packet.u64();
  return mix(is_ipv4 ? third_word >> 32 : packet.u64());
}

// The time with those low bits that is nearest.
Time time_near(Time now, uint64_t stamp) {
  constexpr int kLostBits = 64 - Slot::kStampBits;
  const uint64_t ahead = stamp - static_cast<uint64_t>(now.time_since_epoch().count());
  return now + Duration(static_cast<int64_t>(ahead << kLostBits) >> kLostBits);
}

template <int kForWriting>
void prefetch_slot(const Slot& slot) {
  for (size_t at = 0; at < sizeof slot; at += 64)
    __builtin_prefetch(reinterpret_cast<const char*>(&slot) + at, kForWriting);
}

// A socket belongs to the namespace that it was opened in. The thread that enters that ends at once.
runtime::Descriptor open_socket_in(int network) {
  runtime::Descriptor socket;
  std::thread([&] {
    if (setns(network, CLONE_NEWNET) == 0)
      socket = runtime::Descriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  }).join();
  return socket;
}

void confine_to(int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  sched_setaffinity(0, sizeof only, &only);
}

}  // namespace

Card::Card(const Wiring& wiring)
    : node_(wiring.node),
      object_(ebpf::card_object()),
      ends_(wiring.shards + wiring.shards_of_lanes.size()),
      queues_(wiring.queues) {
  for (uint32_t shard = 0; shard < ends_.size(); ++shard)
    ends_[shard].random = Random{mix(mix(node_.address.value) + shard)};
}

Result<std::unique_ptr<Card>> Card::open(const Wiring& wiring) {
  std::unique_ptr<Card> self(new Card(wiring));
  const uint32_t ring_slots = std::max(std::bit_ceil(kSlotsEachWay / wiring.queues), 8 * kMostInBatch);
  const size_t rings = 2 * wiring.queues * self->ends_.size();
  ebpf::Object& object = self->object_;
  object.size_array("settings", sizeof(Settings));
  object.size_array("rings", sizeof(Ring), rings);
  object.size_array("slots", sizeof(Slot), rings * ring_slots);
  if (const Result<> loaded = object.load("perch_lab_card"); !loaded) return loaded.error();
  self->rings_ = object.map_array_of<Ring>("rings");
  self->slots_ = object.map_array_of<Slot>("slots");
  self->settings_ =
      new (object.map_array("settings").data()) Settings{.switch_mac = ebpf::as_word(wiring.switch_mac),
                                                         .node_mac = ebpf::as_word(wiring.node_mac),
                                                         .node_address = wiring.node.address.value,
                                                         .vxlan_port = wiring.node.port,
                                                         .first_switch = wiring.first_switch.value,
                                                         .shards = wiring.shards,
                                                         .ends = static_cast<uint32_t>(self->ends_.size()),
                                                         .queues = wiring.queues,
                                                         .ring_slots = ring_slots};
  std::ranges::copy(wiring.shards_of_lanes, &self->settings_->shard_of_end[wiring.shards]);
  Result<runtime::Descriptor> link =
      object.attach_xdp(static_cast<int>(if_nametoindex(wiring.device.c_str())));
  if (!link) return fail("{}: {}", wiring.device, link.error().message);
  self->link_ = *std::move(link);

  for (uint32_t queue = 0; queue < wiring.queues; ++queue) {
    runtime::Descriptor& socket = self->queues_[queue].socket = open_socket_in(wiring.node_network);
    if (!runtime::set_option(socket, SOL_UDP, UDP_SEGMENT, kBlankBytes))
      return runtime::system_failure("cannot open a socket beside the node");
    self->queues_[queue].thread =
        std::jthread([card = self.get(), queue, cores = wiring.cores](const std::stop_token& stop) {
          if (!cores.empty()) confine_to(cores[queue]);
          card->serve(stop, queue);
        });
  }
  return self;
}

Card::~Card() {
  for (Queue& queue : queues_) {
    queue.thread.request_stop();
    ++queue.doorbell;
    queue.doorbell.notify_one();
  }
}

bool Card::carries(Bytes datagram) {
  return datagram.size() >= kLeastDatagramBytes && datagram.size() <= kMostDatagramBytes &&
         holds_data_packet(datagram.data());
}

bool Card::is_lost(const LossTable& table, Ipv4Address at_switch, Random& random) const {
  const uint64_t share = table[at_switch.value - settings_->first_switch].load(std::memory_order_relaxed);
  return share != 0 && random.next() >> 32 < share;
}

void Card::set_loss(const Loss& loss) {
  for (uint32_t i = 0; i < kSwitchAddresses; ++i) {
    const Ipv4Address its_switch{settings_->first_switch + i};
    loss_to_node_[i] = static_cast<uint64_t>(loss(its_switch, node_.address) * 0x1p32);
    loss_from_node_[i] = static_cast<uint64_t>(loss(node_.address, its_switch) * 0x1p32);
  }
}

bool Card::send(uint32_t shard, Ipv4Address from_switch, Bytes datagram) {
  ShardEnd& end = ends_[shard];
  if (is_lost(loss_to_node_, from_switch, end.random)) return true;
  const uint64_t hash = flow_hash(datagram);
  const auto queue = static_cast<uint32_t>((hash >> 32) * settings_->queues >> 32);
  const uint32_t ring = settings_->departures(queue, shard);
  uint32_t& written = end.written[queue];
  // The slots of a batch count as consumed, but have yet to be read.
  if (written - acquire(rings_[ring].consumed) >= settings_->ring_slots - 2 * kMostInBatch) return false;
  prefetch_slot<1>(slots_[slot_index(ring, written + kPrefetchedSlots)]);
  Slot& slot = slots_[slot_index(ring, written++)];
  slot.word = Slot::word_of(datagram.size(), from_switch.value - settings_->first_switch, /*flag=*/false,
                            kFirstFlowPort | static_cast<uint16_t>(hash));
  std::ranges::copy(datagram.first(std::min<size_t>(datagram.size(), kHeadBytes)), slot.head);
  return true;
}

void Card::flush(uint32_t shard) {
  for (uint32_t queue = 0; queue < settings_->queues; ++queue) {
    Ring& ring = rings_[settings_->departures(queue, shard)];
    const uint32_t written = ends_[shard].written[queue];
    if (written == acquire(ring.produced)) continue;
    release(ring.produced, written);
    ++queues_[queue].doorbell;
    queues_[queue].doorbell.notify_one();
  }
}

bool Card::receive(uint32_t shard, size_t most, absl::FunctionRef<void(const Arrival&)> take) {
  ShardEnd& end = ends_[shard];
  const Time now = runtime::monotonic_now();
  bool drained = true;
  for (uint32_t queue = 0; queue < settings_->queues; ++queue) {
    const uint32_t ring = settings_->arrivals(queue, shard);
    const uint32_t first = acquire(rings_[ring].consumed);
    uint32_t place = first;
    for (; place - first < most; ++place) {
      Slot& slot = slots_[slot_index(ring, place)];
      if (Slot::flag_in(acquire(slot.word)) != settings_->lap_of(place)) break;
      prefetch_slot<0>(slots_[slot_index(ring, place + kPrefetchedSlots)]);
      const Ipv4Address at_switch{settings_->first_switch + slot.switch_number()};
      if (is_lost(loss_from_node_, at_switch, end.random)) continue;
      // The program has seen that the rest is zeros, as it is here.
      const bool is_whole = slot.bytes() <= kHeadBytes;
      if (!is_whole) std::memcpy(end.datagram.data(), slot.head, kHeadBytes);
      take({at_switch,
            {is_whole ? slot.head : end.datagram.data(), slot.bytes()},
            time_near(now, slot.stamp())});
    }
    if (place != first) release(rings_[ring].consumed, place);
    drained = drained && place - first < most;
  }
  return drained;
}

void Card::serve(const std::stop_token& stop, uint32_t queue) {
  pthread_setname_np(pthread_self(), "card");
  prctl(PR_SET_TIMERSLACK, 1);
  // It keeps the usual share of a core, as does ksoftirqd, which polls a real card's full queue.
  runtime::ask_for_short_turns();
  std::atomic<uint32_t>& doorbell = queues_[queue].doorbell;
  for (uint32_t rung = doorbell; !stop.stop_requested(); rung = doorbell) {
    const Time began = runtime::monotonic_now();
    const uint32_t packets = fill_batch(queue);
    if (packets == 0) {
      doorbell.wait(rung);
      continue;
    }
    // As NAPI, it goes on polling a queue that has used up its budget.
    if (!send_batch(queue) || packets < kMostInBatch)
      std::this_thread::sleep_for(began + kModeration - runtime::monotonic_now());
  }
}

// Returns how many packets it has. Each shard gets an equal part, and what some leave goes to the others.
uint32_t Card::fill_batch(uint32_t queue) {
  Batch& batch = settings_->batches[queue];
  const uint32_t sent = acquire(batch.sent);
  uint32_t added = batch.added;
  std::vector<std::pair<uint32_t, uint32_t>>& waiting = queues_[queue].waiting;
  waiting.clear();
  for (uint32_t shard = 0; shard < settings_->ends; ++shard) {
    Ring& ring = rings_[settings_->departures(queue, shard)];
    if (const uint32_t packets = acquire(ring.produced) - acquire(ring.consumed))
      waiting.emplace_back(packets, shard);
  }
  std::ranges::sort(waiting);
  for (uint32_t left = waiting.size(); const auto& [packets, shard] : waiting) {
    const uint32_t ring = settings_->departures(queue, shard);
    const uint32_t first = acquire(rings_[ring].consumed);
    const uint32_t count = std::min(packets, (kMostInBatch - (added - sent)) / left--);
    const uint32_t returns = settings_->arrivals(queue, shard);
    uint32_t returned = acquire(rings_[returns].produced);
    for (uint32_t place = first; place != first + count; ++place) {
      prefetch_slot<0>(slots_[slot_index(ring, place)]);
      prefetch_slot<1>(slots_[slot_index(returns, returned++)]);
      batch.slots[added++ % kMostInBatch] = slot_index(ring, place);
    }
    release(rings_[ring].consumed, first + count);
  }
  release(batch.added, added);
  return added - sent;
}

// The blanks circulate within the call that sends them, until the batch is sent or the node has kept them
// all. False if the card takes none.
bool Card::send_batch(uint32_t queue) {
  static constexpr std::array<uint8_t, kMostBlanks * kBlankBytes> kBlanks{};
  Batch& batch = settings_->batches[queue];
  for (uint32_t sent = acquire(batch.sent); sent != batch.added;) {
    // A store would take the cache line from the other queues' cores.
    const std::atomic_ref last_queue(settings_->last_queue[sched_getcpu() % kMostCpus]);
    if (last_queue.load(std::memory_order_relaxed) != queue)
      last_queue.store(queue, std::memory_order_relaxed);
    const uint32_t blanks = blanks_for(batch.added - sent);
    // The port picks the veth's queue, and one that another core is polling would keep them.
    const sockaddr_in to =
        runtime::to_sockaddr({{settings_->first_switch + kBlankFramesGoTo},
                              static_cast<uint16_t>(kFirstFlowPort | queues_[queue].calls++)});
    sendto(queues_[queue].socket.get(), kBlanks.data(), blanks * kBlankBytes, MSG_DONTWAIT,
           reinterpret_cast<const sockaddr*>(&to), sizeof to);
    if (const uint32_t before = std::exchange(sent, acquire(batch.sent)); sent == before) return false;
  }
  return true;
}

Duration Card::cpu_time() {
  Duration total{};
  for (Queue& queue : queues_) {
    if (clockid_t clock{}; pthread_getcpuclockid(queue.thread.native_handle(), &clock) == 0)
      total += runtime::read_clock(clock);
  }
  return total;
}

}  // namespace perch::lab

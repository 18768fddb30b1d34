#pragma once

// An I/O node's network card under `port: xdp`: a veth into the node's own namespace, which carries the lab's
// data packets as XDP frames. All else crosses it through the kernel's stack.
//
//   shard --ring--> card.bpf.cc --XDP_TX--> the node's program --XDP_TX--> card.bpf.cc --ring--> shard
//
// A flow's hash picks its receive queue. Each queue has a thread on one of the node's cores. That sends a few
// blank frames, which then go round for as long as the queue has packets, in the thread's own softirq. So a
// node has only its own cores, and a queue that it cannot keep up with overflows. See
// journal/lab-xdp-port.md.

#include <atomic>
#include <deque>
#include <functional>
#include <thread>

#include <absl/functional/function_ref.h>

#include "base/datagram.h"
#include "base/random.h"
#include "base/time.h"
#include "ebpf/object.h"
#include "lab/port/card_memory.h"

namespace perch::lab {

class Card {
 public:
  struct Wiring {
    std::string device;     // our end of the veth
    int node_network = -1;  // a descriptor of the namespace at the other
    MacAddress switch_mac;
    MacAddress node_mac;
    Endpoint node;
    Ipv4Address first_switch;  // see card::Settings
    uint32_t shards = 1;
    std::vector<uint32_t> shards_of_lanes;  // see Plan
    uint32_t queues = 1;
    std::vector<int> cores;  // one for each queue; without them the queues run anywhere
  };

  struct Arrival {
    Ipv4Address at_switch;
    Bytes datagram;
    Time time;
  };

  // The share of the packets from one address to another that a fault drops.
  using Loss = std::function<double(Ipv4Address from, Ipv4Address to)>;

  static Result<std::unique_ptr<Card>> open(const Wiring& wiring);
  ~Card();

  // Whether it is a data packet in plain VXLAN. What follows its stamp must be zeros.
  static bool carries(Bytes datagram);

  // These three are for the thread of that shard, or lane. send() is false if the queue is full.
  bool send(uint32_t shard, Ipv4Address from_switch, Bytes datagram);
  void flush(uint32_t shard);
  // At most `most` of each queue. False if there are more.
  bool receive(uint32_t shard, size_t most, absl::FunctionRef<void(const Arrival&)> take);

  // The firewall does not see these frames, so the card drops what it would.
  void set_loss(const Loss& loss);

  [[nodiscard]] Endpoint node() const { return node_; }
  // Of its queues: the node's program, and the lab's on either side of it.
  [[nodiscard]] Duration cpu_time();

 private:
  struct alignas(64) Queue {
    std::atomic<uint32_t> doorbell;
    runtime::Descriptor socket;  // for blank frames
    uint32_t calls = 0;
    std::vector<std::pair<uint32_t, uint32_t>> waiting;  // how many packets, and of which shard
    std::jthread thread;
  };

  struct alignas(64) ShardEnd {
    std::array<uint32_t, card::kMostQueues> written{};  // ahead of Ring::produced until flush()
    Random random;
    std::array<uint8_t, card::kMostDatagramBytes> datagram{};
  };

  // By switch, out of 2^32.
  using LossTable = std::array<std::atomic<uint64_t>, card::kSwitchAddresses>;

  explicit Card(const Wiring& wiring);
  void serve(const std::stop_token& stop, uint32_t queue);
  uint32_t fill_batch(uint32_t queue);
  bool send_batch(uint32_t queue);
  bool is_lost(const LossTable& table, Ipv4Address at_switch, Random& random) const;
  [[nodiscard]] uint32_t slot_index(uint32_t ring, uint32_t place) const {
    return ring * settings_->ring_slots + (place & (settings_->ring_slots - 1));
  }

  Endpoint node_;
  ebpf::Object object_;
  runtime::Descriptor link_;
  card::Settings* settings_ = nullptr;
  std::span<card::Ring> rings_;
  std::span<card::Slot> slots_;
  std::vector<ShardEnd> ends_;
  LossTable loss_to_node_{};
  LossTable loss_from_node_{};
  std::deque<Queue> queues_;
};

using Cards = std::vector<std::unique_ptr<Card>>;

}  // namespace perch::lab

#include "lab_peers.h"

#include "costs.h"

namespace perch::sim {
namespace {

constexpr int kBatchesPerRound = 4;

}  // namespace

LabPeers::LabPeers(Timeline& timeline, Underlay& underlay, const lab::Plan& plan,
                   const lab::Underlay& addresses, Core* shared_core)
    : timeline_(timeline),
      thread_(timeline, shared_core != nullptr ? *shared_core : own_core_),
      shard_(plan, addresses, 0,
             [this, &underlay, &addresses](lab::SwitchId from, std::span<const Datagram> datagrams) {
               sending_cost_ += socket_cost(datagrams);
               const Endpoint local = addresses.front().shards.front().by_role()[raw(from.role)];
               for (const Datagram& datagram : datagrams) underlay.send(local, datagram);
             }) {
  own_core_.slowdown = 0;
  for (const Endpoint local : addresses.front().shards.front().by_role())
    underlay.plug(local.address, switches_.emplace_back(thread_));
  thread_.start([this] { run_round(); });
}

void LabPeers::run_round() {
  const Time began = timeline_.now();
  for (size_t number = 0; number < switches_.size(); ++number) read(number);
  const Time deadline = shard_.poll(timeline_.now());
  thread_.charge(std::exchange(sending_cost_, {}));
  thread_.sleep_until(began + lab::kTick);
  thread_.wait_for_event(deadline);
}

void LabPeers::read(size_t number) {
  ReceiveQueue& queue = switches_[number].queue;
  for (int batch = 0; batch < kBatchesPerRound && queue.is_readable(); ++batch) {
    const std::span<const Datagram> datagrams = queue.receive();
    for (size_t i = 0; i < datagrams.size(); ++i)
      shard_.on_datagram(timeline_.now(), lab::SwitchId::from_index(number), datagrams[i].peer,
                         datagrams[i].bytes, queue.waited(i));
  }
  if (queue.is_readable()) thread_.note_event();
}

}  // namespace perch::sim

#include "offload/next_hop_watch.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "ebpf/object.h"
#include "runtime/system.h"

namespace perch::offload {
namespace {

// The kernel announces every change but that of a path's MTU, which it learns from ICMP.
constexpr Duration kPathMtuInterval = 1s;

void publish(uint64_t& word, uint64_t value) {
  // A store would take the cache line from every core that forwards.
  if (word != value) std::atomic_ref(word).store(value, std::memory_order_relaxed);
}

}  // namespace

NextHopWatch::NextHopWatch(Uplink& uplink, int device, Netlink questions, Netlink news)
    : uplink_(uplink),
      device_{device},
      questions_(std::move(questions)),
      news_(std::move(news)),
      doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

Result<std::unique_ptr<NextHopWatch>> NextHopWatch::start(Uplink& uplink, int device) {
  Result<Netlink> questions = Netlink::open();
  Result<Netlink> news = Netlink::subscribe();
  if (!questions || !news) return (questions ? news : questions).error();
  std::unique_ptr<NextHopWatch> self(
      new NextHopWatch(uplink, device, *std::move(questions), *std::move(news)));
  if (!self->doorbell_) return runtime::system_failure("cannot make an eventfd");
  self->thread_ = std::jthread(std::bind_front(&NextHopWatch::run, self.get()));
  return self;
}

NextHopWatch::~NextHopWatch() {
  thread_.request_stop();
  eventfd_write(doorbell_.get(), 1);
}

// A switch that finds no slot is served in user space.
void NextHopWatch::add_switch(Ipv4Address address) {
  for (NextHop& slot :
       std::span(&uplink_.next_hops[Uplink::first_slot(address.value)], Uplink::kSlotsTried)) {
    if (slot.switch_address == address.value) return;
    if (slot.switch_address != 0) continue;
    publish(slot.switch_address, address.value);
    const std::scoped_lock lock(mutex_);
    added_.push_back(&slot);
    eventfd_write(doorbell_.get(), 1);
    return;
  }
}

void NextHopWatch::run(const std::stop_token& stop) {
  std::array<pollfd, 2> sources{{{news_.fd(), POLLIN}, {doorbell_.get(), POLLIN}}};
  for (Time refresh_all_at{}; !stop.stop_requested();) {
    eventfd_t rings = 0;
    eventfd_read(doorbell_.get(), &rings);
    const Netlink::Changes changes = news_.take_changes();
    const bool refreshes_all = changes.may_be_anything || runtime::monotonic_now() >= refresh_all_at;
    if (refreshes_all) {
      refresh_all_at = runtime::monotonic_now() + kPathMtuInterval;
      refresh_device();
    }
    for (Watched& watched : watched_) {
      if (refreshes_all || changes.neighbours.contains(watched.next_hop)) refresh(watched);
    }
    std::vector<NextHop*> added;
    {
      const std::scoped_lock lock(mutex_);
      added.swap(added_);
    }
    for (NextHop* slot : added) refresh(watched_.emplace_back(Watched{slot}));
    if (!stop.stop_requested()) poll(sources.data(), sources.size(), kPathMtuInterval / 1ms);
  }
}

void NextHopWatch::refresh_device() {
  device_ = questions_.device(device_.index).value_or(Device{device_.index});
  publish(uplink_.mac, ebpf::as_word(device_.mac));
}

void NextHopWatch::refresh(Watched& watched) {
  const Ipv4Address its_switch{static_cast<uint32_t>(watched.slot->switch_address)};
  const Route route = questions_.route({uplink_.address}, its_switch).value_or(Route{});
  watched.next_hop = route.next_hop;
  std::optional<MacAddress> mac;
  if (route.device == device_.index)
    mac = route.is_local ? device_.mac : questions_.neighbour(route.device, route.next_hop);
  const uint64_t mtu =
      std::min({device_.mtu, route.mtu != 0 ? route.mtu : device_.mtu, uint32_t{UINT16_MAX}});
  publish(watched.slot->mtu_and_mac, mac ? mtu << 48 | ebpf::as_word(*mac) : 0);
}

}  // namespace perch::offload

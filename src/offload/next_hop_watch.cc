#include "offload/next_hop_watch.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "base/check.h"
#include "ebpf/object.h"
#include "runtime/system.h"

namespace perch::offload {
namespace {

// The kernel does not announce all that can change a route, such as the seed of its hash. So the switches are
// also looked up in turn.
constexpr Duration kCheckInterval = 1s;
constexpr size_t kSwitchesInCheck = 256;

void publish(uint64_t& word, uint64_t value) {
  // A store would take the cache line from every core that forwards.
  if (word != value) std::atomic_ref(word).store(value, std::memory_order_relaxed);
}

}  // namespace

NextHopWatch::NextHopWatch(Uplink& uplink, HookKeeper& keeper, Netlink questions, Netlink news)
    : uplink_(uplink),
      keeper_(keeper),
      questions_(std::move(questions)),
      news_(std::move(news)),
      doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

Result<std::unique_ptr<NextHopWatch>> NextHopWatch::start(Uplink& uplink, HookKeeper& keeper) {
  Result<Netlink> questions = Netlink::open();
  Result<Netlink> news = Netlink::subscribe();
  if (!questions || !news) return (questions ? news : questions).error();
  std::unique_ptr<NextHopWatch> self(
      new NextHopWatch(uplink, keeper, *std::move(questions), *std::move(news)));
  if (!self->doorbell_) return runtime::system_failure("cannot make an eventfd");
  self->thread_ = std::jthread(std::bind_front(&NextHopWatch::run, self.get()));
  return self;
}

void NextHopWatch::stop() {
  thread_.request_stop();
  eventfd_write(doorbell_.get(), 1);
  if (thread_.joinable()) thread_.join();
}

void NextHopWatch::add_switch(Endpoint its_switch) { find_or_add(its_switch); }

void NextHopWatch::set_source_ports(Endpoint its_switch, std::span<const uint8_t> ports) {
  PERCH_CHECK(ports.size() == NextHop::kPorts);
  NextHop* slot = find_or_add(its_switch);
  for (uint8_t port = 0; slot != nullptr && port < NextHop::kPorts; ++port)
    std::atomic_ref(slot->detours[port]).store(port ^ ports[port], std::memory_order_relaxed);
}

// A switch that finds no slot is served in user space.
NextHop* NextHopWatch::find_or_add(Endpoint its_switch) {
  const uint32_t address = its_switch.address.value;
  for (NextHop& slot : std::span(&uplink_.next_hops[Uplink::first_slot(address)], Uplink::kSlotsTried)) {
    if (slot.switch_address == address) return &slot;
    if (slot.switch_address != 0) continue;
    publish(slot.switch_address, address);
    const std::scoped_lock lock(mutex_);
    added_.push_back({&slot, its_switch});
    eventfd_write(doorbell_.get(), 1);
    return &slot;
  }
  return nullptr;
}

void NextHopWatch::run(const std::stop_token& stop) {
  std::array<pollfd, 2> sources{{{news_.fd(), POLLIN}, {doorbell_.get(), POLLIN}}};
  for (Time check_at{}; !stop.stop_requested();) {
    eventfd_t rings = 0;
    eventfd_read(doorbell_.get(), &rings);
    Netlink::Changes changes = news_.take_changes();
    const bool is_due = runtime::monotonic_now() >= check_at;
    if (is_due || changes.may_be_anything) changes.may_be_anything |= refresh_device();
    const auto has_changed = [&](const auto& neighbour) {
      return changes.neighbours.contains(neighbour.first);
    };
    for (Watched& watched : watched_) {
      if (changes.may_be_anything || std::ranges::any_of(watched.neighbours, has_changed)) refresh(watched);
    }
    if (is_due) {
      check_at = runtime::monotonic_now() + kCheckInterval;
      for (size_t left = std::min(kSwitchesInCheck, watched_.size()); left > 0; --left)
        refresh(watched_[turn_++ % watched_.size()]);
    }
    std::vector<Watched> added;
    {
      const std::scoped_lock lock(mutex_);
      added.swap(added_);
    }
    for (Watched& watched : added) refresh(watched_.emplace_back(std::move(watched)));
    if (!stop.stop_requested()) poll(sources.data(), sources.size(), kCheckInterval / 1ms);
  }
}

std::string NextHopWatch::fault() const {
  if (unpredictable_ == 0) return "";
  return "under net.ipv4.fib_multipath_hash_policy=3 the kernel does not say which next hop a flow takes; "
         "set it to 1";
}

// Returns whether it is another device now, or hashes otherwise.
bool NextHopWatch::refresh_device() {
  const bool hashed_alike = std::exchange(hashes_as_for_sockets_, Netlink::hashes_as_for_sockets());
  const int before = device_.index;
  device_ = keeper_.check(questions_);
  publish(uplink_.mac, ebpf::as_word(device_.mac));
  return device_.index != before || hashes_as_for_sockets_ != hashed_alike;
}

void NextHopWatch::refresh(Watched& watched) {
  watched.neighbours.clear();
  const bool is_unpredictable =
      !hashes_as_for_sockets_ &&
      questions_.is_multipath({{uplink_.address}, uplink_.ports[0]}, watched.its_switch);
  if (std::exchange(watched.is_unpredictable, is_unpredictable) != is_unpredictable)
    unpredictable_ += is_unpredictable ? 1 : -1;
  const auto mac_of = [&](const IpAddress& next_hop) {
    const auto [entry, is_new] = watched.neighbours.try_emplace(next_hop);
    if (is_new) entry->second = questions_.neighbour(device_.index, next_hop);
    return entry->second;
  };
  for (uint32_t port = 0; port < NextHop::kPorts; ++port) {
    const Route route =
        questions_.route({{uplink_.address}, uplink_.ports[port]}, watched.its_switch).value_or(Route{});
    std::optional<MacAddress> mac;
    if (route.device == device_.index && !is_unpredictable)
      mac = route.is_local ? device_.mac : mac_of(route.next_hop);
    const uint64_t mtu =
        std::min({device_.mtu, route.mtu != 0 ? route.mtu : device_.mtu, uint32_t{UINT16_MAX}});
    publish(watched.slot->mtu_and_mac[port], mac ? mtu << 48 | ebpf::as_word(*mac) : 0);
  }
}

}  // namespace perch::offload

#include "runtime/event_loop.h"

#include <thread>

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "base/check.h"
#include "base/ids.h"
#include "runtime/system.h"
#include "runtime/tcp_socket.h"
#include "runtime/udp_socket.h"

namespace perch::runtime {
namespace {

// Tokens in the Poller, above every stream's id. A port's is kPortToken plus its Socket.
constexpr uint64_t kPortToken = uint64_t{1} << 63;
constexpr uint64_t kListenerToken = kPortToken + 2;
constexpr uint64_t kWakeupToken = kPortToken + 3;

constexpr std::array kSockets{Socket::fabric, Socket::outside};

constexpr Duration kCostlyRound = 40us;
constexpr Duration kPortSlice = 400us;
constexpr Duration kStall = 5ms;
constexpr Duration kCatchUpLimit = 10ms;
constexpr Duration kLongestBatch = 1ms;
constexpr Duration kLongestWait = 1s;
constexpr Duration kDropLogInterval = 1s;

Result<std::unique_ptr<Port>> open_port(std::optional<Endpoint> local) {
  if (!local) return std::unique_ptr<Port>();
  auto socket = UdpSocket::open(*local);
  if (!socket) return socket.error();
  if (const size_t granted = (*socket)->receive_buffer_bytes(); granted < UdpSocket::kDefaultBufferBytes) {
    spdlog::info("event=small_buffer socket={} bytes={} remedy=\"raise net.core.rmem_max\"", *local, granted);
  }
  return std::unique_ptr<Port>(*std::move(socket));
}

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::open(Endpoint fabric, std::optional<Endpoint> outside) {
  auto listener = listen_tcp(fabric);
  if (!listener) return listener.error();
  auto fabric_port = open_port(fabric);
  if (!fabric_port) return fabric_port.error();
  auto outside_port = open_port(outside);
  if (!outside_port) return outside_port.error();
  return std::make_unique<EventLoop>(*std::move(listener), *std::move(fabric_port), *std::move(outside_port));
}

EventLoop::EventLoop(Descriptor listener, std::unique_ptr<Port> fabric, std::unique_ptr<Port> outside)
    : listener_(std::move(listener)),
      ports_{std::move(fabric), std::move(outside)},
      streams_(poller_, local_endpoint(listener_).address),
      wakeup_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  poller_.watch(listener_.get(), kListenerToken, EPOLLIN);
  poller_.watch(wakeup_.get(), kWakeupToken, EPOLLIN);
  for (const Socket socket : kSockets) {
    if (const auto& port = ports_[raw(socket)]) poller_.watch(port->fd(), kPortToken + raw(socket), EPOLLIN);
  }
}

void EventLoop::run(Node& node) {
  Time polled_at = now();
  Time deadline = polled_at;
  stalls_.begin(polled_at);
  while (!stopping_) {
    const auto events = wait(deadline);
    stalls_.end_step(round_at_ = now(), "waking");
    for (const epoll_event& event : events) dispatch(event, node);
    const Time read_at = now();
    stalls_.end_step(read_at, "events");
    streams_.deliver(node, read_at + std::max(stream_slice_, linger_ / 2));
    if (now() - polled_at > kStall + linger_) catch_up(node);
    stalls_.end_step(polled_at = now(), "messages");

    deadline = node.poll();
    if (streams_.flush()) deadline = std::min(deadline, polled_at);
    stalls_.end_step(now(), "polling");
    if (polled_at >= log_drops_at_) log_drops();
    if (leave_within_.load() != Duration::max()) see_off(node);
  }
}

std::span<const epoll_event> EventLoop::wait(Time deadline) {
  if (!streams_.has_deliveries()) linger(deadline);
  const Time start = now();
  const Time wake_at = streams_.has_deliveries() ? start : std::clamp(deadline, start, start + kLongestWait);
  stalls_.excuse(wake_at - start);
  return poller_.wait(wake_at - start);
}

// To be woken costs a process and its waker more than forwarding several packets, and a round with few
// packets sends bundles that are nearly empty. So while datagrams come thick and fast they are left to
// gather, and messages and timers with them, the longer the more the last round cost. A lone packet waits
// for nothing, and nor does work that is left over.
void EventLoop::linger(Time deadline) {
  if (std::exchange(has_read_, false) && round_at_ - std::exchange(read_at_, round_at_) < 2 * linger_)
    dense_until_ = round_at_ + 2 * linger_;
  const Time start = now();
  const bool drained = std::ranges::all_of(ports_, [](const auto& port) { return !port || port->drained(); });
  if (start >= dense_until_ || !drained || deadline <= start) return;
  const Duration cost = std::min(start - round_at_, kCostlyRound);
  const Duration pause = round_at_ + linger_ * cost.count() / kCostlyRound.count() - start;
  stalls_.excuse(std::max(pause, Duration{}));
  std::this_thread::sleep_for(pause);
}

void EventLoop::dispatch(const epoll_event& event, Node& node) {
  const uint64_t token = event.data.u64;
  if (token == kWakeupToken) return run_posted();
  if (token == kListenerToken) return streams_.accept_from(listener_);
  if (token < kPortToken) return streams_.on_event(StreamId{token}, event.events);
  // The further behind a node is, the fuller the bundles of its rounds, and so the less each packet costs it.
  const Time until = now() + std::max(kPortSlice, linger_);
  while (read_port(static_cast<Socket>(token - kPortToken), node) && now() < until) {
  }
}

// Returns whether more may be waiting.
bool EventLoop::read_port(Socket socket, Node& node) {
  Port* port = ports_[raw(socket)].get();
  if (port == nullptr) return false;
  const auto datagrams = port->receive();
  has_read_ |= !datagrams.empty();
  if (!datagrams.empty()) node.on_datagrams(socket, datagrams);
  if (port->drained()) drained_at_[raw(socket)] = round_at_;
  return !port->drained();
}

uint64_t EventLoop::overflows(Socket socket) const {
  const Port* port = ports_[raw(socket)].get();
  return port == nullptr ? 0 : port->receive_drops() + port->send_drops();
}

Time EventLoop::drained_at(Socket socket) const {
  PERCH_CHECK(ports_[raw(socket)] != nullptr);
  const Time asked_at = now();
  pollfd port{.fd = ports_[raw(socket)]->fd(), .events = POLLIN};
  return ::poll(&port, 1, 0) == 0 ? asked_at : drained_at_[raw(socket)];
}

// After a stall of our own, timers would find every peer silent while its heartbeats sit in the socket.
void EventLoop::catch_up(Node& node) {
  bool more = true;
  for (Duration spent{}; more && spent < kCatchUpLimit;) {
    const Time start = now();
    const Duration cpu_at_start = thread_cpu_time();
    more = false;
    for (const Socket socket : kSockets) more |= read_port(socket, node);
    const Duration took = now() - start;
    more |= took > kStall;  // stalled again, so "empty" is old news
    // Time without the CPU hardly counts, but work counts in full, or peers would find us silent.
    spent += std::max(std::min(took, kLongestBatch), thread_cpu_time() - cpu_at_start);
  }
}

void EventLoop::see_off(Node& node) {
  if (leave_by_ == kNever) {
    spdlog::info("event=leaving");
    leave_by_ = now() + leave_within_.load();
    node.leave();
    wake();
  }
  if (node.has_left()) return stop();
  if (now() < leave_by_) return;
  spdlog::warn("event=left cause=timeout");
  stop();
}

void EventLoop::stop_after_leaving(Duration limit) {
  leave_within_ = limit;
  wake();
}

void EventLoop::stop() {
  stopping_ = true;
  wake();
}

void EventLoop::post(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  if (posted_.empty()) wake();
  posted_.push_back(std::move(task));
}

void EventLoop::wake() { eventfd_write(wakeup_.get(), 1); }

void EventLoop::run_posted() {
  std::vector<std::function<void()>> tasks;
  {
    const std::scoped_lock lock(mutex_);
    eventfd_t count = 0;
    eventfd_read(wakeup_.get(), &count);
    tasks.swap(posted_);
  }
  for (const auto& task : tasks) task();
}

Time EventLoop::now() const { return monotonic_now(); }

void EventLoop::send(Socket socket, std::span<const Datagram> datagrams) {
  PERCH_CHECK(ports_[raw(socket)] != nullptr);
  ports_[raw(socket)]->send(datagrams);
}

void EventLoop::send_unfragmented(Socket socket, const Datagram& datagram) {
  PERCH_CHECK(ports_[raw(socket)] != nullptr);
  ports_[raw(socket)]->send_unfragmented(datagram);
}

void EventLoop::measure(Metrics& metrics) const {
  for (const Socket socket : kSockets) {
    const auto& port = ports_[raw(socket)];
    if (!port) continue;
    const char* name = socket == Socket::fabric ? "fabric" : "outside";
    metrics.add({"socket_overflows_total", "Datagrams that arrived at a full socket."}, port->receive_drops(),
                "socket", name);
    metrics.add({"socket_send_failures_total", "Datagrams that the kernel would not take."},
                port->send_drops(), "socket", name);
  }
}

void EventLoop::log_drops() {
  log_drops_at_ = now() + kDropLogInterval;
  for (const Socket socket : kSockets) {
    const auto& port = ports_[raw(socket)];
    if (!port) continue;
    const Drops total{port->receive_drops(), port->send_drops()};
    const Drops before = std::exchange(logged_drops_[raw(socket)], total);
    if (total.receiving == before.receiving && total.sending == before.sending) continue;
    spdlog::warn("event=datagrams_dropped socket={} receiving={} sending={}",
                 socket == Socket::fabric ? "fabric" : "outside", total.receiving - before.receiving,
                 total.sending - before.sending);
  }
}

}  // namespace perch::runtime

#include "runtime/event_loop.h"

#include <thread>

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "base/ids.h"
#include "runtime/system.h"
#include "runtime/tcp_socket.h"
#include "runtime/udp_socket.h"

namespace perch::runtime {
namespace {

// Tokens in the Poller, above every stream's id. A port's is kPortToken plus its number in the Intake.
constexpr uint64_t kPortToken = uint64_t{1} << 63;
constexpr uint64_t kListenerToken = kPortToken + Intake::kSources;
constexpr uint64_t kWakeupToken = kListenerToken + 1;

constexpr std::array kSockets{Socket::fabric, Socket::outside};

constexpr Duration kLongestWait = 1s;
constexpr Duration kDropLogInterval = 1s;

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::open(Endpoint fabric, std::optional<Endpoint> outside) {
  auto listener = listen_tcp(fabric);
  if (!listener) return listener.error();
  auto intake = Intake::open(fabric, outside);
  if (!intake) return intake.error();
  return std::make_unique<EventLoop>(*std::move(listener), *std::move(intake));
}

EventLoop::EventLoop(Descriptor listener, Intake intake)
    : listener_(std::move(listener)),
      intake_(std::move(intake)),
      streams_(poller_, unhurried_, local_endpoint(listener_).address,
               [this](const Datagram& ring) {
                 send(Socket::fabric, {&ring, 1});
               }),
      wakeup_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  poller_.watch(listener_.get(), kListenerToken, EPOLLIN);
  poller_.watch(wakeup_.get(), kWakeupToken, EPOLLIN);
  intake_.for_each_source([this](size_t source, Socket, const Port& port) {
    poller_.watch(port.fd(), kPortToken + source, EPOLLIN);
  });
  unhurried_.watch(intake_.fabric_port().unhurried_fd(), kPortToken + Intake::kFabric, EPOLLIN);
  intake_.fabric_port().set_filter(std::bind_front(&StreamSet::take_ring, &streams_));
}

Load EventLoop::load() const {
  Load load = intake_.load();
  load.is_short_of_cpu = deputy_ && deputy_->is_in_demand();
  return load;
}

void EventLoop::set_busy_notices(std::shared_ptr<const BusyNotices> notices) {
  if (notices && !deputy_)
    deputy_.emplace(intake_.port(Socket::fabric).fd(), linger_, intake_.deputys_port());
  if (deputy_) deputy_->set_notices(std::move(notices));
}

void EventLoop::run(Node& node) {
  Time polled_at = now();
  Time deadline = polled_at;
  Duration rest_of_round{};
  stalls_.begin(polled_at);
  while (!stopping_) {
    const auto events = wait(deadline);
    stalls_.end_step(round_at_ = now(), "waking");
    for (const epoll_event& event : events) dispatch(event);
    for (const epoll_event& event : unhurried_.wait({})) dispatch(event);
    // The events are old news if the thread lost its core as it woke.
    const bool was_away = round_at_ - polled_at > kStall + linger_;
    if (was_away) intake_.note_signs_of_life();
    intake_.read(node, std::max(kPortSlice, linger_));
    intake_.read_more_control(node, rest_of_round + (now() - round_at_));
    const Time read_at = now();
    stalls_.end_step(read_at, "events");
    streams_.deliver(node, read_at + std::max(stream_slice_, linger_ / 2));
    if (was_away ? !intake_.is_drained() || now() - round_at_ > kStall : now() - polled_at > kStall + linger_)
      catch_up(intake_, node, monotonic_now, thread_cpu_time);
    stalls_.end_step(polled_at = now(), "messages");

    is_control_round_ = false;
    deadline = node.poll();
    if (streams_.flush(/*has_more_work=*/deadline <= polled_at)) deadline = std::min(deadline, polled_at);
    if (deadline <= polled_at) is_control_round_ = false;  // work is left over
    const Time ended_at = now();
    rest_of_round = ended_at - read_at;
    stalls_.end_step(ended_at, "polling");
    intake_.end_round(ended_at, deadline <= ended_at);
    if (deputy_) deputy_->end_round(ended_at, deadline, intake_.is_fabric_drained());
    if (polled_at >= log_drops_at_) log_drops();
    if (leave_within_.load() != Duration::max()) see_off(node);
  }
  deputy_.reset();
}

std::span<const epoll_event> EventLoop::wait(Time deadline) {
  if (!streams_.has_deliveries()) linger(deadline);
  const Time start = now();
  const bool has_work = streams_.has_deliveries() || !intake_.is_drained();
  const Duration longest = streams_.has_unhurried() ? kLongestUnhurriedWait : kLongestWait;
  const Time wake_at = has_work ? start : std::clamp(deadline, start, start + longest);
  stalls_.excuse(wake_at - start);
  return poller_.wait(wake_at - start);
}

void EventLoop::linger(Time deadline) {
  Duration pause = gathering_.pause(intake_, linger_, round_at_, now(), deadline);
  if (is_control_round_ && intake_.is_drained())
    pause = std::max(pause, pause_after_control(now() - round_at_));
  stalls_.excuse(pause);
  std::this_thread::sleep_for(pause);
}

void EventLoop::dispatch(const epoll_event& event) {
  const uint64_t token = event.data.u64;
  if (token == kWakeupToken) return run_posted();
  if (token == kListenerToken) return streams_.accept_from(listener_);
  if (token < kPortToken) return streams_.on_event(StreamId{token}, event.events);
  intake_.note_readable(token - kPortToken);
}

uint64_t EventLoop::overflows(Socket socket) const {
  const Drops drops = count_drops()[raw(socket)].value_or(Drops{});
  return drops.receiving + drops.sending_without_room;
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

// Datagrams pass through the kernel as one run only if they share a source port. So an overloaded
// I/O node stops spreading flows over its ports, and forwards more. See journal/one-port-in-an-overload.md.
void EventLoop::send(Socket socket, std::span<const Datagram> datagrams) {
  std::vector<Datagram> from_one_port;
  if (socket == Socket::outside && intake_.load().is_overloaded) {
    from_one_port.assign(datagrams.begin(), datagrams.end());
    for (Datagram& datagram : from_one_port) datagram.flow_port = 0;
    datagrams = from_one_port;
  }
  intake_.port(socket).send(datagrams);
}

void EventLoop::send_unfragmented(Socket socket, const Datagram& datagram) {
  intake_.port(socket).send_unfragmented(datagram);
}

std::array<std::optional<EventLoop::Drops>, 2> EventLoop::count_drops() const {
  std::array<std::optional<Drops>, 2> drops;
  intake_.for_each_source([&](size_t, Socket socket, const Port& port) {
    Drops sum = drops[raw(socket)].value_or(Drops{socket == Socket::outside ? intake_.stale_datagrams() : 0});
    sum.receiving += port.receive_overflows();
    sum.sending_without_room += port.send_overflows();
    sum.sending += port.send_drops();
    drops[raw(socket)] = sum;
  });
  return drops;
}

void EventLoop::measure(Metrics& metrics) const {
  metrics.add({"overloaded", "Whether datagrams come faster than this node can deal with them."},
              load().has_lasted);
  const auto drops = count_drops();
  for (const Socket socket : kSockets) {
    const std::optional<Drops>& total = drops[raw(socket)];
    if (!total) continue;
    const char* name = socket == Socket::fabric ? "fabric" : "outside";
    metrics.add({"socket_overflows_total", "Datagrams that arrived at a full socket."}, total->receiving,
                "socket", name);
    metrics.add({"socket_send_failures_total", "Datagrams that the kernel would not take."}, total->sending,
                "socket", name);
  }
}

void EventLoop::log_drops() {
  log_drops_at_ = now() + kDropLogInterval;
  const auto drops = count_drops();
  for (const Socket socket : kSockets) {
    const Drops total = drops[raw(socket)].value_or(Drops{});
    const Drops before = std::exchange(logged_drops_[raw(socket)], total);
    if (total.receiving == before.receiving && total.sending == before.sending) continue;
    spdlog::warn("event=datagrams_dropped socket={} receiving={} sending={}",
                 socket == Socket::fabric ? "fabric" : "outside", total.receiving - before.receiving,
                 total.sending - before.sending);
  }
}

}  // namespace perch::runtime

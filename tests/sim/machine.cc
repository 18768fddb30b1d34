#include "machine.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "kernel.h"
#include "other_release.h"
#include "wire/fabric.h"

namespace perch::sim {
namespace {

// What a round takes when the node asks for another at once.
constexpr Duration kRound = 50us;
constexpr size_t kSocketDatagrams = 500;

runtime::Socket socket_at(uint16_t port) {
  return port == kFabricPort ? runtime::Socket::fabric : runtime::Socket::outside;
}

// As runtime::fabric_sorter().
bool is_for_deputy(Bytes datagram) {
  constexpr size_t kKindAt = wire::FabricHeader::kKindAt;
  return datagram.size() > kKindAt && datagram[kKindAt] == raw(wire::BundleKind::renewal);
}

}  // namespace

void speak_as(const Timeline& timeline, std::string_view name) {
  if (!spdlog::should_log(spdlog::level::err)) return;
  spdlog::set_pattern(fmt::format("{:.4f} {:<13} %v", to_seconds(timeline.now().time_since_epoch()), name));
}

void narrate(const Timeline& timeline, std::string_view text) {
  speak_as(timeline, "***");
  spdlog::info("{}", text);
}

Machine::Machine(std::string name, Ipv4Address address, Timeline& timeline, Underlay& underlay,
                 Duration offset, double drift, Boot boot)
    : name_(std::move(name)),
      address_(address),
      timeline_(timeline),
      underlay_(underlay),
      offset_(offset),
      drift_(drift),
      boot_(std::move(boot)) {
  underlay.plug(address, *this);
}

Machine::~Machine() {
  if (loop_) loop_->end();
  node_.reset();
}

void Machine::run_on(Core& core, const Profile& profile) {
  loop_ = std::make_unique<TimedLoop>(timeline_, core, profile, [this] {
    if (notices_)
      notices_->write(timeline_.now(), [this](const Datagram& notice) {
        underlay_.send({address_, kFabricPort}, notice);
      });
    return notices_ != nullptr;
  });
}

void Machine::charge(Duration cpu) {
  if (loop_) loop_->charge(cpu);
}

void Machine::note_work(Cost cost) { charge(Duration(cost)); }

void Machine::charge_message(size_t bytes) {
  if (loop_) loop_->charge_message(bytes);
}

Time Machine::now() const {
  if (loop_) return loop_->read_clock();
  busy_until_ = std::max(busy_until_, timeline_.now()) + (is_in_round_ ? step_cost_ : Duration{});
  return by_own_clock(busy_until_);
}

Time Machine::by_own_clock(Time true_time) const {
  const Duration since = true_time.time_since_epoch();
  return Time(offset_ + since + std::chrono::duration_cast<Duration>(since * drift_));
}

std::string Machine::metrics() const {
  Metrics metrics;
  if (node_) node_->measure(metrics);
  return metrics.print(name_);
}

Kernel& Machine::load_kernel() {
  kernel_ = std::make_unique<Kernel>();
  return *kernel_;
}

bool Machine::forward_in_kernel(Endpoint from, Bytes datagram) {
  if (!kernel_ || loop_) return false;  // on a core, forwarding must take that core's time
  const Kernel::Decision decision = kernel_->decide(clock(), from.address, datagram);
  if (decision.verdict == fib::Verdict::send) {
    const Datagram sent{decision.to, decision.datagram};
    if (tap_) tap_(*this, runtime::Socket::outside, true, sent);
    underlay_.send({address_, kOutsidePort}, sent);
  }
  return decision.verdict != fib::Verdict::punt;
}

void Machine::start() {
  if (node_) return;
  powered_ = true;
  ++life_;
  ++boots_;
  node_ = boot_(*this);
  if (loop_) return loop_->start(*node_);
  run_at(timeline_.now());
}

void Machine::stop(bool politely) {
  if (loop_) loop_->end();
  underlay_.drop_streams(address_, politely);
  ++life_;
  if (kernel_ && node_) kernel_->hide_further_writes();
  node_.reset();
  powered_ = politely && powered_;
  if (!powered_) kernel_.reset();
  paused_ = false;
  letters_.clear();
  tasks_.clear();
}

void Machine::starve() {
  pause();
  timeline_.after(20ms, [this, starvation = ++starvation_] { send_notices(starvation); });
}

void Machine::send_notices(uint32_t starvation) {
  if (starvation != starvation_ || !paused_ || !notices_) return;
  const auto send = [this](const Datagram& notice) { underlay_.send({address_, kFabricPort}, notice); };
  notices_->write(clock(), send);
  // Nobody is named unless the test holds a host::Suspect, and then only at the second look.
  notices_->write_if_stuck([](const Datagram& /*notice*/) {});
  notices_->write_if_stuck(send);
  timeline_.after(runtime::BusyNotices::kInterval, [=, this] { send_notices(starvation); });
}

void Machine::resume() {
  ++starvation_;
  paused_ = false;
  run_at(timeline_.now());
}

Station::Presence Machine::presence() const {
  return node_ ? Presence::listening : powered_ ? Presence::refusing : Presence::absent;
}

void Machine::send(runtime::Socket socket, std::span<const Datagram> datagrams) {
  if (loop_) loop_->charge_sending(socket, datagrams);
  if (was_killed_in_round()) return;
  for (const Datagram& datagram : datagrams) {
    if (tap_) tap_(*this, socket, true, datagram);
    underlay_.send({address_, socket == runtime::Socket::fabric ? kFabricPort : kOutsidePort}, datagram);
  }
}

runtime::StreamId Machine::connect(Endpoint to) { return underlay_.connect(address_, to.address); }

void Machine::send(runtime::StreamId stream, Bytes message) {
  charge_message(message.size());
  if (!was_killed_in_round()) underlay_.send(stream, message);
}

void Machine::send_unhurried(runtime::StreamId stream, Bytes message) {
  charge_message(message.size());
  if (!was_killed_in_round()) underlay_.send(stream, message, /*is_hurried=*/false);
}

void Machine::close(runtime::StreamId stream) {
  closed_.insert(stream);
  underlay_.close(stream);
}

void Machine::receive(Endpoint from, uint16_t port, Buffer datagram) {
  if (port == kOutsidePort && forward_in_kernel(from, datagram)) return;
  if (port == kFabricPort && notices_ && is_for_deputy(datagram))
    return notices_->read(clock(), {from, datagram});
  if (node_ && loop_) return loop_->receive(socket_at(port), from, std::move(datagram));
  if (!node_ || letters_.size() >= kSocketDatagrams) return;
  letters_.push_back({socket_at(port), from, std::move(datagram)});
  run_at(timeline_.now());
}

// Outside, those bits are a customer's.
void Machine::receive_unhurried(Endpoint from, uint16_t port, Buffer datagram) {
  if (port != kFabricPort) return receive(from, port, std::move(datagram));
  if (node_ && loop_) return loop_->receive_unhurried(from, std::move(datagram));
  if (!node_ || letters_.size() >= kSocketDatagrams) return;
  letters_.push_back({runtime::Socket::fabric, from, std::move(datagram), timeline_.now()});
}

Duration Machine::waited(const Datagram& datagram) const {
  return loop_ ? loop_->waited(datagram) : letter_waited_;
}

void Machine::receive(runtime::StreamId stream, Buffer message, bool wakes) {
  post(
      stream,
      [this, stream, message = std::move(message)] {
        if (loop_ && secured_.insert(stream).second) charge(kHandshakeCost);
        charge_message(message.size());
        if (!closed_.contains(stream)) node_->on_message(stream, message);
      },
      wakes);
}

void Machine::receive_close(runtime::StreamId stream, runtime::CloseReason reason) {
  post(
      stream,
      [=, this] {
        if (!closed_.contains(stream)) node_->on_closed(stream, reason);
      },
      /*wakes=*/true);
}

void Machine::post(runtime::StreamId stream, std::function<void()> task, bool wakes) {
  if (!node_) return;
  if (loop_) return loop_->post(stream, std::move(task), wakes);
  tasks_.push_back(std::move(task));
  run_at(timeline_.now() + (wakes ? Duration{} : runtime::kLongestUnhurriedWait));
}

void Machine::run_at(Time when) {
  when = std::max(when, busy_until_);
  if (when >= run_at_) return;
  run_at_ = when;
  timeline_.at(when, [this, when] {
    if (run_at_ != when) return;
    run_at_ = kNever;
    if (node_ && !paused_) run();
  });
}

uint64_t Machine::overflows(runtime::Socket socket) const { return loop_ ? loop_->overflows(socket) : 0; }

Time Machine::drained_of(CustomerId customer) const {
  return loop_ ? loop_->intake().drained_of(customer) : Network::drained_of(customer);
}

Time Machine::control_drained_at() const {
  return loop_ ? loop_->intake().control_drained_at() : Network::control_drained_at();
}

uint64_t Machine::control_overflows() const { return loop_ ? loop_->intake().control_overflows() : 0; }

runtime::Load Machine::load() const { return loop_ ? loop_->load() : runtime::Load{}; }

Time Machine::drained_at(runtime::Socket socket) const {
  if (loop_) return loop_->intake().drained_at(socket);
  return socket == runtime::Socket::outside && timeline_.now() < outside_unread_until_ ? Time{} : now();
}

void Machine::run() {
  speak_as(timeline_, name_);
  is_other_release = is_other_release_;
  const absl::Cleanup be_this_release = [] { is_other_release = false; };
  for (Letter& letter : std::exchange(letters_, {})) {
    if (letter.socket == runtime::Socket::outside && timeline_.now() < outside_unread_until_) {
      letters_.push_back(std::move(letter));
      continue;
    }
    const Datagram datagram{letter.from, letter.bytes,
                            letter.unhurried_since ? runtime::kUnhurried : uint8_t{0}};
    letter_waited_ =
        by_own_clock(timeline_.now()) - by_own_clock(letter.unhurried_since.value_or(timeline_.now()));
    if (tap_) tap_(*this, letter.socket, false, datagram);
    node_->on_datagrams(letter.socket, {&datagram, 1});
  }
  for (const auto& task : std::exchange(tasks_, {})) task();
  if (tasks_.empty()) closed_.clear();

  is_in_round_ = true;
  const Time deadline = node_->poll();
  is_in_round_ = false;
  if (deadline == kNever) return;
  const auto wait = std::chrono::duration_cast<Duration>((std::max(deadline, now()) - now()) / (1 + drift_));
  run_at(timeline_.now() + std::max(wait + 1us, kRound));
}

}  // namespace perch::sim

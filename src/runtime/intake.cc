#include "runtime/intake.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/random.h"
#include "runtime/system.h"

namespace perch::runtime {
namespace {

constexpr Duration kCalm = 1s;  // without a sign of overload, after which it is over
constexpr Duration kNoRespite = 50ms;
constexpr Duration kLongestWait = 750ms;
constexpr Duration kLongestControlTurn = 5ms;  // half the time between heartbeats
constexpr size_t kSampleGap = 16;

// The excess queue keeps a burst whole. Once its wait shows that there is no end to it, it keeps little.
constexpr Duration kLongestBurst = 500ms;
constexpr size_t kShortExcessBytes = 256 << 10;
constexpr size_t kExcessBatchBytes = 8 << 10;
constexpr uint64_t kRoundsPerExcessTurn = 16;  // if there is no time to spare

Result<std::unique_ptr<UdpSocket>> open_port(Endpoint local) {
  auto socket = UdpSocket::open(local);
  if (!socket) return socket.error();
  if (const size_t granted = (*socket)->receive_buffer_bytes(); granted < UdpSocket::kDefaultBufferBytes)
    spdlog::info("event=small_buffer socket={} bytes={} remedy=\"raise net.core.rmem_max\"", local, granted);
  return socket;
}

Result<std::unique_ptr<UdpSocket>> open_deputys_port(UdpSocket& fabric) {
  constexpr size_t kBufferBytes = 256 << 10;  // an answer that has waited is of no use
  auto socket = fabric.open_sibling();
  if (!socket) return socket.error();
  (*socket)->resize_receive_buffer(kBufferBytes);
  return socket;
}

// Whether to drop what diverted senders have in this batch of the data queue. If that is nearly all of it,
// the wait will be several times as long before the last of theirs is read, so the others cannot wait as for
// a burst.
bool holds_up_others(std::span<const Datagram> batch, std::span<const Diversion> diversions, Duration wait) {
  constexpr Duration kLongestWaitBehindFlood = 100ms;
  constexpr ptrdiff_t kDatagramsForEachOther = 16;
  if (wait > kLongestBurst) return true;
  if (wait <= kLongestWaitBehindFlood) return false;
  const auto is_others = [&](const Datagram& each) { return !has_diverted_mark(each.bytes, diversions); };
  return kDatagramsForEachOther * std::ranges::count_if(batch, is_others) < std::ssize(batch);
}

}  // namespace

Result<Intake> Intake::open(Endpoint fabric, std::optional<Endpoint> outside) {
  auto fabric_socket = open_port(fabric);
  if (!fabric_socket) return fabric_socket.error();
  auto fabric_port = FabricPort::open(*std::move(fabric_socket));
  if (!fabric_port) return fabric_port.error();
  std::array<std::unique_ptr<UdpSocket>, kFabric> sockets;
  const auto add = [&](size_t source, Result<std::unique_ptr<UdpSocket>> port) -> Result<> {
    if (!port) return port.error();
    (*port)->time_arrivals();
    (*port)->receive_traffic_class();
    sockets[source] = *std::move(port);
    return Ok{};
  };
  Result<> added = Ok{};
  if (outside) {
    added = add(kData, open_port(*outside));
    UdpSocket* first = sockets[kData].get();
    if (added) added = add(kControl, first->open_sibling());
    if (added) added = add(kExcess, first->open_sibling());
    if (added) added = first->open_flow_ports();
    if (added) first->ignore_path_mtu();
    if (added && !first->sort_with(no_sorter())) return system_failure("cannot sort UDP datagrams");
  }
  if (!added) return added.error();
  auto deputys_port = outside ? open_deputys_port((*fabric_port)->socket()) : std::unique_ptr<UdpSocket>();
  if (!deputys_port) return deputys_port.error();
  Ports ports;
  std::ranges::move(sockets, ports.begin());
  ports[kFabric] = *std::move(fabric_port);
  Intake intake(std::move(ports), monotonic_now);
  intake.deputys_port_ = *std::move(deputys_port);
  return intake;
}

Intake::Intake(Ports ports, std::function<Time()> clock) : clock_(std::move(clock)) {
  read_at_ = clock_();
  for (size_t i = 0; i < kSources; ++i) sources_[i].port = std::move(ports[i]);
}

Port& Intake::port(Socket socket) const {
  const auto& port = sources_[socket == Socket::fabric ? kFabric : kData].port;
  PERCH_CHECK(port != nullptr);
  return *port;
}

void Intake::read(Node& node, Duration slice) {
  for (const size_t source : {kFabric, kControl, kData}) read_for(node, source, slice);
  if (sources_[kExcess].has_more) read_excess(node, slice);
}

void Intake::read_more_control(Node& node, Duration took) {
  read_for(node, kControl, std::min(took, kLongestControlTurn));
}

// The heaviest senders are diverted even if they did nothing wrong, so they get all the time that is spare.
// Its batches are small, so that the turn ends soon after the slice.
void Intake::read_excess(Node& node, Duration slice) {
  if (source_drained_at(kData) < diverted_at_) return;
  const bool has_time_to_spare = !is_behind();
  if (!has_time_to_spare && ++rounds_ % kRoundsPerExcessTurn != 0) return;
  Source& excess = sources_[kExcess];
  read_for(node, kExcess, has_time_to_spare ? slice : Duration{});
  excess.port->set_batch_bytes(excess.wait > kLongestWait ? UdpSocket::kDefaultBatchBytes
                                                          : kExcessBatchBytes);
  if (excess.wait > kLongestBurst && is_overloaded()) excess.port->resize_receive_buffer(kShortExcessBytes);
}

// The further behind a node is, the fuller the bundles of its rounds, and so the less each packet costs it.
void Intake::read_for(Node& node, size_t source, Duration slice) {
  if (!sources_[source].has_more) return;
  const Time until = clock_() + slice;
  do {
    read_batch(node, source);
  } while (sources_[source].has_more && clock_() < until);
}

void Intake::note_signs_of_life() {
  note_readable(kFabric);
  if (faces_outside()) note_readable(is_overloaded() ? kControl : kData);
}

bool Intake::catch_up(Node& node) {
  const size_t outside = is_overloaded() ? kControl : kData;
  read_batch(node, kFabric);
  if (sources_[outside].port) read_batch(node, outside);
  // Control that came before the sorting began is in the data queue.
  if (outside == kControl && sources_[kData].has_more && sources_[kData].drained_at <= overloaded_since_)
    read_batch(node, kData);
  return sources_[kFabric].has_more || sources_[outside].has_more;
}

void Intake::read_batch(Node& node, size_t index) {
  // What an overload has left there came first.
  if (index == kData && !is_overloaded() && sources_[kExcess].has_more) {
    read_batch(node, kExcess);
    if (sources_[kExcess].has_more) return;
  }
  Source& source = sources_[index];
  const Time now = clock_();
  if (index == kData && !withheld_.empty()) {
    if (has_woken_) return void(source.has_more = false);
    node.on_datagrams(Socket::outside, std::exchange(withheld_, {}));
  }
  const auto datagrams = source.port->receive();
  datagrams_read_ += datagrams.size();
  has_woken_ |= now - std::exchange(read_at_, now) > kLongestWait;
  source.has_more = !source.port->drained();
  source.wait =
      source.has_more && !datagrams.empty() ? source.port->waited(datagrams.size() - 1) : Duration{};

  const bool is_sorted = is_overloaded() && index != kFabric;
  const auto queue = static_cast<Queue>(index);
  if (index == kExcess ? is_sorted : index != kFabric && source.has_more) sample(node, queue, datagrams);
  if (is_sorted && !datagrams.empty() && source.port->waited(datagrams.size() - 1) > kLongestWait) {
    stale_ += datagrams.size();
    if (index == kControl) stale_control_ += datagrams.size();
  } else if (is_sorted && index == kData && holds_up_others(datagrams, diversions_, source.wait)) {
    pass_all_but_excess(node, datagrams);
  } else if (has_woken_ && index == kData) {
    pass_after_pause(node, datagrams);
  } else if (!datagrams.empty()) {
    node.on_datagrams(socket_of(index), datagrams);
  }

  source.drained_at = now - source.wait;
  if (!source.has_more) {
    source.standing.on_empty();
    if (index == kData || index == kControl) senders_.forget_counts(queue);
  } else if (index != kExcess && source.standing.on_read(now, source.wait)) {
    on_standing(now, index);
  } else if (index != kFabric && source.standing.take_fall()) {
    // Over a long backlog, even a light sender's samples would add up to those of a heavy one.
    senders_.forget_counts(queue);
  }
}

// What a heavy sender had queued before it was diverted is ahead of everybody's data. If it were all dealt
// with, that would grow stale behind it.
// Until it is next polled, a node that has been paused drops all that comes from outside as too old. So what
// is not waits for the next round, in the port's own memory.
void Intake::pass_after_pause(Node& node, std::span<const Datagram> datagrams) {
  size_t old = 0;
  while (old < datagrams.size() && sources_[kData].port->waited(old) > kLongestWait) ++old;
  if (old != 0) node.on_datagrams(Socket::outside, datagrams.first(old));
  withheld_ = datagrams.subspan(old);
  if (!withheld_.empty()) sources_[kData].has_more = false;
}

void Intake::pass_all_but_excess(Node& node, std::span<const Datagram> datagrams) {
  std::vector<Datagram> kept;
  for (const Datagram& datagram : datagrams) {
    if (!has_diverted_mark(datagram.bytes, diversions_)) kept.push_back(datagram);
  }
  stale_ += datagrams.size() - kept.size();
  if (!kept.empty()) node.on_datagrams(Socket::outside, kept);
}

void Intake::sample(const Node& node, Queue queue, std::span<const Datagram> datagrams) {
  for (size_t i = mix(++samples_) % kSampleGap; i < datagrams.size(); i += kSampleGap) {
    if (const auto sender = node.sender_of(datagrams[i])) senders_.count(queue, *sender);
  }
}

void Intake::on_standing(Time now, size_t source) {
  overloaded_at_ = now;
  const bool is_new = !is_overloaded();
  if (is_new) {
    spdlog::warn("event=overloaded socket={}", source == kFabric ? "fabric" : "outside");
    overloaded_since_ = now;
  }
  const bool has_diverted = source != kFabric && senders_.divert_from(static_cast<Queue>(source));
  if (has_diverted) {
    senders_.forget_counts(Queue::excess);
    pardon_at_ = now + kCalm;
  }
  if (is_new || has_diverted) sort();
  if (has_diverted && source == kData) diverted_at_ = clock_();
  if (is_new && sources_[kData].port) data_drops_before_ = sources_[kData].port->receive_overflows();
}

void Intake::end_round(Time now, bool more_work) {
  has_woken_ = false;
  if (!withheld_.empty()) sources_[kData].has_more = true;
  if (!more_work && is_drained()) idle_at_ = now;
  if (!is_overloaded()) return;
  // An I/O node that sheds keeps its queues short, but has no time to spare. Nor has a host with long work.
  if (sources_[kData].port && now - idle_at_ > kNoRespite) overloaded_at_ = now;
  if (now - overloaded_at_ > kCalm) {
    spdlog::info("event=overload_over lasted_ms={}", (overloaded_at_ - overloaded_since_) / 1ms);
    overloaded_since_ = kNever;
    senders_ = {};
    if (const auto& port = sources_[kData].port)
      sorted_data_drops_ += port->receive_overflows() - data_drops_before_;
    if (const auto& port = sources_[kExcess].port)
      port->resize_receive_buffer(UdpSocket::kDefaultBufferBytes);
    sort();
    if (faces_outside()) sources_[kData].has_more = sources_[kExcess].has_more = true;
  } else if (now >= pardon_at_) {
    pardon_at_ = now + kCalm;
    if (senders_.pardon_light()) sort();
  }
}

void Intake::sort() {
  const auto& port = sources_[kData].port;
  diversions_ = senders_.diversions();
  if (port && !port->sort_with(is_overloaded() ? queue_sorter(diversions_) : no_sorter()))
    spdlog::warn("event=sorter_refused cause={:?}", system_failure("net.core.optmem_max may be low").message);
}

bool Intake::is_behind() const {
  return sources_[kFabric].has_more || sources_[kControl].has_more || sources_[kData].has_more;
}

bool Intake::is_drained() const { return std::ranges::none_of(sources_, &Source::has_more); }

Time Intake::drained_at(Socket socket) const {
  Time at = clock_();
  for_each_source([&](size_t source, Socket its_socket, const Port& /*port*/) {
    // What is diverted is meant to wait.
    if (its_socket == socket && source != kExcess) at = std::min(at, source_drained_at(source));
  });
  return at;
}

Time Intake::drained_of(CustomerId customer) const {
  const Time at = drained_at(Socket::outside);
  return !is_overloaded() || senders_.has_diverted(customer) ? std::min(at, source_drained_at(kExcess)) : at;
}

Time Intake::source_drained_at(size_t source) const {
  const Time now = clock_();
  return sources_[source].port->is_readable() ? sources_[source].drained_at : now;
}

// Control that came before the sorting began is in the data queue.
Time Intake::control_drained_at() const {
  const bool is_apart = sources_[kData].port && source_drained_at(kData) > overloaded_since_;
  return is_apart ? source_drained_at(kControl) : drained_at(Socket::outside);
}

uint64_t Intake::control_overflows() const {
  const auto& data = sources_[kData].port;
  if (!data) return 0;
  const uint64_t unsorted =
      (is_overloaded() ? data_drops_before_ : data->receive_overflows()) - sorted_data_drops_;
  return unsorted + sources_[kControl].port->receive_overflows() + stale_control_ + data->send_overflows();
}

Load Intake::load() const {
  return {.is_overloaded = is_overloaded(),
          .has_lasted = is_overloaded() && overloaded_at_ - overloaded_since_ >= kCalm,
          .is_behind = is_behind(),
          .fabric_wait = sources_[kFabric].wait};
}

}  // namespace perch::runtime

#include "runtime/udp_socket.h"

#include <cstring>

#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <poll.h>

#include "runtime/system.h"

namespace perch::runtime {
namespace {

// Holds any datagram. The odd cache line keeps the slots from all starting in the same cache set.
constexpr size_t kSlotBytes = 65'536 + 64;

// The kernel's limits on a run of datagrams that it is handed as one.
constexpr size_t kMostInRun = 64;
constexpr size_t kMostRunBytes = 65'507;

// Within the range that RFC 7348, 5 recommends, and above the one from which Linux hands out ports.
constexpr uint32_t kFirstFlowPort = 61'000;

// The kernel charges a queue for whole buffers: at most twice this, plus four times a message's length.
constexpr size_t kChargePerMessage = 2 << 10;

// A queue this long can be refused more before it is full, when all of the machine's together reach udp_mem.
constexpr size_t kLongQueueBytes = 4 << 20;

// Behind those that the message has. Its `msg_control` has the room.
template <class T>
void add_control(msghdr& message, int level, int type, T value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(message.msg_control) + message.msg_controllen);
  *control = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

void add_traffic_class(msghdr& message, int traffic_class) {
  if (traffic_class != 0) add_control(message, IPPROTO_IP, IP_TOS, traffic_class);
}

iovec to_iovec(Bytes bytes) { return {const_cast<uint8_t*>(bytes.data()), bytes.size()}; }

void size_buffer(const Descriptor& socket, int forced, int capped, size_t bytes) {
  const int size = static_cast<int>(bytes);
  if (!set_option(socket, SOL_SOCKET, forced, size)) set_option(socket, SOL_SOCKET, capped, size);
}

template <class T>
std::optional<T> find_control(msghdr message, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    T value{};
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

std::array<uint32_t, SK_MEMINFO_VARS> memory_of(const Descriptor& socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory;
}

Result<std::unique_ptr<UdpSocket>> open_socket(Endpoint local, size_t buffer_bytes, bool shares_port) {
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return system_failure("cannot open a UDP socket");
  size_buffer(socket, SO_RCVBUFFORCE, SO_RCVBUF, buffer_bytes);
  size_buffer(socket, SO_SNDBUFFORCE, SO_SNDBUF, buffer_bytes);
  set_option(socket, SOL_UDP, UDP_GRO, 1);
  if (shares_port) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  if (!bind_to(socket, local)) return system_failure(fmt::format("cannot bind UDP {}", local));
  return std::make_unique<UdpSocket>(std::move(socket));
}

}  // namespace

bool send_datagram(int socket, const Datagram& datagram) {
  sockaddr_in peer = to_sockaddr(datagram.peer);
  iovec bytes = to_iovec(datagram.bytes);
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> options{};
  msghdr message{.msg_name = &peer,
                 .msg_namelen = sizeof peer,
                 .msg_iov = &bytes,
                 .msg_iovlen = 1,
                 .msg_control = options.data()};
  add_traffic_class(message, datagram.traffic_class);
  return sendmsg(socket, &message, 0) >= 0;
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::open(Endpoint local, size_t buffer_bytes) {
  return open_socket(local, buffer_bytes, /*shares_port=*/false);
}

// The first socket is bound before it offers to share, so it still fails on a port that is in use.
Result<std::unique_ptr<UdpSocket>> UdpSocket::open_sibling() const {
  set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  return open_socket(local(), kDefaultBufferBytes, /*shares_port=*/true);
}

Result<> UdpSocket::open_flow_ports() {
  const Ipv4Address own = local().address;
  for (uint32_t port = kFirstFlowPort; flow_ports_.size() < Datagram::kFlowPorts; ++port) {
    Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (!socket) return system_failure("cannot open a UDP socket");
    const sockaddr_in address = to_sockaddr({own, static_cast<uint16_t>(port)});
    if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
      if (errno == EADDRINUSE && port < UINT16_MAX) continue;
      return system_failure(
          fmt::format("cannot bind {} UDP ports from {}:{} up", Datagram::kFlowPorts, own, kFirstFlowPort));
    }
    size_buffer(socket, SO_SNDBUFFORCE, SO_SNDBUF, kDefaultBufferBytes);
    set_option(socket, SOL_SOCKET, SO_RCVBUF, 0);  // it is never read
    flow_ports_.push_back({std::move(socket), {}});
  }
  return Ok{};
}

std::vector<uint16_t> UdpSocket::flow_ports() const {
  std::vector<uint16_t> ports;
  for (const FlowPort& each : flow_ports_) ports.push_back(local_endpoint(each.socket).port);
  return ports;
}

void UdpSocket::ignore_path_mtu() {
  mtu_discovery_ = IP_PMTUDISC_OMIT;
  set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, mtu_discovery_);
  for (const FlowPort& each : flow_ports_)
    set_option(each.socket, IPPROTO_IP, IP_MTU_DISCOVER, mtu_discovery_);
}

void UdpSocket::receive_singly() { set_option(socket_, SOL_UDP, UDP_GRO, 0); }

void UdpSocket::receive_traffic_class() { set_option(socket_, IPPROTO_IP, IP_RECVTOS, 1); }

UdpSocket::Headers::Headers() {
  for (size_t i = 0; i < kBatch; ++i) {
    messages[i].msg_hdr = {
        .msg_name = &peers[i], .msg_namelen = sizeof(sockaddr_in), .msg_iov = &vectors[i], .msg_iovlen = 1};
  }
}

UdpSocket::UdpSocket(Descriptor socket)
    : socket_(std::move(socket)), slots_(std::make_unique_for_overwrite<uint8_t[]>(kBatch * kSlotBytes)) {
  for (size_t i = 0; i < kBatch; ++i) in_.vectors[i] = {&slots_[i * kSlotBytes], kSlotBytes};
}

void UdpSocket::resize_receive_buffer(size_t bytes) {
  size_buffer(socket_, SO_RCVBUFFORCE, SO_RCVBUF, bytes);
}

void UdpSocket::time_arrivals() {
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  timed_ = true;
}

Duration UdpSocket::waited(size_t datagram) const {
  const auto slot = static_cast<size_t>(received_[datagram].bytes.data() - slots_.get()) / kSlotBytes;
  const auto arrived = find_control<timespec>(in_.messages[slot].msg_hdr, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!arrived) return {};
  const timespec& now = received_at_;
  return std::max(Duration{}, (now.tv_sec - arrived->tv_sec) * 1s + (now.tv_nsec - arrived->tv_nsec) * 1ns);
}

bool UdpSocket::is_readable() const {
  pollfd readable{.fd = fd(), .events = POLLIN};
  return ::poll(&readable, 1, 0) != 0;
}

std::span<const Datagram> UdpSocket::receive() {
  for (size_t i = 0; i < wanted_; ++i) {
    in_.messages[i].msg_hdr.msg_control = &notes_[i];
    in_.messages[i].msg_hdr.msg_controllen = sizeof(Notes);
  }
  const auto count =
      static_cast<size_t>(std::max(0, recvmmsg(fd(), in_.messages.data(), wanted_, 0, nullptr)));
  if (timed_) clock_gettime(CLOCK_REALTIME, &received_at_);
  drained_ = count < wanted_;

  received_.clear();
  size_t bytes = 0;
  for (size_t i = 0; i < count; ++i) {
    cut_run(i);
    bytes += in_.messages[i].msg_len;
  }
  if (bytes > 0) wanted_ = std::clamp<size_t>(batch_bytes_ * count / bytes, 1, kBatch);
  backlog_bytes_ += 2 * bytes + count * kChargePerMessage;
  longest_backlog_bytes_ = std::max(longest_backlog_bytes_, backlog_bytes_);
  if (drained_) backlog_bytes_ = 0;
  return received_;
}

// A run of datagrams from one peer may come as one message (UDP_GRO).
void UdpSocket::cut_run(size_t slot) {
  const Endpoint peer = to_endpoint(in_.peers[slot]);
  const int each = find_control<int>(in_.messages[slot].msg_hdr, SOL_UDP, UDP_GRO).value_or(0);
  const uint8_t traffic_class =
      find_control<uint8_t>(in_.messages[slot].msg_hdr, IPPROTO_IP, IP_TOS).value_or(0);
  Bytes run(&slots_[slot * kSlotBytes], in_.messages[slot].msg_len);
  for (; each > 0 && std::cmp_greater(run.size(), each); run = run.subspan(each))
    received_.push_back({peer, run.first(each), traffic_class});
  received_.push_back({peer, run, traffic_class});
}

size_t UdpSocket::send(std::span<const Datagram> datagrams) {
  const size_t sent = flow_ports_.empty() ? send_from(socket_, datagrams) : send_by_flow(datagrams);
  send_drops_ += datagrams.size() - sent;
  return sent;
}

size_t UdpSocket::send_by_flow(std::span<const Datagram> datagrams) {
  const auto has_flow = [](const Datagram& datagram) { return datagram.flow_port != 0; };
  size_t sent = 0;
  for (auto next = datagrams.begin(); next != datagrams.end();) {
    const auto flows = std::find_if(next, datagrams.end(), has_flow);
    sent += send_from(socket_, {next, flows});
    for (next = flows; next != datagrams.end() && has_flow(*next); ++next)
      flow_ports_[next->flow_port - 1].unsent.push_back(*next);
    for (FlowPort& port : flow_ports_) {
      sent += send_from(port.socket, port.unsent);
      port.unsent.clear();
    }
  }
  return sent;
}

size_t UdpSocket::send_from(const Descriptor& socket, std::span<const Datagram> datagrams) {
  size_t sent = 0;
  for (size_t at = 0; at < datagrams.size(); at += kBatch)
    sent += send_batch(socket, datagrams.subspan(at, std::min(kBatch, datagrams.size() - at)));
  return sent;
}

void UdpSocket::send_unfragmented(const Datagram& datagram) {
  const bool has_flow = !flow_ports_.empty() && datagram.flow_port != 0;
  const Descriptor& socket = has_flow ? flow_ports_[datagram.flow_port - 1].socket : socket_;
  set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  send_datagram(socket.get(), datagram);
  set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, mtu_discovery_);
}

size_t UdpSocket::send_batch(const Descriptor& socket, std::span<const Datagram> datagrams) {
  const size_t messages = compose_messages(datagrams);
  size_t sent = 0;
  for (size_t next = 0; next < messages;) {
    const int count = sendmmsg(socket.get(), &out_.messages[next], messages - next, 0);
    for (int i = 0; i < count; ++i) sent += out_.messages[next++].msg_hdr.msg_iovlen;
    if (count > 0) continue;
    // The kernel stops at the first failure. An unreachable peer must not cost the others their datagrams.
    const msghdr& failed = out_.messages[next++].msg_hdr;
    if (errno == EAGAIN || errno == ENOBUFS || errno == ENOMEM) send_overflows_ += failed.msg_iovlen;
    sent += send_singly(socket, datagrams.subspan(failed.msg_iov - out_.vectors.data(), failed.msg_iovlen));
  }
  return sent;
}

// Returns the number of messages. Each is a run that passes through the kernel as one, and is cut into its
// datagrams as late as possible (UDP_SEGMENT).
size_t UdpSocket::compose_messages(std::span<const Datagram> datagrams) {
  for (size_t i = 0; i < datagrams.size(); ++i) out_.vectors[i] = to_iovec(datagrams[i].bytes);
  size_t messages = 0;
  for (size_t first = 0; first < datagrams.size(); ++messages) {
    msghdr& message = out_.messages[messages].msg_hdr;
    out_.peers[messages] = to_sockaddr(datagrams[first].peer);
    message.msg_iov = &out_.vectors[first];
    message.msg_iovlen = run_length(datagrams.subspan(first));
    message.msg_control = &send_options_[messages];
    message.msg_controllen = 0;
    add_traffic_class(message, datagrams[first].traffic_class);
    if (message.msg_iovlen > 1)
      add_control(message, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(datagrams[first].bytes.size()));
    first += message.msg_iovlen;
  }
  return messages;
}

// A run is for one peer and of one traffic class, and its datagrams are of one size, but for the last, which
// may be shorter.
size_t UdpSocket::run_length(std::span<const Datagram> datagrams) const {
  const size_t size = datagrams.front().bytes.size();
  if (size == 0 || size >= refused_run_bytes_) return 1;
  const size_t most = std::min({datagrams.size(), kMostInRun, kMostRunBytes / size});
  size_t length = 1;
  while (length < most && datagrams[length].peer == datagrams.front().peer &&
         datagrams[length].traffic_class == datagrams.front().traffic_class) {
    const size_t next = datagrams[length].bytes.size();
    if (next == 0 || next > size) break;
    ++length;
    if (next < size) break;
  }
  return length;
}

// After a failure. A run is refused if its datagrams need fragmenting, or if the device cannot checksum them.
size_t UdpSocket::send_singly(const Descriptor& socket, std::span<const Datagram> run) {
  if (run.size() == 1 || (errno != EINVAL && errno != EMSGSIZE && errno != EIO)) return 0;
  size_t sent = 0;
  for (const Datagram& datagram : run) sent += send_datagram(socket.get(), datagram) ? 1 : 0;
  if (sent > 0) refused_run_bytes_ = std::min(refused_run_bytes_, run.front().bytes.size());
  return sent;
}

uint64_t UdpSocket::receive_drops() const { return memory_of(socket_)[SK_MEMINFO_DROPS]; }

// The kernel has one count for a full queue and for bad checksums. Only reading shortens the queue, so if it
// was full then that much has been read in one go, or is still there.
uint64_t UdpSocket::receive_overflows() const {
  const auto memory = memory_of(socket_);
  const size_t longest =
      std::max(std::exchange(longest_backlog_bytes_, 0), backlog_bytes_ + memory[SK_MEMINFO_RMEM_ALLOC]);
  if (longest >= std::min<size_t>(memory[SK_MEMINFO_RCVBUF] / 2, kLongQueueBytes))
    receive_overflows_ += memory[SK_MEMINFO_DROPS] - judged_drops_;
  judged_drops_ = memory[SK_MEMINFO_DROPS];
  return receive_overflows_;
}

Endpoint UdpSocket::local() const { return local_endpoint(socket_); }

size_t UdpSocket::receive_buffer_bytes() const { return memory_of(socket_)[SK_MEMINFO_RCVBUF]; }

}  // namespace perch::runtime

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

void ask_to_segment(msghdr& message, MutableBytes room, uint16_t size) {
  message.msg_control = room.data();
  message.msg_controllen = room.size();
  cmsghdr* control = CMSG_FIRSTHDR(&message);
  *control = {.cmsg_len = CMSG_LEN(sizeof size), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
  std::memcpy(CMSG_DATA(control), &size, sizeof size);
}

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

Result<std::unique_ptr<UdpSocket>> UdpSocket::open(Endpoint local, size_t buffer_bytes) {
  return open_socket(local, buffer_bytes, /*shares_port=*/false);
}

// The first socket is bound before it offers to share, so it still fails on a port that is in use.
Result<std::unique_ptr<UdpSocket>> UdpSocket::open_sibling() const {
  set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  return open_socket(local(), kDefaultBufferBytes, /*shares_port=*/true);
}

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
  return received_;
}

// A run of datagrams from one peer may come as one message (UDP_GRO).
void UdpSocket::cut_run(size_t slot) {
  const Endpoint peer = to_endpoint(in_.peers[slot]);
  const int each = find_control<int>(in_.messages[slot].msg_hdr, SOL_UDP, UDP_GRO).value_or(0);
  Bytes run(&slots_[slot * kSlotBytes], in_.messages[slot].msg_len);
  for (; each > 0 && std::cmp_greater(run.size(), each); run = run.subspan(each))
    received_.push_back({peer, run.first(each)});
  received_.push_back({peer, run});
}

size_t UdpSocket::send(std::span<const Datagram> datagrams) {
  size_t sent = 0;
  for (size_t at = 0; at < datagrams.size(); at += kBatch) {
    sent += send_batch(datagrams.subspan(at, std::min(kBatch, datagrams.size() - at)));
  }
  send_drops_ += datagrams.size() - sent;
  return sent;
}

void UdpSocket::send_unfragmented(const Datagram& datagram) {
  set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  send_batch({&datagram, 1});
  set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
}

size_t UdpSocket::send_batch(std::span<const Datagram> datagrams) {
  const size_t messages = compose_messages(datagrams);
  size_t sent = 0;
  for (size_t next = 0; next < messages;) {
    const int count = sendmmsg(fd(), &out_.messages[next], messages - next, 0);
    for (int i = 0; i < count; ++i) sent += out_.messages[next++].msg_hdr.msg_iovlen;
    // The kernel stops at the first failure. An unreachable peer must not cost the others their datagrams.
    if (count <= 0) sent += send_singly(out_.messages[next++].msg_hdr);
  }
  return sent;
}

// Returns the number of messages. Each is a run that passes through the kernel as one, and is cut into its
// datagrams as late as possible (UDP_SEGMENT).
size_t UdpSocket::compose_messages(std::span<const Datagram> datagrams) {
  for (size_t i = 0; i < datagrams.size(); ++i) {
    out_.vectors[i] = {const_cast<uint8_t*>(datagrams[i].bytes.data()), datagrams[i].bytes.size()};
  }
  size_t messages = 0;
  for (size_t first = 0; first < datagrams.size(); ++messages) {
    msghdr& message = out_.messages[messages].msg_hdr;
    out_.peers[messages] = to_sockaddr(datagrams[first].peer);
    message.msg_iov = &out_.vectors[first];
    message.msg_iovlen = run_length(datagrams.subspan(first));
    message.msg_controllen = 0;
    if (message.msg_iovlen > 1)
      ask_to_segment(message, segment_sizes_[messages].bytes, datagrams[first].bytes.size());
    first += message.msg_iovlen;
  }
  return messages;
}

// A run is for one peer, and its datagrams are of one size, but for the last, which may be shorter.
size_t UdpSocket::run_length(std::span<const Datagram> datagrams) const {
  const size_t size = datagrams.front().bytes.size();
  if (size == 0 || size >= refused_run_bytes_) return 1;
  const size_t most = std::min({datagrams.size(), kMostInRun, kMostRunBytes / size});
  size_t length = 1;
  while (length < most && datagrams[length].peer == datagrams.front().peer) {
    const size_t next = datagrams[length].bytes.size();
    if (next == 0 || next > size) break;
    ++length;
    if (next < size) break;
  }
  return length;
}

// After a failure. A run is refused if its datagrams need fragmenting, or if the device cannot checksum them.
size_t UdpSocket::send_singly(const msghdr& run) {
  if (run.msg_iovlen == 1 || (errno != EINVAL && errno != EMSGSIZE && errno != EIO)) return 0;
  size_t sent = 0;
  for (const iovec& datagram : std::span(run.msg_iov, run.msg_iovlen)) {
    const auto* peer = static_cast<const sockaddr*>(run.msg_name);
    sent += sendto(fd(), datagram.iov_base, datagram.iov_len, 0, peer, run.msg_namelen) >= 0 ? 1 : 0;
  }
  if (sent > 0) refused_run_bytes_ = std::min(refused_run_bytes_, run.msg_iov->iov_len);
  return sent;
}

uint64_t UdpSocket::receive_drops() const { return memory_of(socket_)[SK_MEMINFO_DROPS]; }

Endpoint UdpSocket::local() const { return local_endpoint(socket_); }

size_t UdpSocket::receive_buffer_bytes() const { return memory_of(socket_)[SK_MEMINFO_RCVBUF]; }

}  // namespace perch::runtime

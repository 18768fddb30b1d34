#include "runtime/udp_socket.h"

#include <cstring>

#include <linux/sock_diag.h>

#include "runtime/system.h"

namespace perch::runtime {
namespace {

// Holds any datagram. The odd cache line keeps the slots from all starting in the same cache set.
constexpr size_t kSlotBytes = 65'536 + 64;

void size_buffer(const Descriptor& socket, int forced, int capped, size_t bytes) {
  const int size = static_cast<int>(bytes);
  if (!set_option(socket, SOL_SOCKET, forced, size)) set_option(socket, SOL_SOCKET, capped, size);
}

std::array<uint32_t, SK_MEMINFO_VARS> memory_of(const Descriptor& socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory;
}

}  // namespace

Result<std::unique_ptr<UdpSocket>> UdpSocket::open(Endpoint local, size_t buffer_bytes) {
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return system_failure("cannot open a UDP socket");
  size_buffer(socket, SO_RCVBUFFORCE, SO_RCVBUF, buffer_bytes);
  size_buffer(socket, SO_SNDBUFFORCE, SO_SNDBUF, buffer_bytes);
  if (!bind_to(socket, local)) return system_failure(fmt::format("cannot bind UDP {}", local));
  return std::make_unique<UdpSocket>(std::move(socket));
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

void UdpSocket::time_arrivals() {
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  stamps_ = std::make_unique<Stamps>();
}

Duration UdpSocket::waited(size_t datagram) const {
  const cmsghdr* control = CMSG_FIRSTHDR(&in_.messages[datagram].msg_hdr);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return {};
  timespec arrived{};
  std::memcpy(&arrived, CMSG_DATA(control), sizeof arrived);
  const timespec& now = stamps_->received_at;
  return std::max(Duration{}, (now.tv_sec - arrived.tv_sec) * 1s + (now.tv_nsec - arrived.tv_nsec) * 1ns);
}

std::span<const Datagram> UdpSocket::receive() {
  for (size_t i = 0; stamps_ && i < kBatch; ++i) {
    in_.messages[i].msg_hdr.msg_control = &stamps_->rooms[i];
    in_.messages[i].msg_hdr.msg_controllen = sizeof(Stamps::Room);
  }
  const auto count =
      static_cast<size_t>(std::max(0, recvmmsg(fd(), in_.messages.data(), kBatch, 0, nullptr)));
  for (size_t i = 0; i < count; ++i) {
    received_[i] = {to_endpoint(in_.peers[i]), {&slots_[i * kSlotBytes], in_.messages[i].msg_len}};
  }
  if (stamps_) clock_gettime(CLOCK_REALTIME, &stamps_->received_at);
  drained_ = count < kBatch;
  return std::span(received_).first(count);
}

size_t UdpSocket::send(std::span<const Datagram> datagrams) {
  size_t sent = 0;
  for (size_t at = 0; at < datagrams.size(); at += kBatch) {
    sent += send_batch(datagrams.subspan(at, std::min(kBatch, datagrams.size() - at)));
  }
  send_drops_ += datagrams.size() - sent;
  return sent;
}

size_t UdpSocket::send_batch(std::span<const Datagram> datagrams) {
  for (size_t i = 0; i < datagrams.size(); ++i) {
    out_.peers[i] = to_sockaddr(datagrams[i].peer);
    out_.vectors[i] = {const_cast<uint8_t*>(datagrams[i].bytes.data()), datagrams[i].bytes.size()};
  }
  size_t sent = 0;
  for (size_t next = 0; next < datagrams.size();) {
    const auto count =
        static_cast<size_t>(std::max(0, sendmmsg(fd(), &out_.messages[next], datagrams.size() - next, 0)));
    sent += count;
    // The kernel stops at the first failure. An unreachable peer must not cost the others their datagrams.
    next += std::max<size_t>(count, 1);
  }
  return sent;
}

uint64_t UdpSocket::receive_drops() const { return memory_of(socket_)[SK_MEMINFO_DROPS]; }

Endpoint UdpSocket::local() const { return local_endpoint(socket_); }

size_t UdpSocket::receive_buffer_bytes() const { return memory_of(socket_)[SK_MEMINFO_RCVBUF]; }

}  // namespace perch::runtime

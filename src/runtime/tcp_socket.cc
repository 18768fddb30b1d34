#include "runtime/tcp_socket.h"

#include <cerrno>
#include <cstring>

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "runtime/system.h"

namespace perch::runtime {
namespace {

// A connection that outlived a long partition would sit in its backoff long after the network healed.
constexpr int kGiveUpMillis = 4'000;
constexpr int kKeepaliveSeconds = 1;

// Keeps the queue in our process, where senders can see and bound it.
constexpr int kUnsentBytes = 256 << 10;

// For the 1,362 bytes that every underlay carries. A stream is given up before Linux would find a narrow link
// that sends no ICMP.
constexpr int kSafeMss = 1322;

Descriptor open_socket() {
  return Descriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

void tune(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytes);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kGiveUpMillis);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveSeconds);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

bool sign_segments(const Descriptor& socket, Endpoint peer, std::string_view password) {
  tcp_md5sig key{};
  const sockaddr_in address = to_sockaddr(peer);
  std::memcpy(&key.tcpm_addr, &address, sizeof address);
  key.tcpm_keylen = static_cast<uint16_t>(std::min(password.size(), sizeof key.tcpm_key));
  std::memcpy(key.tcpm_key, password.data(), key.tcpm_keylen);
  return setsockopt(socket.get(), IPPROTO_TCP, TCP_MD5SIG, &key, sizeof key) == 0;
}

Result<Descriptor, int> start_connecting(Descriptor socket, Ipv4Address from, Endpoint to) {
  set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  if (!bind_to(socket, {from, 0})) return errno;
  const sockaddr_in address = to_sockaddr(to);
  if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno != EINPROGRESS) {
    return errno;
  }
  return socket;
}

}  // namespace

Result<Descriptor> listen_tcp(Endpoint local) {
  Descriptor socket = open_socket();
  if (!socket || !set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1) || !bind_to(socket, local) ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return system_failure(fmt::format("cannot listen on TCP {}", local));
  }
  return socket;
}

Descriptor accept_tcp(const Descriptor& listener) {
  Descriptor socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket) tune(socket);
  return socket;
}

Endpoint remote_endpoint(const Descriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getpeername(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return to_endpoint(address);
}

bool has_input(const Descriptor& socket) {
  char byte = 0;
  return recv(socket.get(), &byte, 1, MSG_PEEK) == 1;
}

bool has_hung_up(const Descriptor& socket) {
  pollfd ended{.fd = socket.get(), .events = POLLRDHUP};
  return ::poll(&ended, 1, 0) == 1;
}

Result<Descriptor, int> connect_tcp(Ipv4Address from, Endpoint to) {
  Descriptor socket = open_socket();
  if (!socket) return errno;
  tune(socket);
  set_option(socket, IPPROTO_TCP, TCP_MAXSEG, kSafeMss);
  return start_connecting(std::move(socket), from, to);
}

Result<Descriptor, int> connect_tcp_to_router(Ipv4Address from, Endpoint to, std::string_view md5_password) {
  Descriptor socket = open_socket();
  if (!socket || (!md5_password.empty() && !sign_segments(socket, to, md5_password))) return errno;
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytes);
  set_option(socket, IPPROTO_IP, IP_TOS, IPTOS_CLASS_CS6);
  return start_connecting(std::move(socket), from, to);
}

int connect_outcome(const Descriptor& socket) {
  int error = 0;
  socklen_t size = sizeof error;
  return getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 ? error : errno;
}

}  // namespace perch::runtime

#include "daemon/etcd/dial_screen.h"

#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "base/reader.h"
#include "daemon/node_config.h"
#include "runtime/system.h"
#include "runtime/tcp_socket.h"

namespace perch::daemon::etcd {
namespace {

using runtime::Descriptor;

constexpr Duration kConnectTime = 1500ms;  // as etcd's own
constexpr Duration kHandshakeTime = 5s;
constexpr size_t kMaxTunnels = 512;
constexpr size_t kMaxHeldBytes = 8 << 10;
constexpr size_t kChunkBytes = 64 << 10;
constexpr std::string_view kConnect = "CONNECT ";
constexpr std::string_view kConnected = "HTTP/1.1 200 OK\r\n\r\n";

// One way through a tunnel.
struct Flow {
  int source;
  int sink;
  Buffer bytes{};
  bool is_held = false;

  [[nodiscard]] pollfd awaited() const {
    return is_held || bytes.empty() ? pollfd{source, POLLIN} : pollfd{sink, POLLOUT};
  }

  // False once either end has closed.
  bool advance() {
    if (is_held || bytes.empty()) {
      std::array<uint8_t, kChunkBytes> chunk;  // NOLINT(cppcoreguidelines-pro-type-member-init)
      const ssize_t size = recv(source, chunk.data(), chunk.size(), 0);
      if (size <= 0) return size < 0 && errno == EAGAIN;
      append(bytes, Bytes(chunk).first(static_cast<size_t>(size)));
    }
    if (is_held) return true;
    const ssize_t sent = send(sink, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent > 0) bytes.erase(bytes.begin(), bytes.begin() + sent);
    return sent >= 0 || errno == EAGAIN;
  }
};

// False at the deadline, or once `stop` is readable.
bool await(const Descriptor& stop, Time deadline, pollfd one, pollfd other = {-1}) {
  std::array<pollfd, 3> wanted{{{stop.get(), POLLIN}, one, other}};
  const auto left =
      deadline == kNever ? -1 : std::max<int64_t>((deadline - runtime::monotonic_now()) / 1ms, 0);
  return left != 0 && poll(wanted.data(), wanted.size(), static_cast<int>(left)) != 0 &&
         wanted[0].revents == 0;
}

std::optional<Endpoint> read_request(const Descriptor& stop, const Descriptor& client) {
  const Time deadline = runtime::monotonic_now() + kHandshakeTime;
  Flow request{.source = client.get(), .sink = -1, .is_held = true};
  while (!text_of(request.bytes).ends_with("\r\n\r\n")) {
    if (request.bytes.size() > kMaxHeldBytes || !await(stop, deadline, request.awaited()) ||
        !request.advance())
      return std::nullopt;
  }
  std::string_view target = text_of(request.bytes);
  if (!target.starts_with(kConnect)) return std::nullopt;  // a URL without TLS
  target.remove_prefix(kConnect.size());
  return Endpoint::parse(target.substr(0, target.find(' ')));
}

// listen_tcp() would wait for the port, whose holder is as a rule this controller's other screen.
Descriptor listen_if_free(Endpoint local) {
  Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in address = runtime::to_sockaddr(local);
  if (!runtime::set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1) ||
      bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0)
    return {};
  return listener;
}

Bytes take_with_24_bit_length(Reader& in) {
  const size_t high = in.u8();
  return in.take(high << 16 | in.u16());
}

}  // namespace

// RFC 5246, sections 6.2.1 and 7.4. A client that has agreed on TLS 1.3 takes no certificate in the clear.
Result<Buffer> certificate_in_first_flight(Bytes flight) {
  Buffer handshake;
  for (Reader records(flight); records.ok() && !records.empty();) {
    if (records.u8() != SSL3_RT_HANDSHAKE) return fail("not a handshake in the clear");
    records.skip(2);
    append(handshake, records.take(records.u16()));
  }
  Reader messages(handshake);
  const uint8_t first = messages.u8();
  take_with_24_bit_length(messages);
  const uint8_t second = messages.u8();
  Reader body(take_with_24_bit_length(messages));
  if (!messages.ok())
    return flight.size() <= kMaxHeldBytes ? Result<Buffer>(Buffer{}) : fail("no certificate");
  Reader chain(take_with_24_bit_length(body));
  const Bytes certificate = take_with_24_bit_length(chain);
  if (first != SSL3_MT_SERVER_HELLO || second != SSL3_MT_CERTIFICATE || certificate.empty() ||
      !chain.empty() || !body.empty())
    return fail("not one certificate");
  return copy_of(certificate);
}

Result<DialScreen::Listener> DialScreen::listen(Ipv4Address own) {
  // In a site on loopback addresses, those ports may be needed by a controller at 127.0.0.1.
  if (own.value >> IN_CLASSA_NSHIFT != IN_LOOPBACKNET) {
    const NodeConfig usual;
    for (const uint16_t port : {usual.etcd_peer_port, usual.etcd_client_port, usual.api_port}) {
      const Endpoint endpoint{{INADDR_LOOPBACK}, port};
      if (Descriptor socket = listen_if_free(endpoint)) return Listener{std::move(socket), endpoint};
    }
    spdlog::warn(
        "event=loopback_ports_taken cause=\"TCP {} to {} of 127.0.0.1 are in use; a firewall must allow all "
        "its ports\"",
        usual.etcd_peer_port, usual.api_port);
  }
  auto socket = runtime::listen_tcp({{INADDR_LOOPBACK}, 0});
  if (!socket) return socket.error();
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(socket->get(), reinterpret_cast<sockaddr*>(&address), &size);
  return Listener{*std::move(socket), runtime::to_endpoint(address)};
}

DialScreen::DialScreen(Descriptor listener, std::shared_ptr<const security::Credentials> credentials,
                       std::function<void()> refresh)
    : listener_(std::move(listener)),
      stop_(eventfd(0, EFD_CLOEXEC)),
      credentials_(std::move(credentials)),
      refresh_(std::move(refresh)),
      acceptor_([this] { accept_all(); }) {}

DialScreen::~DialScreen() { eventfd_write(stop_.get(), 1); }

void DialScreen::accept_all() {
  while (await(stop_, kNever, {listener_.get(), POLLIN})) {
    std::erase_if(tunnels_, [](const Tunnel& tunnel) { return tunnel.has_ended.load(); });
    Descriptor client = runtime::accept_tcp(listener_);
    if (!client || tunnels_.size() >= kMaxTunnels) continue;
    Tunnel& tunnel = tunnels_.emplace_back();
    tunnel.thread = std::jthread([this, &tunnel, client = std::move(client)] {
      serve(client);
      tunnel.has_ended = true;
    });
  }
}

void DialScreen::serve(const Descriptor& client) const {
  const std::optional<Endpoint> target = read_request(stop_, client);
  if (!target) return;
  const auto server = runtime::connect_tcp({}, *target);
  if (!server || !await(stop_, runtime::monotonic_now() + kConnectTime, {server->get(), POLLOUT}) ||
      runtime::connect_outcome(*server) != 0 ||
      send(client.get(), kConnected.data(), kConnected.size(), MSG_NOSIGNAL) < 0)
    return;

  Flow out{.source = client.get(), .sink = server->get()};
  Flow back{.source = server->get(), .sink = client.get(), .is_held = true};
  security::Standing standing;
  const Time deadline = runtime::monotonic_now() + kHandshakeTime;
  while (await(stop_, back.is_held ? deadline : kNever, out.awaited(), back.awaited())) {
    if (standing.revoked() || !out.advance() || !back.advance()) return;
    if (!back.is_held) continue;
    const Result<Buffer> certificate = certificate_in_first_flight(back.bytes);
    if (!certificate) return;
    if (certificate->empty()) continue;
    refresh_();
    const auto met = credentials_->meet(*certificate);
    if (!met || met->identity.role != security::NodeRole::controller ||
        met->identity.address != target->address)
      return;
    standing = met->standing;
    back.is_held = false;
  }
}

}  // namespace perch::daemon::etcd

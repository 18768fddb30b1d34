#include "daemon/etcd/tls_proxy.h"

#include <csignal>
#include <thread>

#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/un.h>

#include "base/reader.h"
#include "daemon/etcd/command.h"
#include "daemon/etcd/dial_screen.h"
#include "daemon/etcd/tls_relay.h"
#include "daemon/files.h"
#include "daemon/handshake_queue.h"
#include "runtime/system.h"
#include "runtime/tcp_socket.h"

namespace perch::daemon::etcd {
namespace {

using runtime::Descriptor;

constexpr Duration kHandshakeTime = 5s;
constexpr size_t kMaxHandshakes = 256;  // that wait for their clients, at each port

// By way of its folder, since the whole path may not fit into an address.
Descriptor connect_to_member(const NodeConfig& config, std::string_view name) {
  const Descriptor folder(open(sockets_folder(config).c_str(), O_PATH | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof address.sun_path - 1, "/proc/self/fd/{}/{}", folder.get(), name);
  Descriptor member(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const bool is_connected = connect(member.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
  return is_connected ? std::move(member) : Descriptor();
}

// gRPC insists that HTTP/2 is agreed on (RFC 9113, section 3.2).
int choose_http2(SSL* /*connection*/, const uint8_t** chosen, uint8_t* size, const uint8_t* offered,
                 unsigned offered_size, void* /*argument*/) {
  static constexpr std::array<uint8_t, 2> kHttp2{'h', '2'};
  for (Reader list(Bytes(offered, offered_size)); list.ok() && !list.empty();) {
    if (!std::ranges::equal(list.take(list.u8()), kHttp2)) continue;
    *chosen = kHttp2.data();
    *size = kHttp2.size();
    return SSL_TLSEXT_ERR_OK;
  }
  return SSL_TLSEXT_ERR_NOACK;
}

void read_revocations(const NodeConfig& config) {
  if (const auto list = read_file(revocations_file(config))) (void)config.credentials->revoke(*list);
}

// One of the member's two. It lives as long as the process.
class Port {
 public:
  Port(const NodeConfig& config, Descriptor listener, std::string_view socket_name)
      : config_(config), listener_(std::move(listener)), socket_name_(socket_name) {
    config.credentials->apply_to(*tls_);
    SSL_CTX_set_min_proto_version(tls_.get(), TLS1_2_VERSION);
    SSL_CTX_set_max_proto_version(tls_.get(), TLS1_2_VERSION);  // which dial_screen.h can read
    SSL_CTX_set_cipher_list(tls_.get(), "ECDHE-ECDSA-AES128-GCM-SHA256");
    SSL_CTX_set_options(tls_.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
    SSL_CTX_set_verify(tls_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_CTX_set1_groups_list(tls_.get(), "X25519:P-256");
    SSL_CTX_set_max_cert_list(tls_.get(), 4096);
    SSL_CTX_set_alpn_select_cb(tls_.get(), choose_http2, nullptr);
    std::thread([this] { accept_all(); }).detach();
    std::thread([this] {
      while (auto socket = handshakes_.take_turn({}))
        std::thread([this, socket = *std::move(socket)] { serve(socket); }).detach();
    }).detach();
  }

 private:
  struct Waiting {
    uint32_t address;
    int socket;
  };

  void accept_all() {
    runtime::set_option(listener_, IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);  // so that no turn is spent on nothing
    for (pollfd wanted{listener_.get(), POLLIN};; poll(&wanted, 1, -1)) {
      Descriptor socket = runtime::accept_tcp(listener_);
      const uint32_t address = runtime::remote_endpoint(socket).address.value;
      if (socket) handshakes_.add(address, std::move(socket));
    }
  }

  void serve(const Descriptor& socket) {
    const uint32_t address = runtime::remote_endpoint(socket).address.value;
    TlsRelay relay(*tls_, socket);
    note_waiting(address, socket.get());
    handshakes_.end_turn();
    const bool is_done = relay.shake_hands(runtime::monotonic_now() + kHandshakeTime);
    stop_waiting(socket.get());
    if (is_done) read_revocations(config_);
    const std::optional<security::Identity> peer = is_done ? relay.peer() : std::nullopt;
    if (!peer || peer->role != Role::controller)
      return handshakes_.charge(address, runtime::thread_cpu_time());
    if (const Descriptor member = connect_to_member(config_, socket_name_)) relay.run(member);
  }

  // If too many wait, the oldest goes of the addresses that have the most. A controller's is soon done.
  void note_waiting(uint32_t address, int socket) {
    const std::scoped_lock lock(mutex_);
    waiting_.push_back({address, socket});
    if (waiting_.size() <= kMaxHandshakes) return;
    std::map<uint32_t, size_t> counts;
    for (const Waiting& each : waiting_) ++counts[each.address];
    const auto oldest =
        std::ranges::max_element(waiting_, {}, [&](const Waiting& each) { return counts[each.address]; });
    shutdown(oldest->socket, SHUT_RDWR);
    waiting_.erase(oldest);
  }

  void stop_waiting(int socket) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(waiting_, [&](const Waiting& each) { return each.socket == socket; });
  }

  const NodeConfig& config_;
  Descriptor listener_;
  std::string_view socket_name_;
  security::Owned<SSL_CTX, SSL_CTX_free> tls_{SSL_CTX_new(TLS_server_method())};
  HandshakeQueue handshakes_{{}};
  std::mutex mutex_;
  std::vector<Waiting> waiting_;  // the oldest first
};

}  // namespace

Command proxy_command(const NodeConfig& config, const Descriptor& dial_listener) {
  return {
      .program = "/proc/self/exe",
      .arguments = {std::string(kProxyCommand), to_string(Endpoint{config.address, config.etcd_peer_port}),
                    to_string(Endpoint{config.address, config.etcd_client_port}), config.key_file,
                    config.ca_file, config.data_dir},
      .input = dial_listener.get()};
}

Error run_proxy(std::span<char*> arguments) {
  if (arguments.size() != 5) return {"only a controller starts this"};
  prctl(PR_SET_NAME, kProxyCommand.data());
  // These may be sent to the whole group, and the member has yet to hand over.
  for (const int number : {SIGPIPE, SIGTERM, SIGINT}) std::signal(number, SIG_IGN);
  const auto key = read_file(arguments[2]);
  const auto authority = read_file(arguments[3]);
  if (!key || !authority) return (key ? authority : key).error();
  const auto credentials = security::Credentials::from_pem(*key, *authority);
  if (!credentials) return credentials.error();
  NodeConfig config;
  config.credentials = *credentials;
  config.data_dir = arguments[4];

  auto peers = runtime::listen_tcp(Endpoint::parse(arguments[0]).value_or(Endpoint{}));
  auto clients = runtime::listen_tcp(Endpoint::parse(arguments[1]).value_or(Endpoint{}));
  if (!peers || !clients) return (peers ? clients : peers).error();
  const Port peer_port(config, *std::move(peers), kPeerSocket);
  const Port client_port(config, *std::move(clients), kClientSocket);
  const DialScreen screen(Descriptor(STDIN_FILENO), config.credentials, [&] { read_revocations(config); });
  while (true) ::pause();
}

bool has_listening_member(const NodeConfig& config) {
  return connect_to_member(config, kPeerSocket) || connect_to_member(config, kClientSocket);
}

}  // namespace perch::daemon::etcd

#include "daemon/http_connection.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <openssl/err.h>
#include <poll.h>

#include "runtime/system.h"

namespace perch::daemon {
namespace {

using runtime::monotonic_now;

constexpr size_t kStrangersBytes = 32 << 10;
constexpr size_t kStrangersReads = 256;  // of the socket; TLS records can be tiny, or hold no data at all
constexpr size_t kMaxHeaders = 100;      // httplib takes over 100 bytes for each
constexpr ptrdiff_t kMaxArguments = 100;
constexpr Duration kIdleTime = 2s;
constexpr Duration kPatience = 5s;
constexpr Duration kTimePerByte = 16us;  // 64 kB/s, for an admitted request and for any answer
constexpr Duration kLinger = 500ms;

thread_local HttpConnection* current_connection = nullptr;

bool wait_for(int socket, short event, Time deadline) {
  pollfd wanted{socket, event};
  const auto left =
      std::chrono::ceil<std::chrono::milliseconds>(std::min(deadline - monotonic_now(), kPatience));
  if (left <= 0ms) return false;
  const int ready = poll(&wanted, 1, static_cast<int>(left.count()));
  return ready > 0 || (ready < 0 && errno == EINTR);
}

}  // namespace

Endpoint remote_end_of(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return runtime::to_endpoint(address);
}

HttpConnection& HttpConnection::current() { return *current_connection; }

HttpConnection::HttpConnection(int socket, SSL_CTX* tls, HandshakeQueue& queue)
    : socket_(socket), remote_(remote_end_of(socket)), queue_(queue), waits_for_(remote_.address.value) {
  current_connection = this;
  fcntl(socket, F_SETFL, O_NONBLOCK);
  if (tls == nullptr) return;
  tls_.reset(SSL_new(tls));
  SSL_set_fd(tls_.get(), socket);
  BIO_set_callback_ex(SSL_get_rbio(tls_.get()), count_read);
  SSL_set_accept_state(tls_.get());
}

// OpenSSL calls this before and after all that it does with the socket.
long HttpConnection::count_read(BIO* socket, int operation, const char* /*data*/, size_t /*size*/,
                                int /*number*/, long /*long_number*/, int result, size_t* /*done*/) {
  if (operation != BIO_CB_READ || current().admitted_ || ++current().reads_ <= kStrangersReads) return result;
  BIO_clear_retry_flags(socket);
  return -1;
}

void HttpConnection::charge() {
  const Duration used = runtime::thread_cpu_time();
  queue_.charge(remote_.address.value, used - std::exchange(charged_, used));
}

// Closing with bytes unread would reset the connection, and the client might lose the answer (RFC 9112,
// section 9.6).
HttpConnection::~HttpConnection() {
  if (tls_) SSL_shutdown(tls_.get());
  shutdown(socket_, SHUT_WR);
  const Time until = monotonic_now() + kLinger;
  const bool pays = is_stranger();
  for (size_t reads = 0; closing_ && (!pays || reads < kStrangersReads); ++reads) {
    if (!wait_for(socket_, POLLIN, until) || recv(socket_, buffer_.data(), buffer_.size(), 0) <= 0) break;
  }
  if (pays) charge();
}

bool HttpConnection::await_request() {
  if (std::exchange(has_asked_, true)) {
    if (is_closing()) return false;
    charged_ = runtime::thread_cpu_time();
  }
  was_recognized_ = std::exchange(recognized_, false);
  admitted_ = answering_ = false;
  waits_for_ = remote_.address.value;
  allowance_ = kStrangersBytes;
  reads_ = 0;
  deadline_ = monotonic_now() + kIdleTime;
  if (!fill()) return false;
  deadline_ = monotonic_now() + kPatience;
  read_head();
  return true;
}

// httplib is shown only a head that is cheap to parse. It would match a Range with a std::regex, which takes
// megabytes of stack, and answer each range with a copy. Of a head that is refused it gets the first line,
// and answers 400.
void HttpConnection::read_head() {
  head_.clear();
  head_taken_ = 0;
  if (read_line(head_) && std::ranges::count(head_, '&') < kMaxArguments) {
    std::string headers;
    std::string line;
    for (size_t count = 0; count <= kMaxHeaders && read_line(line); ++count) {
      if (!absl::StartsWithIgnoreCase(line, "Range:")) headers += line;
      if (line != "\r\n") continue;
      head_ += headers;
      return;
    }
  }
  allowance_ = 0;
}

bool HttpConnection::read_line(std::string& line) {
  line.clear();
  while (!line.ends_with('\n') && allowance_ > 0 && fill()) {
    const std::string_view available(unread_.data(), std::min(unread_.size(), allowance_));
    const size_t size = std::min(available.find('\n'), available.size() - 1) + 1;
    line += available.substr(0, size);
    unread_ = unread_.subspan(size);
    allowance_ -= size;
  }
  if (!line.ends_with('\n')) line.clear();
  return !line.empty();
}

void HttpConnection::admit(size_t body_bytes) {
  admitted_ = true;
  waits_for_ = kNobody;
  allowance_ += body_bytes;
  deadline_ = monotonic_now() + kPatience;
}

bool HttpConnection::has_hung_up() const { return daemon::has_hung_up(socket_); }

bool HttpConnection::is_controller() const {
  const auto peer = tls_ ? security::peer_of(*tls_) : std::nullopt;
  return !tls_ || (peer && peer->role == security::NodeRole::controller);
}

ssize_t HttpConnection::transfer(short event, auto plain, auto encrypted) {
  do {
    ERR_clear_error();
    const ssize_t size = tls_ ? encrypted() : plain();
    if (size > 0) return size;
    if (tls_) {
      const int error = SSL_get_error(tls_.get(), static_cast<int>(size));
      if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) break;
      event = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    } else if (size == 0 || errno != EAGAIN) {
      break;
    }
  } while (wait_for(socket_, event, deadline_));
  return -1;
}

// The turn ends with the answer to the client's first bytes. A client that is slow must not keep it.
bool HttpConnection::shake_hands() {
  if (!tls_) return true;
  deadline_ = monotonic_now() + kIdleTime;
  bool has_turn = true;
  const auto step = [&] {
    const int done = SSL_do_handshake(tls_.get());
    charge();
    if (std::exchange(has_turn, false)) queue_.end_turn();
    return done;
  };
  return transfer(POLLIN, step, step) > 0;
}

bool HttpConnection::fill() {
  if (!unread_.empty()) return true;
  const ssize_t size = transfer(
      POLLIN, [&] { return recv(socket_, buffer_.data(), buffer_.size(), 0); },
      [&] { return SSL_read(tls_.get(), buffer_.data(), static_cast<int>(buffer_.size())); });
  if (size > 0) unread_ = std::span(buffer_).first(static_cast<size_t>(size));
  return size > 0;
}

ssize_t HttpConnection::read(char* to, size_t size) {
  if (head_taken_ < head_.size()) {
    size = head_.copy(to, size, head_taken_);
    head_taken_ += size;
    return static_cast<ssize_t>(size);
  }
  if (allowance_ == 0 || !fill()) {
    closing_ = true;
    return -1;
  }
  size = std::min({size, unread_.size(), allowance_});
  std::copy_n(unread_.begin(), size, to);
  unread_ = unread_.subspan(size);
  allowance_ -= size;
  if (admitted_) deadline_ += kTimePerByte * size;
  return static_cast<ssize_t>(size);
}

ssize_t HttpConnection::write(const char* from, size_t size) {
  if (!std::exchange(answering_, true)) deadline_ = monotonic_now() + kPatience;
  deadline_ += kTimePerByte * size;
  for (std::string_view rest(from, size); !rest.empty();) {
    const std::string_view part = rest.substr(0, buffer_.size());
    const ssize_t sent = transfer(
        POLLOUT, [&] { return send(socket_, part.data(), part.size(), MSG_NOSIGNAL); },
        [&] { return SSL_write(tls_.get(), part.data(), static_cast<int>(part.size())); });
    if (sent < 0) return -1;
    rest.remove_prefix(static_cast<size_t>(sent));
  }
  return static_cast<ssize_t>(size);
}

void HttpConnection::get_remote_ip_and_port(std::string& ip, int& port) const {
  ip = to_string(remote_.address);
  port = remote_.port;
}

}  // namespace perch::daemon

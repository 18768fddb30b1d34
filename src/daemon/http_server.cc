#include "daemon/http_server.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <poll.h>

#include "runtime/system.h"

namespace perch::daemon {
namespace {

using runtime::monotonic_now;

constexpr size_t kMaxConnections = 256;
constexpr size_t kStrangersBytes = 32 << 10;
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

HttpConnection& HttpConnection::current() { return *current_connection; }

HttpConnection::HttpConnection(int socket, SSL_CTX* tls) : socket_(socket) {
  current_connection = this;
  fcntl(socket, F_SETFL, O_NONBLOCK);
  if (tls == nullptr) return;
  tls_.reset(SSL_new(tls));
  SSL_set_fd(tls_.get(), socket);
  SSL_set_accept_state(tls_.get());
}

// Closing with bytes unread would reset the connection, and the client might lose the answer (RFC 9112,
// section 9.6).
HttpConnection::~HttpConnection() {
  if (tls_) SSL_shutdown(tls_.get());
  shutdown(socket_, SHUT_WR);
  const Time until = monotonic_now() + kLinger;
  while (closing_ && wait_for(socket_, POLLIN, until) &&
         recv(socket_, buffer_.data(), buffer_.size(), 0) > 0) {
  }
}

bool HttpConnection::await_request() {
  admitted_ = answering_ = false;
  allowance_ = kStrangersBytes;
  deadline_ = monotonic_now() + kIdleTime;
  if (closing_ || !fill()) return false;
  deadline_ = monotonic_now() + kPatience;
  return true;
}

void HttpConnection::admit(size_t body_bytes) {
  admitted_ = true;
  allowance_ += body_bytes;
  deadline_ = monotonic_now() + kPatience;
}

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

bool HttpConnection::fill() {
  if (!unread_.empty()) return true;
  const ssize_t size = transfer(
      POLLIN, [&] { return recv(socket_, buffer_.data(), buffer_.size(), 0); },
      [&] { return SSL_read(tls_.get(), buffer_.data(), static_cast<int>(buffer_.size())); });
  if (size > 0) unread_ = std::span(buffer_).first(static_cast<size_t>(size));
  return size > 0;
}

ssize_t HttpConnection::read(char* to, size_t size) {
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
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getpeername(socket_, reinterpret_cast<sockaddr*>(&address), &size);
  ip = to_string(runtime::to_endpoint(address).address);
  port = runtime::to_endpoint(address).port;
}

// With httplib's fixed pool, a few idle connections or long polls would keep everyone else waiting.
class HttpServer::Threads final : public httplib::TaskQueue {
 public:
  explicit Threads(HttpServer& server) : server_(server) {}

  void enqueue(std::function<void()> serve) override {
    std::unique_lock lock(server_.mutex_);
    while (server_.threads_ >= kMaxConnections) {
      server_.dismiss_a_stranger();
      server_.ended_.wait_for(lock, 100ms);
    }
    ++server_.threads_;
    std::thread([&server = server_, serve = std::move(serve)] {
      serve();
      OPENSSL_thread_stop();  // while the process is sure to be there
      const std::scoped_lock done(server.mutex_);
      --server.threads_;
      server.ended_.notify_one();
    }).detach();
  }

  void shutdown() override {
    std::unique_lock lock(server_.mutex_);
    for (const HttpConnection* connection : server_.connections_) ::shutdown(connection->socket(), SHUT_RD);
    server_.ended_.wait(lock, [this] { return server_.threads_ == 0; });
  }

 private:
  HttpServer& server_;
};

HttpServer::HttpServer(const security::Credentials* credentials) {
  new_task_queue = [this] { return new Threads(*this); };
  set_tcp_nodelay(true);
  if (credentials == nullptr) return;
  tls_.reset(SSL_CTX_new(TLS_server_method()));
  credentials->apply_to(*tls_);
}

Result<std::jthread> HttpServer::start(Endpoint local) {
  // Not httplib's SO_REUSEPORT, which would let two processes share the port.
  set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  if (!bind_to_port(to_string(local.address), local.port))
    return runtime::system_failure(fmt::format("cannot listen on TCP {}", local));
  ::listen(svr_sock_, SOMAXCONN);  // httplib was compiled with a backlog of 5

  std::jthread listener([this] { listen_after_bind(); });
  while (!is_running()) std::this_thread::sleep_for(1ms);  // or stop() would be missed
  return listener;
}

void HttpServer::answer_without_body(
    std::function<bool(const httplib::Request&, httplib::Response&)> answer) {
  set_pre_routing_handler(
      [answer = std::move(answer)](const httplib::Request& request, httplib::Response& response) {
        if (!answer(request, response)) return HandlerResponse::Unhandled;
        if (request.has_header("Content-Length") || request.has_header("Transfer-Encoding"))
          HttpConnection::current().close_after_answer();
        return HandlerResponse::Handled;
      });
}

void set_uncompressed(httplib::Response& response, std::string text, const char* type) {
  const size_t size = text.size();
  response.set_content_provider(
      size, type, [text = std::move(text)](size_t offset, size_t length, httplib::DataSink& sink) {
        return sink.write(text.data() + offset, length);
      });
}

void HttpServer::dismiss_a_stranger() {
  const auto oldest = std::ranges::find_if_not(connections_, &HttpConnection::admitted);
  if (oldest == connections_.end()) return;
  shutdown((*oldest)->socket(), SHUT_RDWR);
  connections_.splice(connections_.end(), connections_, oldest);
}

bool HttpServer::process_and_close_socket(int socket) {
  const runtime::Descriptor owned(socket);
  HttpConnection connection(socket, tls_.get());
  std::unique_lock lock(mutex_);
  const auto listed = connections_.insert(connections_.end(), &connection);
  lock.unlock();

  for (bool last = false; !last && svr_sock_ != INVALID_SOCKET && connection.await_request();) {
    bool parsed = false;
    const auto prepare = [&](httplib::Request& request) {
      // httplib would read and inflate the body of one that no handler's pattern can match.
      parsed = request.method != "PRI" && request.path.find_first_of("\r\n") == std::string::npos;
      if (!parsed) request.method = "TRACE";
      request.ranges.clear();  // each would be answered with a copy
    };
    if (!process_request(connection, /*close_connection=*/false, last, prepare)) break;
    if (!parsed) connection.close_after_answer();
  }
  lock.lock();
  connections_.erase(listed);
  lock.unlock();
  return true;
}

}  // namespace perch::daemon

#include "daemon/http_server.h"

#include "runtime/system.h"

namespace perch::daemon {
namespace {

// httplib matches a path with a std::regex, which recurses for each character. No route's is half as long.
constexpr size_t kMaxPathBytes = 256;

bool refuse_long_path(const httplib::Request& request, httplib::Response& response) {
  if (request.path.size() <= kMaxPathBytes) return false;
  response.status = 404;
  response.set_content(R"({"error":{"code":"not_found","message":"nothing has so long a name"}})",
                       "application/json; charset=utf-8");
  return true;
}

}  // namespace

// With httplib's fixed pool, a few idle connections or long polls would keep everyone else waiting. So each
// connection gets a thread, but only with its turn for a handshake: a flood must not slow the listener.
class HttpServer::Threads final : public httplib::TaskQueue {
 public:
  explicit Threads(HttpServer& server) : server_(server) {
    if (!server.tls_) return;
    starter_ = std::jthread([&server](const std::stop_token& stop) {
      while (auto socket = server.handshakes_.take_turn(stop)) server.start_thread(*std::move(socket));
    });
  }

  // The result is void in Debian 12's httplib, and bool in Debian 13's.
  using Queued = decltype(std::declval<TaskQueue&>().enqueue({}));
  Queued enqueue(std::function<void()> accept) override {
    accept();
    return static_cast<Queued>(true);
  }

  void shutdown() override {
    starter_ = {};
    std::unique_lock lock(server_.mutex_);
    for (const HttpConnection* connection : server_.connections_) ::shutdown(connection->socket(), SHUT_RD);
    server_.ended_.wait(lock, [this] { return server_.threads_ == 0; });
  }

 private:
  HttpServer& server_;
  std::jthread starter_;
};

HttpServer::HttpServer(const security::Credentials* credentials, Limits limits)
    : max_connections_(limits.connections), handshakes_(limits.handshakes) {
  new_task_queue = [this] { return new Threads(*this); };
  set_tcp_nodelay(true);
  set_post_routing_handler([](const httplib::Request& /*request*/, httplib::Response& response) {
    if (!HttpConnection::current().is_closing()) return;
    response.headers.erase("Keep-Alive");
    if (!response.has_header("Connection")) response.set_header("Connection", "close");
  });
  if (credentials == nullptr) return;
  tls_.reset(SSL_CTX_new(TLS_server_method()));
  credentials->apply_to(*tls_);
  // A stranger must not choose how long one step of a handshake takes.
  SSL_CTX_set1_groups_list(tls_.get(), "X25519:P-256");
  SSL_CTX_set_max_cert_list(tls_.get(), 4096);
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
  const int wait_s = 1;            // for the client's first bytes, so that its turn is not spent on nothing
  if (tls_) setsockopt(svr_sock_, IPPROTO_TCP, TCP_DEFER_ACCEPT, &wait_s, sizeof wait_s);

  std::jthread listener([this] { listen_after_bind(); });
  while (!is_running()) std::this_thread::sleep_for(1ms);  // or stop() would be missed
  return listener;
}

void HttpServer::answer_without_body(
    std::function<bool(const httplib::Request&, httplib::Response&)> answer) {
  set_pre_routing_handler(
      [answer = std::move(answer)](const httplib::Request& request, httplib::Response& response) {
        if (!refuse_long_path(request, response) && !answer(request, response))
          return HandlerResponse::Unhandled;
        if (has_body(request)) HttpConnection::current().close_after_answer();
        return HandlerResponse::Handled;
      });
}

bool has_body(const httplib::Request& request) {
  return request.has_header("Content-Length") || request.has_header("Transfer-Encoding");
}

void set_uncompressed(httplib::Response& response, std::string text, const char* type) {
  const size_t size = text.size();
  response.set_content_provider(
      size, type, [text = std::move(text)](size_t offset, size_t length, httplib::DataSink& sink) {
        return sink.write(text.data() + offset, length);
      });
}

// Closes the oldest connection of the client that keeps the most waiting.
bool HttpServer::make_way() {
  std::map<size_t, size_t> held;
  for (const HttpConnection* connection : connections_) ++held[connection->waits_for()];
  held.erase(HttpConnection::kNobody);
  if (held.empty()) return false;
  const size_t client =
      std::ranges::max_element(held, {}, [](const auto& entry) { return entry.second; })->first;
  const auto oldest = std::ranges::find(connections_, client, &HttpConnection::waits_for);
  if (oldest == connections_.end()) return false;
  shutdown((*oldest)->socket(), SHUT_RDWR);
  connections_.erase(oldest);
  ++closed_;
  return true;
}

bool HttpServer::process_and_close_socket(int socket) {
  runtime::Descriptor owned(socket);
  tls_ ? handshakes_.add(remote_end_of(socket).address.value, std::move(owned))
       : start_thread(std::move(owned));
  return true;
}

void HttpServer::start_thread(runtime::Descriptor socket) {
  std::unique_lock lock(mutex_);
  const size_t max_threads = 2 * max_connections_;
  while (threads_ - closed_ >= max_connections_ || threads_ >= max_threads) {
    if (threads_ >= max_threads || !make_way()) ended_.wait_for(lock, 100ms);
  }
  ++threads_;
  std::thread([this, socket = std::move(socket)] {
    serve(socket.get());
    OPENSSL_thread_stop();  // while the process is sure to be there
    const std::scoped_lock done(mutex_);
    --threads_;
    ended_.notify_one();
  }).detach();
}

void HttpServer::serve(int socket) {
  HttpConnection connection(socket, tls_.get(), handshakes_);
  std::unique_lock lock(mutex_);
  connections_.push_back(&connection);
  lock.unlock();

  for (bool last = !connection.shake_hands();
       !last && svr_sock_ != INVALID_SOCKET && connection.await_request();) {
    bool parsed = false;
    const auto prepare = [&](httplib::Request& request) {
      // httplib would read and inflate the body of one that no handler's pattern can match.
      parsed = request.method != "PRI" && request.path.find_first_of("\r\n") == std::string::npos;
      if (!parsed) request.method = "TRACE";
    };
#ifdef PERCH_HTTPLIB_TAKES_ADDRESSES
    const Endpoint remote = remote_end_of(socket);
    if (!process_request(connection, to_string(remote.address), remote.port, "", 0,
                         /*close_connection=*/false, last, prepare))
      break;
#else
    if (!process_request(connection, /*close_connection=*/false, last, prepare)) break;
#endif
    if (!parsed) connection.close_after_answer();
  }
  lock.lock();
  if (connections_.remove(&connection) == 0) --closed_;
  lock.unlock();
}

}  // namespace perch::daemon

#include "daemon/api_server.h"

#include <condition_variable>
#include <future>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <httplib.h>
#include <nlohmann/json.hpp>

#include "base/time.h"
#include "runtime/system.h"

namespace perch::daemon {
namespace {

using controller::Response;

constexpr size_t kMaxConnections = 256;
constexpr size_t kMaxBodyBytesInAll = 2 * ApiServer::kMaxBodyBytes;
constexpr time_t kKeepAliveSeconds = 2;
constexpr Duration kStopCheck = 100ms;
constexpr Duration kLeaderConnectTimeout = 500ms;
constexpr Duration kLeaderAnswerTimeout = 10s;
constexpr size_t kLeaderBytesPerSecond = 1 << 20;  // a large document gets longer

constexpr const char* kForwardedHeader = "Perch-Forwarded";

// The parameter also keeps httplib from compressing, which takes it seconds for a large answer.
constexpr const char* kJson = "application/json; charset=utf-8";

// With httplib's fixed pool, a few idle connections or long polls would keep everyone else waiting.
class ThreadPerConnection final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> serve) override {
    std::unique_lock lock(mutex_);
    ended_.wait(lock, [this] { return running_ < kMaxConnections; });
    ++running_;
    std::thread([this, serve = std::move(serve)] {
      serve();
      const std::scoped_lock done(mutex_);
      --running_;
      ended_.notify_one();
    }).detach();
  }

  void shutdown() override {
    std::unique_lock lock(mutex_);
    ended_.wait(lock, [this] { return running_ == 0; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable ended_;
  size_t running_ = 0;
};

Response invalid(int status, std::string_view message) {
  return {status, nlohmann::json{{"error", {{"code", "invalid"}, {"message", message}}}}.dump()};
}

Response unanswered(std::string_view method, std::string_view why) {
  return method == "GET" ? controller::refused(why) : controller::outcome_unknown(why);
}

bool has_body(const httplib::Request& http) {
  return http.has_header("Content-Length") || http.has_header("Transfer-Encoding");
}

Duration answer_timeout(const httplib::Request& http, size_t body_bytes) {
  double long_poll_s = 0;
  if (!absl::SimpleAtod(http.get_param_value("wait_s"), &long_poll_s) || !(long_poll_s > 0)) long_poll_s = 0;
  return kLeaderAnswerTimeout + from_seconds(std::min(long_poll_s, 600.0)) +
         std::chrono::seconds(body_bytes / kLeaderBytesPerSecond);
}

void respond(httplib::Response& http, Response response) {
  http.status = response.status;
  http.body = response.render ? response.render() : std::move(response.body);
  http.set_header("Content-Type", kJson);
}

}  // namespace

Result<std::unique_ptr<ApiServer>> ApiServer::open(Endpoint local, Handler handler) {
  auto api = std::make_unique<ApiServer>(local, std::move(handler));
  httplib::Server& server = *api->server_;
  int listener = -1;
  // Not httplib's SO_REUSEPORT, which would let two processes share the port.
  server.set_socket_options([&listener](int socket) {
    const int on = 1;
    setsockopt(listener = socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  if (!server.bind_to_port(to_string(local.address), local.port)) {
    return runtime::system_failure(fmt::format("cannot listen on TCP {}", local));
  }
  server.set_socket_options(nullptr);
  listen(listener, SOMAXCONN);  // httplib was compiled with a backlog of 5

  api->listener_ = std::jthread([&server] { server.listen_after_bind(); });
  while (!server.is_running()) std::this_thread::sleep_for(1ms);  // or stop() would be missed
  return api;
}

ApiServer::ApiServer(Endpoint local, Handler handler)
    : local_(local), handler_(std::move(handler)), server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new ThreadPerConnection; };
  server_->set_tcp_nodelay(true).set_keep_alive_max_count(1000).set_keep_alive_timeout(kKeepAliveSeconds);

  const auto with_body = [this](const httplib::Request& request, httplib::Response& response,
                                const httplib::ContentReader& content) {
    respond(response, serve(request, has_body(request) ? &content : nullptr));
  };
  server_->Post(".*", with_body).Put(".*", with_body).Patch(".*", with_body).Delete(".*", with_body);
  server_->Get(".*", [this](const httplib::Request& request, httplib::Response& response) {
    respond(response, serve(request, nullptr));
  });
}

ApiServer::~ApiServer() {
  stopping_ = true;
  server_->stop();
}

Response ApiServer::serve(const httplib::Request& http, const httplib::ContentReader* content) {
  controller::Request request{.method = http.method == "HEAD" ? "GET" : http.method,
                              .path = http.path,
                              .query = {http.params.begin(), http.params.end()},
                              .forwarded = http.has_header(kForwardedHeader)};
  if (http.is_multipart_form_data()) return invalid(400, "send the document itself as the body, not a form");

  // Counted as it arrives, since a chunked or compressed body does not say how long it is.
  size_t received = 0;
  bool busy = false;
  const absl::Cleanup uncount = [&] { body_bytes_ -= received; };
  const auto receive = [&](const char* data, size_t size) {
    received += size;
    busy = (body_bytes_ += size) > kMaxBodyBytesInAll;
    request.body.append(data, size);
    return !busy && received <= kMaxBodyBytes;
  };
  if (content != nullptr && !(*content)(receive)) {
    if (received > kMaxBodyBytes)
      return invalid(413, fmt::format("the body is over {} MiB", kMaxBodyBytes >> 20));
    return busy ? controller::refused("too many large requests at once")
                : invalid(400, "the body is incomplete");
  }

  Response response = ask_handler(request);
  if (!response.forward_to) return response;
  if (request.forwarded) return controller::refused("the leader is changing");
  return forward(http, std::move(request.body), *response.forward_to);
}

Response ApiServer::ask_handler(const controller::Request& request) {
  const auto promise = std::make_shared<std::promise<Response>>();
  std::future<Response> response = promise->get_future();
  handler_(request, [promise](Response reply) { promise->set_value(std::move(reply)); });
  while (response.wait_for(kStopCheck) != std::future_status::ready) {
    if (stopping_) return unanswered(request.method, "the controller is shutting down");
  }
  return response.get();
}

// Each request gets a connection of its own: only failing to connect proves that nothing was sent.
Response ApiServer::forward(const httplib::Request& http, std::string body, Ipv4Address leader) {
  httplib::Client client(to_string(leader), local_.port);
  client.set_interface(to_string(local_.address));
  client.set_tcp_nodelay(true);
  client.set_url_encode(false);
  client.set_connection_timeout(kLeaderConnectTimeout);
  client.set_read_timeout(answer_timeout(http, body.size()));
  httplib::Request request{.method = http.method,
                           .path = http.target,
                           .headers = {{kForwardedHeader, "1"}, {"Content-Type", kJson}},
                           .body = std::move(body)};

  auto pending = std::async(std::launch::async, [&] { return client.send(request); });
  while (pending.wait_for(kStopCheck) != std::future_status::ready) {
    if (stopping_) client.stop();
  }
  httplib::Result result = pending.get();
  if (result) return {result->status, std::move(result->body)};

  using enum httplib::Error;
  if (result.error() == Connection || result.error() == ConnectionTimeout ||
      result.error() == BindIPAddress) {
    return controller::refused(fmt::format("the leader at {} cannot be reached", leader));
  }
  return unanswered(http.method, fmt::format("the leader at {} did not answer", leader));
}

}  // namespace perch::daemon

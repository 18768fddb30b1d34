#include "daemon/api_server.h"

#include <future>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <nlohmann/json.hpp>

#include "base/time.h"
#include "config/text.h"
#include "controller/api/responses.h"
#include "daemon/web_page.h"
#include "runtime/system.h"

namespace perch::daemon {
namespace {

using controller::Response;

constexpr size_t kSmallBodyBytes = 4 << 10;
constexpr Duration kTokenCheck = 2s;  // while a body arrives
constexpr Duration kStopCheck = 100ms;
constexpr Duration kLossOfLeaderNoticed = 2s;  // twice what a follower takes
constexpr Duration kLeaderConnectTimeout = 500ms;
constexpr Duration kLeaderAnswerTimeout = 10s;
constexpr Duration kWholeConfigTimeout = 60s;
constexpr size_t kLeaderBytesPerSecond = 1 << 20;  // a large document gets longer

constexpr const char* kForwardedHeader = "Perch-Forwarded";          // has the client's address
constexpr const char* kAuthenticatedHeader = "Perch-Authenticated";  // the leader knows the token
constexpr char kBearer[] = "Bearer ";

// The parameter also keeps httplib from compressing, which takes it seconds for a large answer.
constexpr const char* kJson = "application/json; charset=utf-8";
constexpr const char* kMetrics = "text/plain; version=0.0.4";

Response invalid(int status, std::string_view message) {
  return {status, nlohmann::json{{"error", {{"code", "invalid"}, {"message", message}}}}.dump()};
}

size_t max_body_bytes(const controller::Request& request) {
  return controller::carries_config(request) ? ApiServer::kMaxBodyBytes : ApiServer::kMaxOtherBodyBytes;
}

Response too_large(const controller::Request& request) {
  return invalid(413, fmt::format("the body is over {} MiB", max_body_bytes(request) >> 20));
}

Response unanswered(std::string_view method, std::string_view why) {
  return method == "GET" ? controller::refused(why) : controller::outcome_unknown(why);
}

uint64_t content_length(const httplib::Request& http) {
  return std::strtoull(http.get_header_value("Content-Length").c_str(), nullptr, 10);
}

bool has_small_body(const httplib::Request& http) {
  return !http.has_header("Transfer-Encoding") && !http.has_header("Content-Encoding") &&
         content_length(http) <= kSmallBodyBytes;
}

std::string token_in(const httplib::Request& http) {
  const std::string header = http.get_header_value("Authorization");
  // httplib has undone percent signs, and the token may be passed on in a header of ours.
  if (!header.starts_with(kBearer) || !config::is_printable(header)) return "";
  return header.substr(std::size(kBearer) - 1);
}

controller::Request head_of(const httplib::Request& http, const HttpConnection& connection) {
  const bool from_controller = connection.is_controller();
  const bool forwarded = from_controller && http.has_header(kForwardedHeader);
  return {.method = http.method == "HEAD" ? "GET" : http.method,
          .path = http.path,
          .query = {http.params.begin(), http.params.end()},
          .forwarded = forwarded,
          .from_controller = from_controller,
          .token = token_in(http),
          .from = forwarded ? http.get_header_value(kForwardedHeader) : http.remote_addr};
}

size_t client_of(const controller::Request& request) { return std::hash<std::string>{}(request.token); }

// It costs nothing while it waits, and is refused at once to a customer.
bool is_long_poll(const controller::Request& request) {
  return request.method == "GET" && request.path == "/v1/events";
}

Duration answer_timeout(const httplib::Request& http, size_t body_bytes) {
  if (http.path == "/v1/backup" || http.path == "/v1/config") return kWholeConfigTimeout;
  double long_poll_s = 0;
  if (!absl::SimpleAtod(http.get_param_value("wait_s"), &long_poll_s) || !(long_poll_s > 0)) long_poll_s = 0;
  return kLeaderAnswerTimeout + from_seconds(std::min(long_poll_s, 600.0)) +
         std::chrono::seconds(body_bytes / kLeaderBytesPerSecond);
}

// Only a token that the site knows is ever rate-limited. One that was good at its last request is not taken
// for false while no leader can say.
void note_token(const Response& response) {
  HttpConnection& connection = HttpConnection::current();
  if (response.authenticated || response.status == 429 ||
      (response.status >= 500 && connection.was_recognized_before()))
    connection.recognize();
}

void respond(httplib::Response& http, Response response) {
  note_token(response);
  http.status = response.status;
  if (response.authenticated) http.set_header(kAuthenticatedHeader, "1");
  http.body = response.render ? response.render() : std::move(response.body);
  http.set_header("Content-Type", kJson);
  if (http.status == 401) http.set_header("WWW-Authenticate", "Bearer");
  if (http.status == 429) http.set_header("Retry-After", "1");
}

}  // namespace

Result<std::unique_ptr<ApiServer>> ApiServer::open(
    Endpoint local, const std::shared_ptr<const security::Credentials>& credentials, Handler handler) {
  auto api = std::make_unique<ApiServer>(local, credentials, std::move(handler));
  auto listener = api->server_->start(local);
  if (!listener) return listener.error();
  api->listener_ = *std::move(listener);
  return api;
}

ApiServer::ApiServer(Endpoint local, const std::shared_ptr<const security::Credentials>& credentials,
                     Handler handler)
    : local_(local),
      handler_(std::move(handler)),
      to_leader_(local.address, credentials),
      server_(std::make_unique<HttpServer>(credentials.get(), HttpServer::Limits{})) {
  serve_web_page(*server_, credentials != nullptr);
  const auto with_body = [this](const httplib::Request& request, httplib::Response& response,
                                const httplib::ContentReader& content) {
    respond(response, serve(request, has_body(request) ? &content : nullptr));
  };
  server_->Post(".*", with_body).Put(".*", with_body).Patch(".*", with_body).Delete(".*", with_body);
  server_->Get(".*", [this](const httplib::Request& request, httplib::Response& response) {
    respond(response, serve(request, nullptr));
    if (response.status != 200 || !request.path.starts_with("/v1/metrics/")) return;
    response.headers.erase("Content-Type");
    set_uncompressed(response, std::exchange(response.body, {}), kMetrics);
  });
}

ApiServer::~ApiServer() {
  stopping_ = true;
  server_->stop();
}

Response ApiServer::serve(const httplib::Request& http, const httplib::ContentReader* content) {
  HttpConnection& connection = HttpConnection::current();
  controller::Request request = head_of(http, connection);
  absl::Cleanup body_left_unread = [&] {
    if (has_body(http)) connection.close_after_answer();
  };
  const size_t client = client_of(request);
  const size_t most = max_body_bytes(request);
  if (content_length(http) > most) return too_large(request);
  if (content != nullptr && (!has_small_body(http) || controller::carries_config(request))) {
    if (auto refusal = check_sender(request, http)) return *std::move(refusal);
    connection.admit(most + most / 8);  // chunks have their framing
    connection.make_closable(client);
  }
  if (http.is_multipart_form_data()) return invalid(400, "send the document itself as the body, not a form");

  size_t counted = 0;
  const absl::Cleanup uncount = [&] { configs_.release(client, counted); };
  if (content != nullptr) {
    if (auto refusal = read_body(*content, request, counted)) return *std::move(refusal);
    std::move(body_left_unread).Cancel();
  }
  connection.admit(0);
  if (request.method == "GET" && !is_long_poll(request)) connection.make_closable(client);
  Response response = request.method == "GET" ? answer_unless_throttled(std::move(request), http)
                                              : change_in_turn(std::move(request), http);
  connection.make_closable(client);
  return response;
}

Response ApiServer::change_in_turn(controller::Request request, const httplib::Request& http) {
  HttpConnection& connection = HttpConnection::current();
  const size_t client = client_of(request);
  connection.make_closable(client);
  if (!changes_.take(client, [&] { return stopping_ || connection.has_hung_up(); }))
    return controller::refused("this token has too many requests waiting");
  const absl::Cleanup release = [&] { changes_.release(client); };
  connection.admit(0);
  return answer_unless_throttled(std::move(request), http);
}

// A config is counted as it arrives, since a chunked or compressed body does not say how long it is. It may
// take half an hour, and a token that is revoked meanwhile must not keep the room.
std::optional<Response> ApiServer::read_body(const httplib::ContentReader& content,
                                             controller::Request& request, size_t& counted) {
  const bool is_config = controller::carries_config(request);
  std::optional<Response> refusal;
  Time check_at = runtime::monotonic_now() + kTokenCheck;
  const auto receive = [&](const char* data, size_t size) {
    request.body.append(data, size);
    if (request.body.size() > max_body_bytes(request)) refusal = too_large(request);
    if (refusal || !is_config) return !refusal;
    if (!configs_.take(client_of(request), size)) {
      refusal = controller::refused("too many large requests at once");
      return false;
    }
    counted += size;
    if (runtime::monotonic_now() >= check_at) {
      if (Response sender = who_sent(request); sender.status == 401) refusal = std::move(sender);
      check_at = runtime::monotonic_now() + kTokenCheck;
    }
    return !refusal;
  };
  if (content(receive)) return std::nullopt;
  return refusal ? *std::move(refusal) : invalid(400, "the body is incomplete");
}

Response ApiServer::who_sent(const controller::Request& request) {
  const controller::Request question{.method = "GET",
                                     .path = "/v1/whoami",
                                     .forwarded = request.forwarded,
                                     .from_controller = request.from_controller,
                                     .token = request.token,
                                     .from = request.from};
  return answer_unless_throttled(question, {.target = question.path});
}

// Only the leader knows the tokens. It is asked before a large body is read or inflated, and before any
// config is parsed: with YAML's aliases, a few kB can take minutes to check.
std::optional<Response> ApiServer::check_sender(const controller::Request& request,
                                                const httplib::Request& http) {
  Response response = who_sent(request);
  if (response.status != 200) return response;
  note_token(response);
  const auto has_role = [&](std::string_view role) {
    return response.body.find(fmt::format(R"("role":"{}")", role)) != std::string::npos;
  };
  // The leader refuses the request, which has no body yet, and records that.
  if (has_role("customer") || (has_role("operator") && controller::carries_config(request)) ||
      (has_role("provisioner") && request.path == "/v1/restore"))
    return answer(request, http);
  return std::nullopt;
}

Response ApiServer::answer_unless_throttled(controller::Request request, const httplib::Request& http) {
  const size_t client = client_of(request);
  if (!throttle_.begin(client, runtime::monotonic_now()))
    return controller::rate_limited("this token is over its limit; wait a moment and try again");
  bool was_rate_limited = false;
  const absl::Cleanup end = [&] { throttle_.end(client, was_rate_limited, runtime::monotonic_now()); };
  const bool is_status = request.method == "GET" && request.path == "/v1/status" && !request.forwarded;
  Response response = is_status ? answer_status(request, http) : answer(std::move(request), http);
  was_rate_limited = response.status == 429;
  return response;
}

// The status is answered even with no leader, but only once this controller knows that there is none.
Response ApiServer::answer_status(const controller::Request& request, const httplib::Request& http) {
  Response response = answer(request, http);
  const Time give_up_at = runtime::monotonic_now() + kLossOfLeaderNoticed;
  while (response.status == 503 && runtime::monotonic_now() < give_up_at && !stopping_ &&
         !HttpConnection::current().has_hung_up()) {
    std::this_thread::sleep_for(kStopCheck);
    response = answer(request, http);
  }
  return response;
}

Response ApiServer::answer(controller::Request request, const httplib::Request& http) {
  Response response = ask_handler(request);
  if (response.is_bulky) return render_in_turn(client_of(request), std::move(response));
  if (!response.forward_to) return response;
  if (request.forwarded) return controller::refused("the leader is changing");
  if (is_long_poll(request)) return forward(http, std::move(request), *response.forward_to);
  return forward_in_turn(http, std::move(request), *response.forward_to);
}

Response ApiServer::ask_handler(controller::Request& request) {
  const auto abandoned = std::make_shared<std::atomic<bool>>();
  request.abandoned = abandoned;
  const auto promise = std::make_shared<std::promise<Response>>();
  std::future<Response> response = promise->get_future();
  handler_(request, [promise](Response reply) { promise->set_value(std::move(reply)); });
  while (response.wait_for(kStopCheck) != std::future_status::ready) {
    if (stopping_) return unanswered(request.method, "the controller is shutting down");
    *abandoned = HttpConnection::current().has_hung_up();
  }
  return response.get();
}

Response ApiServer::render_in_turn(size_t client, Response response) {
  const auto give_up = [&] { return stopping_ || HttpConnection::current().has_hung_up(); };
  if (!rendering_.take(client, give_up))
    return controller::refused("this token has too many requests waiting");
  const absl::Cleanup release = [&] { rendering_.release(client); };
  response.body = std::exchange(response.render, nullptr)();
  // Only the making of a backup can show that it is too large.
  if (response.body.starts_with(R"({"error":)")) response.status = 409;
  return response;
}

// Or a slow leader would get a new connection, with its handshake, for each request of a flood.
Response ApiServer::forward_in_turn(const httplib::Request& http, controller::Request request,
                                    Ipv4Address leader) {
  HttpConnection& connection = HttpConnection::current();
  const size_t client = client_of(request);
  const size_t waited_for = connection.waits_for();
  connection.make_closable(client);
  if (!forwarded_.take(client, [&] { return stopping_ || connection.has_hung_up(); }))
    return controller::refused("this token has too many requests waiting");
  const absl::Cleanup release = [&] { forwarded_.release(client); };
  connection.make_closable(waited_for);
  return forward(http, std::move(request), leader);
}

Response ApiServer::forward(const httplib::Request& http, controller::Request request, Ipv4Address leader) {
  const Duration patience = answer_timeout(http, request.body.size());
  const httplib::Request passed{.method = request.method,
                                .path = http.target,
                                .headers = {{kForwardedHeader, request.from},
                                            {"Authorization", kBearer + request.token},
                                            {"Content-Type", kJson}},
                                .body = std::move(request.body)};
  const auto give_up = [&] {
    return stopping_ || (passed.method == "GET" && HttpConnection::current().has_hung_up());
  };
  httplib::Result result =
      to_leader_.send({leader, local_.port}, passed, {kLeaderConnectTimeout, patience, give_up});
  if (result) {
    return {.status = result->status,
            .body = std::move(result->body),
            .authenticated = result->has_header(kAuthenticatedHeader)};
  }
  if (security::nothing_was_sent(result.error()))
    return controller::refused(fmt::format("the leader at {} cannot be reached", leader));
  return unanswered(request.method, fmt::format("the leader at {} did not answer", leader));
}

}  // namespace perch::daemon

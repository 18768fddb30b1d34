#include "lab/operator/api.h"

#include <thread>

#include <httplib.h>

#include "lab/fleet/layout.h"

namespace perch::lab {
namespace {

constexpr Duration kConnectTimeout = 500ms;
constexpr Duration kTimePerByte = 5us;
constexpr Duration kRetryPause = 50ms;
constexpr int kOutcomeUnknown = 504;

httplib::Result exchange(httplib::Client& client, const Request& request) {
  if (request.method == Request::Method::get) return client.Get(request.path);
  if (request.method == Request::Method::remove) return client.Delete(request.path);
  return client.Post(request.path, request.body, "application/json");
}

}  // namespace

Answer Api::ask_controller(uint32_t number, const Request& request) const {
  httplib::Client client(perch::to_string(controllers_[number]), kApiPort);
  client.set_tcp_nodelay(true);
  client.set_connection_timeout(kConnectTimeout);
  client.set_read_timeout(request.timeout);
  client.set_write_timeout(request.timeout);
  const httplib::Result result = exchange(client, request);
  if (!result) {
    const httplib::Error error = result.error();
    return {
        .problem = fmt::format("controller-{} did not answer ({})", number, httplib::to_string(error)),
        .left_in_doubt = error != httplib::Error::Connection && error != httplib::Error::ConnectionTimeout};
  }
  Json body = Json::parse(result->body, nullptr, false);
  if (!body.is_object()) return {.problem = "the answer is not a JSON object", .left_in_doubt = true};
  std::string problem =
      result->status == 200 ? "" : field<std::string>(field<Json>(body, "error"), "message");
  return {result->status, std::move(body), std::move(problem), result->status == kOutcomeUnknown};
}

Answer Api::ask(const Request& request) {
  uint32_t number = current_;
  Answer answer = ask_controller(number, request);
  if (answer.worth_repeating()) current_.compare_exchange_strong(number, (number + 1) % controllers_.size());
  return answer;
}

Answer Api::insist(const Request& request, const std::function<bool()>& patient) {
  Answer answer = ask(request);
  while (answer.worth_repeating() && patient()) {
    std::this_thread::sleep_for(kRetryPause);
    const bool in_doubt = answer.left_in_doubt;
    answer = ask(request);
    answer.left_in_doubt |= in_doubt;
  }
  return answer;
}

Request post(std::string path, const Json& body) {
  Request request{Request::Method::post, std::move(path), body.dump()};
  request.timeout += kTimePerByte * request.body.size();
  return request;
}

const Json& list(const Json& object, const char* key) {
  static const Json none = Json::array();
  const auto found = object.find(key);
  return found != object.end() && found->is_array() ? *found : none;
}

}  // namespace perch::lab

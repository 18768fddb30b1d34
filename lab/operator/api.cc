#include "lab/operator/api.h"

#include "lab/operator/scheduler.h"
#include "security/api_connections.h"

namespace perch::lab {
namespace {

constexpr Duration kConnectTimeout = 500ms;
constexpr Duration kTimePerByte = 5us;
constexpr Duration kRetryPause = 50ms;
constexpr int kOutcomeUnknown = 504;

httplib::Request http_form(const Request& request) {
  return {.method = std::string(to_string(request.method)), .path = request.path, .body = request.body};
}

}  // namespace

std::string_view to_string(Request::Method method) {
  return std::array{"GET", "POST", "DELETE"}.at(raw(method));
}

Answer answer_of(int status, Json body) {
  if (!body.is_object()) return {.problem = "the answer is not a JSON object", .left_in_doubt = true};
  std::string problem = status == 200 ? "" : field<std::string>(field<Json>(body, "error"), "message");
  return {status, std::move(body), std::move(problem), status == kOutcomeUnknown};
}

Api::Api(const security::SiteContext& site, Transport transport)
    : controllers_(site.api),
      connections_(std::make_shared<security::ApiConnections>(site)),
      transport_(std::move(transport)) {}

Answer Api::ask_controller(uint32_t number, const Request& request) const {
  if (transport_) return transport_(number, request);
  const httplib::Result result =
      connections_->send(controllers_[number], http_form(request),
                         {kConnectTimeout, request.timeout, nullptr, request.frequent});
  if (!result) {
    const httplib::Error error = result.error();
    return {.problem = fmt::format("controller-{} did not answer ({})", number, httplib::to_string(error)),
            .left_in_doubt = !security::nothing_was_sent(error)};
  }
  return answer_of(result->status, Json::parse(result->body, nullptr, false));
}

int Api::status_at(uint32_t number, const Request& request) const {
  const httplib::Result result =
      connections_->send(controllers_[number], http_form(request), {kConnectTimeout, request.timeout});
  return result ? result->status : 0;
}

Answer Api::ask(const Request& request) {
  uint32_t number = current_;
  Answer answer = ask_controller(number, request);
  if (answer.worth_repeating()) current_.compare_exchange_strong(number, (number + 1) % controllers_.size());
  return answer;
}

Answer Api::repeat(const Request& request, const std::function<bool()>& patient) {
  Answer answer = ask(request);
  while (answer.worth_repeating() && patient()) {
    scheduler().sleep_for(kRetryPause);
    const bool in_doubt = answer.left_in_doubt;
    answer = ask(request);
    answer.left_in_doubt |= in_doubt;
  }
  return answer;
}

Answer Api::insist(const Request& request, const std::function<bool()>& patient) {
  if (request.method == Request::Method::get || request.path.ends_with("dry_run=true"))
    return repeat(request, patient);
  for (Request ticketed = request;;) {
    const Answer ticket = repeat({.path = "/v1/ticket"}, patient);
    if (!ticket.ok()) return {.status = ticket.status, .problem = ticket.problem};
    const char separator = request.path.find('?') == std::string::npos ? '?' : '&';
    ticketed.path =
        fmt::format("{}{}ticket={}", request.path, separator, field<std::string>(ticket.body, "ticket"));
    Answer answer = repeat(ticketed, patient);
    const bool overtaken = field<std::string>(field<Json>(answer.body, "error"), "code") == "overtaken";
    if (!overtaken || answer.left_in_doubt || !patient()) return answer;
  }
}

Request post_text(std::string path, std::string body) {
  Request request{Request::Method::post, std::move(path), std::move(body)};
  request.timeout += kTimePerByte * request.body.size();
  return request;
}

const Json& list(const Json& object, const char* key) {
  static const Json none = Json::array();
  const auto found = object.find(key);
  return found != object.end() && found->is_array() ? *found : none;
}

}  // namespace perch::lab

#include "controller/api/responses.h"

#include "controller/api/backup.h"

namespace perch::controller {
namespace {

Response error(int status, std::string_view code, std::string_view message, Json details = Json::object()) {
  details["code"] = code;
  details["message"] = message;
  return {.status = status, .body = to_text({{"error", std::move(details)}})};
}

bool is_shallow(std::string_view json) {
  constexpr int kMaxDepth = 8;
  int depth = 0;
  bool in_string = false;
  for (size_t i = 0; i < json.size() && depth <= kMaxDepth; ++i) {
    const char c = json[i];
    if (c == '"') in_string = !in_string;
    if (in_string && c == '\\') ++i;
    if (!in_string) depth += c == '[' || c == '{' ? 1 : c == ']' || c == '}' ? -1 : 0;
  }
  return depth <= kMaxDepth;
}

}  // namespace

bool carries_config(const Request& request) {
  return request.method == "POST" && (request.path == "/v1/apply" || request.path == "/v1/restore");
}

void parse_body(Request& request) {
  if (request.parsed || !carries_config(request)) return;
  ParsedBody parsed{config::parse_document(request.body)};
  if (parsed.document && parsed.document->backup)
    parsed.backup_digest = config_digest(*parsed.document, request.body);
  request.parsed = std::make_shared<ParsedBody>(std::move(parsed));
}

std::string to_text(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

// The parser could bound the depth itself, by a callback, but it is then quadratic in the number of objects.
Json parse_shallow(std::string_view text) {
  return is_shallow(text) ? Json::parse(text, nullptr, false) : Json(Json::value_t::discarded);
}

Response ok(const Json& body) { return {.body = to_text(body)}; }

Response deferred(std::function<Json()> view) {
  return {.render = [view = std::move(view)] { return to_text(view()); }};
}

Response invalid(const config::Problem& problem) {
  Json details = Json::object();
  if (!problem.path.empty()) details["path"] = problem.path;
  if (problem.line != 0) details["line"] = problem.line;
  return error(400, "invalid", to_string(problem), std::move(details));
}

Response unauthenticated(std::string_view message) { return error(401, "unauthenticated", message); }
Response forbidden(std::string_view message) { return error(403, "forbidden", message); }
Response not_found(std::string_view message) { return error(404, "not_found", message); }
Response conflict(std::string_view message) { return error(409, "conflict", message); }
Response uncompared(std::string_view message, Json details) {
  return error(409, "uncompared", message, std::move(details));
}
Response overtaken(std::string_view message) { return error(409, "overtaken", message); }
Response ticket_required() {
  return error(428, "ticket_required",
               "nothing was changed: a change needs a ticket. Take one with GET /v1/ticket, and send the "
               "request again with ?ticket=TICKET");
}
Response rate_limited(std::string_view message) { return error(429, "rate_limited", message); }
Response refused(std::string_view message) { return error(503, "refused", message); }
Response outcome_unknown(std::string_view message) { return error(504, "outcome_unknown", message); }

}  // namespace perch::controller

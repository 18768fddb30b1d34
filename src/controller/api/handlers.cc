// What all handlers use to read their requests.

#include "controller/api/handlers.h"

#include "config/text.h"

namespace perch::controller {

std::string Call::argument(const std::string& key) const {
  const auto found = request.query.find(key);
  return found == request.query.end() ? "" : found->second;
}

std::optional<Response> Call::refuse_arguments_but(std::initializer_list<std::string_view> keys) const {
  for (const auto& [key, value] : request.query) {
    if (std::ranges::count(keys, key) == 0)
      return invalid({config::abridged(key), "is not an argument of this request"});
  }
  return std::nullopt;
}

Result<Json, Response> object_in(const Request& request) {
  Json body = request.body.empty() ? Json::object() : parse_shallow(request.body);
  if (!body.is_object()) return invalid({"", "the body must be a JSON object"});
  return body;
}

Result<Json, Response> object_in(const Request& request, std::initializer_list<std::string_view> keys) {
  auto body = object_in(request);
  if (!body) return body;
  for (const auto& item : body->items()) {
    if (std::ranges::count(keys, item.key()) == 0)
      return invalid({config::abridged(item.key()), "unknown key"});
  }
  return body;
}

}  // namespace perch::controller

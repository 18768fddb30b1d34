// What all handlers use to read their requests.

#include "controller/api/handlers.h"

#include "config/text.h"

namespace perch::controller {
namespace {

constexpr size_t kMaxSmallBody = 64 << 10;

}  // namespace

std::string Call::argument(const std::string& key) const {
  const auto found = request.query.find(key);
  return found == request.query.end() ? "" : found->second;
}

Result<Json, Response> object_in(const Request& request) {
  if (request.body.size() > kMaxSmallBody) return invalid({"", "the body is too long"});
  const auto shallow = [](int depth, Json::parse_event_t, Json&) { return depth <= 2; };
  Json body = request.body.empty() ? Json::object() : Json::parse(request.body, shallow, false);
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

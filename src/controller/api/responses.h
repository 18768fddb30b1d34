#pragma once

#include <nlohmann/json.hpp>

#include "config/document.h"
#include "controller/api/api.h"

namespace perch::controller {

using Json = nlohmann::json;

// Of any request that does not carry config.
inline constexpr size_t kMaxSmallBodyBytes = 64 << 10;

struct ParsedBody {
  Result<config::Document, config::Problem> document;
  std::string backup_digest;  // see config_digest()
};

// Never throws, whatever bytes a client or a node has put into a string.
std::string to_text(const Json& json);

// For what a client has sent, in a time that grows only with its length. Discarded if it is not JSON, or is
// nested so deeply that to copy or print it could exhaust the stack.
Json parse_shallow(std::string_view text);

Response ok(const Json& body);
Response deferred(std::function<Json()> view);  // for what is slow to make, and safe on any thread
Response invalid(const config::Problem& problem);
Response not_found(std::string_view message);
Response conflict(std::string_view message);
Response uncompared(std::string_view message, Json details);  // see public_claims.h
Response ticket_required();
Response overtaken(std::string_view message);  // no try with this ticket will change anything from now on

}  // namespace perch::controller

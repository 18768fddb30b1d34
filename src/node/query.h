#pragma once

// An operator's question, as the leader passes it on to a node, and the node's answer.

#include <functional>

#include <nlohmann/json.hpp>

#include "base/result.h"
#include "proto/control.pb.h"

namespace perch::node {

using Reply = std::function<void(uint64_t query, Result<std::string> json)>;

// Always an object.
inline nlohmann::json arguments_of(const proto::Query& query) {
  auto arguments = nlohmann::json::parse(query.arguments_json(), nullptr, /*allow_exceptions=*/false);
  return arguments.is_object() ? arguments : nlohmann::json::object();
}

// What a peer has sent, such as its reason for a shutdown, need not be UTF-8.
inline std::string dump(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

inline Result<std::string> to_text(const Result<nlohmann::json>& answer) {
  if (!answer) return answer.error();
  return dump(*answer);
}

}  // namespace perch::node

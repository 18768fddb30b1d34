#pragma once

// Requests and responses of the API, apart from how they travel. docs/api.md describes them.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/address.h"

namespace perch::controller {

struct ParsedBody;

struct Request {
  std::string method;
  std::string path;  // percent-decoded, without the query
  std::map<std::string, std::string> query;
  std::string body;
  bool forwarded = false;  // by another controller, so never to be forwarded again
  std::shared_ptr<const ParsedBody> parsed;
};

// Parses and checks a config document ahead of Controller::handle(), which would otherwise do so itself.
// A whole site's takes longer than a leader may be away, so a server calls this on a thread of its own.
void parse_body(Request& request);

// The body is always JSON.
struct Response {
  int status = 200;
  std::string body;
  std::function<std::string()> render;    // if set, makes the body: slow, and safe on any thread
  std::optional<Ipv4Address> forward_to;  // if set, the leader's address; send it the request instead
};

using Reply = std::function<void(Response)>;

// Nothing was stored, nor will be.
Response refused(std::string_view message);

// The change may have been stored, or may yet be. Repeating the request is safe.
Response outcome_unknown(std::string_view message);

}  // namespace perch::controller

#pragma once

// Requests and responses of the API, apart from how they travel. docs/api.md describes them.

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/address.h"
#include "controller/store/principal.h"

namespace perch::controller {

struct ParsedBody;

struct Request {
  std::string method;
  std::string path;  // percent-decoded, without the query
  std::map<std::string, std::string> query;
  std::string body;
  bool forwarded = false;        // by another controller, so never to be forwarded again
  bool from_controller = false;  // by its certificate
  std::shared_ptr<const ParsedBody> parsed;
  std::string token;  // a secret: never to be logged or answered
  std::string from;   // the client's address
  Principal caller;   // set by the leader before any handler runs

  // If there is one, the server raises it, on its own thread, when the client has hung up.
  std::shared_ptr<const std::atomic<bool>> abandoned;
};

// Whether the body is a config document.
bool carries_config(const Request& request);

// Parses and checks a config document ahead of Controller::handle(), which would otherwise do so itself.
// A whole site's takes longer than a leader may be away, so a server calls this on a thread of its own.
void parse_body(Request& request);

// The body is always JSON.
struct Response {
  int status = 200;
  std::string body;
  std::function<std::string()> render;    // if set, makes the body: slow, and safe on any thread
  std::function<std::string()> brief;     // with `render`, for a change: a quick body that its repeats get
  std::optional<Ipv4Address> forward_to;  // if set, the leader's address; send it the request instead
  std::string
      summary;  // for the audit log, in place of what it takes from `body`; a read that has one is recorded
  bool authenticated = false;  // the leader knows the request's token
  bool is_bulky =
      false;  // `render` can take as much memory as the whole config, so a token gets one at a time
};

using Reply = std::function<void(Response)>;

// There is no such token, or its role does not allow the request.
Response unauthenticated(std::string_view message);
Response forbidden(std::string_view message);

// The token has asked for too much. Nothing was done.
Response rate_limited(std::string_view message);

// Nothing was stored, nor will be.
Response refused(std::string_view message);

// The change may have been stored, or may yet be. Repeating the request is safe.
Response outcome_unknown(std::string_view message);

}  // namespace perch::controller

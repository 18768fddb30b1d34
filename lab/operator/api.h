#pragma once

#include <atomic>
#include <functional>

#include <nlohmann/json.hpp>

#include "base/address.h"
#include "base/time.h"
#include "security/context.h"

namespace perch::security {
class ApiConnections;
}

namespace perch::lab {

using Json = nlohmann::json;

struct Answer {
  int status = 0;  // zero if none came
  Json body = Json::object();
  std::string problem;
  bool left_in_doubt = false;  // some attempt may yet take effect

  [[nodiscard]] bool ok() const { return status == 200; }
  [[nodiscard]] bool worth_repeating() const { return status == 0 || status == 429 || status >= 500; }
};

struct Request {
  enum class Method : uint8_t { get, post, remove };

  Method method = Method::get;
  std::string path;
  std::string body;
  Duration timeout = 2s;
  bool frequent = false;  // a handshake for each would take a quarter of a core in a whole fleet
};

std::string_view to_string(Request::Method method);
Answer answer_of(int status, Json body);

// Takes a request to the controller with that number, in place of HTTP. The simulator has one.
using Transport = std::function<Answer(uint32_t controller, const Request&)>;

// One site's API (docs/api.md), for any number of threads. It keeps to a controller until that one fails.
class Api {
 public:
  explicit Api(const security::SiteContext& site, Transport transport = {});

  Answer ask(const Request& request);
  Answer get(std::string path) { return ask({.path = std::move(path)}); }

  // Repeats a request that met no leader or no answer, for as long as `patient` says. A change gets a
  // ticket, so that no try can undo a later change.
  Answer insist(const Request& request, const std::function<bool()>& patient);

  // Of one controller, whatever it is worth.
  [[nodiscard]] Answer ask_controller(uint32_t number, const Request& request) const;

  // The same, without the cost of parsing the answer. Zero if none came.
  [[nodiscard]] int status_at(uint32_t number, const Request& request) const;

  void prefer(uint32_t controller) { current_ = controller; }

 private:
  Answer repeat(const Request& request, const std::function<bool()>& patient);

  std::vector<Endpoint> controllers_;
  std::shared_ptr<security::ApiConnections> connections_;
  Transport transport_;
  std::atomic<uint32_t> current_ = 0;
};

// With time for the body's size.
Request post_text(std::string path, std::string body);
inline Request post(std::string path, const Json& body) { return post_text(std::move(path), body.dump()); }

// The API leaves out, or gives as null, what it does not know.
template <class T>
T field(const Json& object, const char* key) {
  const auto found = object.find(key);
  return found == object.end() || found->is_null() ? T{} : found->template get<T>();
}
const Json& list(const Json& object, const char* key);

}  // namespace perch::lab

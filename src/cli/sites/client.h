#pragma once

#include <map>
#include <memory>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/address.h"
#include "base/time.h"
#include "cli/failure.h"
#include "cli/sites/target.h"

namespace perch::security {
class ApiConnections;
}

namespace perch::cli {

using Json = nlohmann::json;
using Query = std::map<std::string, std::string>;

// The API of one site (docs/api.md). Tries each controller in turn, for long enough to outlast an election,
// and throws a Failure if none says yes.
class Client {
 public:
  explicit Client(security::SiteContext site);
  explicit Client(const Target& target) : Client(chosen_site(target)) {}

  [[nodiscard]] const security::SiteContext& site() const { return site_; }

  // Finds a controller that has a leader, or throws a Failure within `patience`. From then on each request
  // gets one try: with other sites to show, an election is not worth waiting for.
  void hurry(Duration patience);

  Json get(const std::string& path, const Query& query = {});
  Json post(const std::string& path, std::string body, bool dry_run = false, Query query = {});
  Json ask(const std::string& path, const Json& body);  // a POST that changes nothing
  Json remove(const std::string& path, const Query& query = {});

  // Prefers the word of a controller that has a leader.
  Json status();

 private:
  struct Request {
    std::string method;
    std::string target;
    std::string body;
    bool changes = false;
    Duration least_patience{};
  };

  struct Attempt;

  struct Race;

  Json change(const char* method, const std::string& path, Query query, std::string body);
  std::optional<std::string> take_ticket();
  Json call(Request request);
  [[nodiscard]] Attempt try_once(const Request& request) const;
  [[nodiscard]] Attempt try_within_limit(const Request& request) const;
  void next_controller() { current_ = (current_ + 1) % controllers_.size(); }

  security::SiteContext site_;
  std::vector<Endpoint> controllers_;
  std::shared_ptr<security::ApiConnections> connections_;
  size_t current_ = 0;
  bool hurried_ = false;
};

// Such a leader overlooks some arguments of later releases, and answers as if they had not been given.
bool is_led_by_release_0_2(Client& client);

// The paths of things in the API.
// The customers and the borders in an answer to GET /v1/customers.
Json sandboxes_in(Json listing);

std::string customer_path(std::string_view name);
std::string node_path(std::string_view name);
std::string token_path(std::string_view name);

}  // namespace perch::cli

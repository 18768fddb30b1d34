#include "cli/client.h"

#include <thread>

#include "security/api_connections.h"

namespace perch::cli {
namespace {

constexpr auto kConnectTimeout = 1s;
constexpr auto kAnswerTimeout = 10s;
constexpr size_t kBytesForEachExtraSecond = 1 << 20;
constexpr auto kElectionTime = 5s;
constexpr auto kPauseBetweenRounds = 250ms;

// Percent-encodes.
std::string escaped(std::string_view text) {
  std::string out;
  for (const unsigned char c : text) {
    const bool plain = std::isalnum(c) || c == '-' || c == '_' || c == '.';
    out += plain ? std::string(1, static_cast<char>(c)) : fmt::format("%{:02X}", c);
  }
  return out;
}

std::string target_of(std::string path, const Query& query) {
  for (char separator = '?'; const auto& [key, value] : query)
    path += fmt::format("{}{}={}", std::exchange(separator, '&'), key, escaped(value));
  return path;
}

std::string path_part(std::string_view name) {
  if (name.empty() || name.find('/') != std::string_view::npos)
    give_up(Cause::bad_input, "\"{}\" is not a name", name);
  return escaped(name);
}

}  // namespace

struct Client::Attempt {
  std::optional<Json> answer;
  Failure failure;
};

std::string customer_path(std::string_view name) { return "/v1/customers/" + path_part(name); }
std::string token_path(std::string_view name) { return "/v1/tokens/" + path_part(name); }
std::string node_path(std::string_view name) { return "/v1/nodes/" + path_part(name); }

Client::Client(security::SiteContext site)
    : site_(std::move(site)),
      controllers_(site_.api),
      connections_(std::make_shared<security::ApiConnections>(site_)) {}

Json Client::get(const std::string& path, const Query& query) {
  return call({"GET", target_of(path, query)});
}

Json Client::post(const std::string& path, std::string body, bool dry_run, Query query) {
  if (dry_run) query["dry_run"] = "true";
  return call({"POST", target_of(path, query), std::move(body), !dry_run});
}

Json Client::ask(const std::string& path, const Json& body) { return call({"POST", path, body.dump()}); }

Json Client::remove(const std::string& path) { return call({"DELETE", path, "", true}); }

Json Client::status() {
  std::optional<Json> leaderless;
  for (size_t tried = 0; tried < controllers_.size(); ++tried, next_controller()) {
    const Attempt attempt = try_once({"GET", "/v1/status"});
    if (!attempt.answer) continue;
    if (attempt.answer->at("verdict") != "no_leader") return *attempt.answer;
    leaderless = attempt.answer;
  }
  return leaderless ? *leaderless : get("/v1/status");
}

Json Client::call(const Request& request) {
  const auto end = std::chrono::steady_clock::now() + kElectionTime;
  std::map<Endpoint, Failure> excuses;
  bool in_doubt = false;  // sticks: a later refusal says nothing of an earlier try
  do {
    if (!excuses.empty()) std::this_thread::sleep_for(kPauseBetweenRounds);
    for (size_t tried = 0; tried < controllers_.size(); ++tried, next_controller()) {
      auto [answer, failure] = try_once(request);
      if (answer) return std::move(*answer);
      if (failure.cause == Cause::bad_input || failure.cause == Cause::failed) {
        if (!in_doubt) throw failure;
        give_up(Cause::outcome_unknown, "one try went unanswered, and the next was rejected: {}",
                failure.message);
      }
      in_doubt |= request.changes && failure.cause == Cause::outcome_unknown;
      Failure& excuse = excuses[controllers_[current_]];
      if (excuse.cause != Cause::outcome_unknown) excuse = failure;
    }
  } while (std::chrono::steady_clock::now() < end);

  std::string detail;
  for (const auto& [controller, excuse] : excuses)
    detail += fmt::format("\n  {}: {}", controller, excuse.message);
  if (in_doubt) {
    give_up(Cause::outcome_unknown,
            "the change may have been stored, or may yet be; it is safe to repeat it{}", detail);
  }
  give_up(Cause::refused, "no controller could answer{}; check `perch status` and try again{}",
          request.changes ? ", and nothing was changed" : "", detail);
}

Client::Attempt Client::try_once(const Request& request) {
  const Endpoint controller = controllers_[current_];
  const auto patience = kAnswerTimeout + 1s * (request.body.size() / kBytesForEachExtraSecond);
  httplib::Request sent;
  sent.method = request.method;
  sent.path = request.target;
  sent.body = request.body;
  // JSON is YAML too.
  if (!sent.body.empty()) sent.set_header("Content-Type", "application/yaml");
  const httplib::Result response = connections_->send(controller, sent, {kConnectTimeout, patience});
  if (response.error() == httplib::Error::SSLServerVerification)
    return {.failure = {Cause::refused, "its certificate is not that of a controller of " + site_.name}};
  if (security::nothing_was_sent(response.error())) return {.failure = {Cause::refused, "cannot connect"}};
  if (!response) return {.failure = {Cause::outcome_unknown, "no answer"}};

  const int status = response->status;
  Json body = Json::parse(response->body, nullptr, false);
  if (status == 200 && body.is_object()) return {.answer = std::move(body)};
  const Json error = body.is_object() ? body.value("error", Json::object()) : Json::object();
  const Cause cause = status == 400 || status == 413 ? Cause::bad_input
                      : status / 100 == 4            ? Cause::failed
                      : status == 503                ? Cause::refused
                                                     : Cause::outcome_unknown;
  return {.failure = {cause, error.value("message", fmt::format("unexpected answer, HTTP {}", status)),
                      error.value("path", "")}};
}

}  // namespace perch::cli

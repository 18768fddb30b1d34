#include "cli/sites/client.h"

#include <condition_variable>
#include <thread>

#include "security/api_connections.h"

namespace perch::cli {
namespace {

constexpr auto kConnectTimeout = 1s;
constexpr auto kAnswerTimeout = 10s;
constexpr auto kWholeConfigTimeout = 60s;
constexpr size_t kBytesForEachExtraSecond = 1 << 20;
constexpr auto kElectionTime = 5s;
constexpr auto kFirstElectionTime = 15s;  // after all controllers have restarted, on busy machines
constexpr std::string_view kTicketPath = "/v1/ticket";
constexpr auto kRateLimitPatience = 5s;
constexpr auto kPauseBetweenRounds = 250ms;
constexpr auto kHeadStart = 100ms;  // of each controller over the next, in a hurry
constexpr int kMostTickets = 10;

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

// Some changes reach beyond what they name, so a repeat may meet somebody else's.
std::string_view advice_on_repeating(std::string_view target, std::string_view body) {
  if (target.starts_with("/v1/rollback") || target.starts_with("/v1/restore") ||
      target.find("prune=true") != std::string_view::npos)
    return "read `perch history` before you repeat it, as it undoes whatever others have stored meanwhile";
  if (target.starts_with("/v1/confirm") && body.find("revision") == std::string_view::npos)
    return "repeat it with your revision's number from `perch history`, or it may confirm somebody else's";
  return "it is safe to repeat it";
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
  bool is_slow = false;  // it took the connection, but did not finish the handshake
};

// What each controller has said to a question that was put to all. It outlives the wait for them.
struct Client::Race {
  std::mutex mutex;
  std::condition_variable news;
  std::optional<size_t> winner;
  std::map<size_t, Failure> losers;

  void finish(size_t controller, const Attempt& attempt) {
    const std::scoped_lock lock(mutex);
    // Only a leader finds fault with a token.
    const bool is_led = attempt.answer || attempt.failure.cause == Cause::failed;
    if (is_led && !winner) winner = controller;
    if (!is_led) losers[controller] = attempt.failure;
    news.notify_one();
  }

  // The word of a controller says more than silence does.
  [[nodiscard]] std::string excuse(size_t controllers, Duration patience) const {
    for (const auto& [controller, failure] : losers) {
      if (!failure.code.empty()) return "no leader: " + failure.message.substr(0, failure.message.find(';'));
    }
    if (losers.size() == controllers) return losers.begin()->second.message;
    return fmt::format("no answer in {:.3g} s", to_seconds(patience));
  }
};

Json sandboxes_in(Json listing) {
  Json sandboxes = std::move(listing.at("customers"));
  for (Json& border : listing["borders"]) sandboxes.push_back(std::move(border));
  return sandboxes;
}

bool is_led_by_release_0_2(Client& client) {
  const Json nodes = client.get("/v1/nodes").at("nodes");
  return std::any_of(nodes.begin(), nodes.end(), [](const Json& node) {
    return node.value("leader", false) && node.value("build", "").starts_with("0.2.");
  });
}

std::string customer_path(std::string_view name) { return "/v1/customers/" + path_part(name); }
std::string token_path(std::string_view name) { return "/v1/tokens/" + path_part(name); }
std::string node_path(std::string_view name) { return "/v1/nodes/" + path_part(name); }

Client::Client(security::SiteContext site)
    : site_(std::move(site)),
      controllers_(site_.api),
      connections_(std::make_shared<security::ApiConnections>(site_)) {}

// A thread that waits for a silent controller is left behind, to end by itself.
void Client::hurry(Duration patience) {
  const auto end = std::chrono::steady_clock::now() + patience;
  const auto race = std::make_shared<Race>();
  std::unique_lock lock(race->mutex);
  for (size_t started = 0; started < controllers_.size() && !race->winner;) {
    Client runner = *this;
    runner.current_ = started++;
    std::thread([race, runner, patience] {
      race->finish(runner.current_, runner.try_once({"GET", "/v1/whoami", "", false, 2 * patience}));
    }).detach();
    const bool is_last = started == controllers_.size();
    race->news.wait_until(lock, is_last ? end : std::min(end, std::chrono::steady_clock::now() + kHeadStart),
                          [&] { return race->winner || race->losers.size() == started; });
  }
  if (!race->winner) give_up(Cause::refused, "{}", race->excuse(controllers_.size(), patience));
  current_ = *race->winner;
  hurried_ = true;
}

Json Client::get(const std::string& path, const Query& query) {
  return call({"GET", target_of(path, query)});
}

Json Client::post(const std::string& path, std::string body, bool dry_run, Query query) {
  if (!dry_run) return change("POST", path, std::move(query), std::move(body));
  query["dry_run"] = "true";
  return call({"POST", target_of(path, query), std::move(body)});
}

Json Client::ask(const std::string& path, const Json& body) { return call({"POST", path, body.dump()}); }

Json Client::remove(const std::string& path, const Query& query) { return change("DELETE", path, query, ""); }

// All tries show one ticket, so none can undo a later change. A ticket that is overtaken before any try is in
// doubt has changed nothing: the two changes merely crossed, and ours takes a new place in line.
Json Client::change(const char* method, const std::string& path, Query query, std::string body) {
  Request request{method, "", std::move(body), true};
  for (int tickets = 1;; ++tickets) {
    if (const auto ticket = take_ticket()) query["ticket"] = *ticket;
    request.target = target_of(path, query);
    try {
      return call(request);
    } catch (const Failure& failure) {
      if (failure.code != "overtaken" || tickets == kMostTickets) throw;
    }
  }
}

// None from a release that has none, which must still be patched.
std::optional<std::string> Client::take_ticket() {
  try {
    return get(std::string(kTicketPath)).at("ticket").get<std::string>();
  } catch (const Failure& failure) {
    // For a customer's token, the change itself is what should be refused and recorded.
    if (failure.code == "not_found" || failure.code == "forbidden") return std::nullopt;
    if (failure.cause == Cause::refused) give_up(Cause::refused, "nothing was changed: {}", failure.message);
    throw;
  }
}

Json Client::status() {
  std::optional<Json> leaderless;
  for (size_t tried = 0; tried < controllers_.size(); ++tried, next_controller()) {
    const Attempt attempt = try_within_limit({"GET", "/v1/status"});
    if (!attempt.answer) continue;
    if (attempt.answer->at("verdict") != "no_leader") return *attempt.answer;
    leaderless = attempt.answer;
  }
  return leaderless ? *leaderless : get("/v1/status");
}

Json Client::call(Request request) {
  auto end = std::chrono::steady_clock::time_point::max();
  std::map<Endpoint, Failure> excuses;
  bool in_doubt = false;  // sticks: a later refusal says nothing of an earlier try
  bool are_all_slow = false;
  bool was_patient = false;
  const bool is_for_change = request.changes || request.target == kTicketPath;
  size_t running = 0;  // of the controllers, by the last round
  for (int round = 0;; ++round) {
    request.least_patience = {};
    // A majority that runs can elect a leader, so a change waits longer for that. A minority cannot.
    const bool expects_leader = is_for_change && 2 * running > controllers_.size() + site_.left_out;
    if (std::chrono::steady_clock::now() - (expects_leader ? kFirstElectionTime - kElectionTime : 0s) >=
        end) {
      // A handshake gets little time so that another controller can be tried. If none does better, they are
      // busy or we are, and it gets as long as an answer does.
      if (!are_all_slow || was_patient) break;
      was_patient = true;
      request.least_patience = kAnswerTimeout;
      end = std::chrono::steady_clock::time_point::max();
      round = 0;
    }
    are_all_slow = true;
    running = 0;
    // A leader that stalls keeps the first try waiting, and the election begins only when that has failed.
    if (round == 1) end = std::chrono::steady_clock::now() + kElectionTime;
    if (round > 0) std::this_thread::sleep_for(kPauseBetweenRounds);
    for (size_t tried = 0; tried < controllers_.size(); ++tried, next_controller()) {
      auto [answer, failure, is_slow] = try_within_limit(request);
      if (answer) return std::move(*answer);
      are_all_slow &= is_slow;
      running += failure.code == "refused" ? 1 : 0;
      if (failure.cause == Cause::bad_input || failure.cause == Cause::failed) {
        if (!in_doubt) throw failure;
        give_up(Cause::outcome_unknown, "one try went unanswered, and the next was rejected: {}",
                failure.message);
      }
      if (hurried_ && !request.changes) give_up(Cause::refused, "{}", failure.message);
      in_doubt |= request.changes && failure.cause == Cause::outcome_unknown;
      Failure& excuse = excuses[controllers_[current_]];
      if (excuse.cause != Cause::outcome_unknown) excuse = failure;
    }
  }

  std::string detail;
  for (const auto& [controller, excuse] : excuses)
    detail += fmt::format("\n  {}: {}", controller, excuse.message);
  if (in_doubt) {
    give_up(Cause::outcome_unknown, "the change may have been stored, or may yet be; {}{}",
            advice_on_repeating(request.target, request.body), detail);
  }
  give_up(Cause::refused, "no controller could answer{}; check `perch status` and try again{}",
          request.changes ? ", and nothing was changed" : "", detail);
}

// The rate limit is the leader's, so waiting helps and another controller does not.
Client::Attempt Client::try_within_limit(const Request& request) const {
  const auto end = std::chrono::steady_clock::now() + kRateLimitPatience;
  for (;; std::this_thread::sleep_for(kPauseBetweenRounds)) {
    Attempt attempt = try_once(request);
    if (attempt.failure.code != "rate_limited" || std::chrono::steady_clock::now() >= end) return attempt;
  }
}

Client::Attempt Client::try_once(const Request& request) const {
  const Endpoint controller = controllers_[current_];
  const bool is_whole_config = request.target == "/v1/backup" || request.target == "/v1/config";
  const auto patience = (is_whole_config ? kWholeConfigTimeout : kAnswerTimeout) +
                        1s * (request.body.size() / kBytesForEachExtraSecond);
  httplib::Request sent;
  sent.method = request.method;
  sent.path = request.target;
  sent.body = request.body;
  // JSON is YAML too.
  if (!sent.body.empty()) sent.set_header("Content-Type", "application/yaml");
  const auto sent_at = std::chrono::steady_clock::now();
  const httplib::Result response = connections_->send(
      controller, sent, {std::max<Duration>(kConnectTimeout, request.least_patience), patience});
  if (response.error() == httplib::Error::SSLServerVerification)
    return {.failure = {Cause::refused, "its certificate is not that of a controller of " + site_.name}};
  if (security::nothing_was_sent(response.error())) {
    return {.failure = {Cause::refused, "cannot connect"},
            .is_slow = response.error() == httplib::Error::SSLConnection &&
                       std::chrono::steady_clock::now() - sent_at >= kConnectTimeout};
  }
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
                      error.value("path", ""), error.value("code", ""), error.dump()}};
}

}  // namespace perch::cli

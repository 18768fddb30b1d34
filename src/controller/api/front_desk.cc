#include "controller/api/front_desk.h"

#include <absl/strings/str_split.h>

#include "config/text.h"
#include "controller/api/handlers.h"
#include "controller/api/views.h"
#include "controller/store/election.h"

namespace perch::controller {
namespace {

constexpr size_t kMaxWaiting = 1024;
constexpr Duration kRetry = 100ms;
constexpr uint64_t kMaxWaitS = 10;
constexpr size_t kMaxSmallBody = 64 << 10;
constexpr char kLeadLost[] = "this controller lost the lead or its quorum, and changed nothing; try again";
constexpr char kUnknownToEtcd[] = "etcd did not say whether the change was stored; repeat the request";

// What must be known before an answer leaves.
enum class Needs : uint8_t {
  leadership,  // that nobody can have taken over yet
  settled,     // and that it shows nothing uncommitted
  barrier,     // that we led after the request came
  commit,      // the same, for a request that may have written
};

struct Route {
  std::string_view method;
  std::string_view pattern;
  Answer (*handler)(const Call&);
  Needs needs;
  // The least role that may ask. A customer's token passes only where the first * is its own customer.
  Access access = method == "GET" ? Access::operations : Access::admin;
  // In place of a handler, for a request that a node answers.
  void (*relay)(const Call&, Reply) = nullptr;
};

Answer get_status(const Call& call) { return ok(status_view(call.leader)); }
Answer get_ticket(const Call& call) { return ok({{"ticket", to_string(call.leader.receipts.issue())}}); }
Answer list_moves(const Call& call) { return ok(moves_view(call.cell())); }

Answer list_events(const Call& call) {
  const auto number = [&](const char* key, uint64_t max) {
    return call.argument(key).empty() ? 0 : config::parse_number(call.argument(key), max);
  };
  const auto after = number("after", UINT64_MAX);
  const auto wait_s = number("wait_s", kMaxWaitS);
  if (!after) return invalid({"after", "must be a number"});
  if (!wait_s) return invalid({"wait_s", fmt::format("must be a whole number up to {}", kMaxWaitS)});
  const uint64_t last = call.cell().events.last();
  if (*after == last && call.waited < static_cast<int>(*wait_s) * 1s) return std::nullopt;
  return ok(events_view(call.leader, *after > last ? 0 : *after,
                        call.argument("customer")));  // a larger number is an earlier leader's
}

constexpr std::array kRoutes{
    Route{"GET", "/v1/moves", list_moves, Needs::leadership},
    Route{"GET", "/v1/status", get_status, Needs::leadership},
    Route{"GET", "/v1/events", list_events, Needs::leadership},
    Route{"GET", "/v1/ticket", get_ticket, Needs::leadership},
    Route{"POST", "/v1/apply", apply, Needs::commit},
    Route{"GET", "/v1/history", list_revisions, Needs::barrier},
    Route{"GET", "/v1/history/*", get_revision, Needs::barrier},
    Route{"POST", "/v1/rollback", rollback, Needs::commit},
    Route{"POST", "/v1/confirm", confirm, Needs::commit},
    Route{"GET", "/v1/backup", get_backup, Needs::barrier, Access::admin},
    Route{"POST", "/v1/restore", restore, Needs::commit},
    Route{"GET", "/v1/config", get_config, Needs::barrier},
    Route{"GET", "/v1/identities", list_identities, Needs::barrier},
    Route{"GET", "/v1/site", get_site, Needs::barrier},
    Route{"DELETE", "/v1/site", delete_site, Needs::commit},
    Route{"GET", "/v1/customers", list_customers, Needs::barrier},
    Route{"GET", "/v1/placements", list_placements, Needs::barrier},
    Route{"GET", "/v1/customers/*", get_customer, Needs::barrier, Access::customer},
    Route{"DELETE", "/v1/customers/*", delete_customer, Needs::commit},
    Route{"POST", "/v1/customers/*/move", move_customer, Needs::commit, Access::operations},
    Route{"POST", "/v1/customers/*/pardon", pardon_customer, Needs::commit},
    Route{"POST", "/v1/customers/*/ping", nullptr, Needs::leadership, Access::operations, ping},
    Route{"POST", "/v1/customers/*/capture", nullptr, Needs::leadership, Access::operations, capture},
    Route{"GET", "/v1/nodes", list_nodes, Needs::settled},
    Route{"GET", "/v1/nodes/*", get_node, Needs::settled},
    Route{"DELETE", "/v1/nodes/*", delete_node, Needs::commit},
    Route{"POST", "/v1/drain", drain, Needs::commit, Access::operations},
    Route{"POST", "/v1/undrain", undrain, Needs::commit, Access::operations},
    Route{"POST", "/v1/refill", refill, Needs::commit, Access::operations},
    Route{"GET", "/v1/drains", list_drains, Needs::settled},
    Route{"POST", "/v1/fence", fence, Needs::commit, Access::operations},
    Route{"POST", "/v1/patch/*", claim_patch, Needs::commit, Access::operations},
    Route{"POST", "/v1/patch/*/renew", renew_patch, Needs::barrier, Access::operations},
    Route{"DELETE", "/v1/patch/*", end_patch, Needs::commit, Access::operations},
    Route{"GET", "/v1/tokens", list_tokens, Needs::barrier, Access::admin},
    Route{"POST", "/v1/tokens", create_token, Needs::commit},
    Route{"DELETE", "/v1/tokens/*", revoke_token, Needs::commit},
    Route{"GET", "/v1/audit", list_audit, Needs::barrier, Access::admin},
};

// What stands in `path` for each * of `pattern`, if it matches.
std::optional<std::vector<std::string>> match(std::string_view pattern, const std::string& path) {
  const std::vector<std::string> wanted = absl::StrSplit(std::string(pattern), '/');
  const std::vector<std::string> given = absl::StrSplit(path, '/');
  if (wanted.size() != given.size()) return std::nullopt;
  std::vector<std::string> names;
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (wanted[i] == "*") {
      names.push_back(given[i]);
    } else if (wanted[i] != given[i]) {
      return std::nullopt;
    }
  }
  return names;
}

void show(const Call& call, Reply reply) {
  const Customer* customer = call.cell().find(call.names[0]);
  if (!customer) return reply(no_such_customer(call.names[0]));
  if (!config::is_printable(call.names[1]) || call.names[1] == "ping")
    return reply(not_found("there is nothing of that name to show"));
  Json arguments(call.request.query);
  if (arguments.contains("limit")) {
    const auto limit = config::parse_number(call.argument("limit"), UINT32_MAX);
    if (!limit) return reply(invalid({"limit", "must be a number"}));
    arguments["limit"] = *limit;
  }
  call.leader.queries.ask(*customer, call.names[1], to_text(arguments), std::move(reply));
}

bool surely_leads(const Cell& cell) { return cell.now() < cell.ledger.confirmed_at() + Election::kTakeover; }

void release(const Call& call, Needs needs, Response response, Reply reply) {
  Ledger& ledger = call.cell().ledger;
  if (needs == Needs::barrier && call.argument("config") == "false") needs = Needs::settled;
  if (surely_leads(call.cell()) &&
      (needs == Needs::leadership || (needs == Needs::settled && ledger.idle()))) {
    return reply(std::move(response));
  }
  const bool wrote = needs == Needs::commit && response.status == 200 && !call.flag("dry_run");
  ledger.then([wrote, response = std::move(response), reply = std::move(reply)](Outcome outcome) mutable {
    if (outcome == Outcome::committed) return reply(std::move(response));
    reply(wrote && outcome == Outcome::unknown ? outcome_unknown(kUnknownToEtcd) : refused(kLeadLost));
  });
}

void turn_away(Leader& leader, const Request& request, Response response, const Reply& reply) {
  leader.audit.add(leader.cell.now(), describe(request, response, leader.options.wall_clock()));
  reply(std::move(response));
}

// Answers the request if it is not allowed. A customer learns nothing of whether another exists.
bool is_allowed(const Call& call, Access needed, const Reply& reply) {
  const Principal& caller = call.request.caller;
  if (call.leader.tokens.allows(caller, needed, call.names.empty() ? "" : call.names[0])) return true;
  turn_away(call.leader, call.request,
            forbidden(caller.access == Access::customer
                          ? fmt::format("token {} may only read its own customer", caller.name)
                          : fmt::format("token {} has the role {}, and this takes {}", caller.name,
                                        name_of(caller.access), name_of(needed))),
            reply);
  return false;
}

void answer_and_audit(const Call& call, Needs needs, Response response, Reply reply) {
  if (needs == Needs::commit ? call.flag("dry_run") : response.summary.empty())
    return release(call, needs, std::move(response), std::move(reply));
  const AuditRecord record = describe(call.request, response, call.leader.options.wall_clock());
  // In this order, the answer waits for the change's transaction even if the record does not fit into it.
  release(call, needs, std::move(response), std::move(reply));
  call.leader.audit.add(call.cell().now(), record);
}

// The receipt may not fit into the change's transaction, and then its failure does not mean that nothing
// changed.
void add_receipt(const Call& call, std::optional<Ticket> ticket, const Response& response, Reply& reply) {
  const auto change = std::make_shared<Outcome>(Outcome::refused);
  call.cell().ledger.then([change](Outcome outcome) { *change = outcome; });
  call.leader.receipts.add(ticket, call.request, response);
  reply = [change, reply = std::move(reply)](Response answer) {
    const bool may_be_stored = *change == Outcome::committed || *change == Outcome::unknown;
    reply(answer.status == 503 && may_be_stored ? outcome_unknown(kUnknownToEtcd) : std::move(answer));
  };
}

// A misspelt dry_run must not be taken for a real one.
std::optional<Response> check_query(const Route& route, const Request& request) {
  const bool checks_its_own = route.handler == apply || route.handler == rollback || route.handler == restore;
  if (route.needs != Needs::commit || checks_its_own) return std::nullopt;
  for (const auto& [key, value] : request.query) {
    if (key == "ticket") continue;
    if (key != "dry_run" || route.handler != drain) {
      return invalid({config::abridged(key), "is not an argument of this request"});
    }
    if (value != "true" && value != "false") return invalid({key, "must be true or false"});
  }
  return std::nullopt;
}

// False if it must wait.
bool attend(const Route& route, const Call& call, Reply& reply) {
  const Request& request = call.request;
  const bool changes = route.needs == Needs::commit && !call.flag("dry_run");
  const std::optional<Ticket> ticket = parse_ticket(call.argument("ticket"));
  Answer answer = check_query(route, request);
  if (!answer && changes && request.query.contains("ticket")) {
    answer = ticket ? call.leader.receipts.check(*ticket, request)
                    : invalid({"ticket", "must be what GET /v1/ticket gave"});
    if (answer && answer->status == 200)
      return release(call, route.needs, std::move(*answer), std::move(reply)), true;
  }
  if (!answer) answer = route.handler(call);
  if (!answer) return false;
  if (changes && answer->status == 200) add_receipt(call, ticket, *answer, reply);
  answer_and_audit(call, route.needs, std::move(*answer), std::move(reply));
  return true;
}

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

FrontDesk::~FrontDesk() {
  for (const Visit& visit : waiting_) visit.reply(refused("the leader is changing; try again"));
}

void FrontDesk::handle(Request request, Reply reply) {
  if (waiting_.size() >= kMaxWaiting || leader_.cell.ledger.congested()) {
    return reply(refused("the leader has too much waiting; try again"));
  }
  if (surely_leads(leader_.cell)) return admit(std::move(request), std::move(reply));
  // A successor may have made or revoked the token.
  leader_.cell.ledger.then([this, request = std::move(request),
                            reply = std::move(reply)](Outcome outcome) mutable {
    outcome == Outcome::committed ? admit(std::move(request), std::move(reply)) : reply(refused(kLeadLost));
  });
}

void FrontDesk::admit(Request request, Reply reply) {
  const auto caller = leader_.tokens.authenticate(request.token);
  if (!caller) return turn_away(leader_, request, unauthenticated(), reply);
  request.caller = *caller;
  if (request.method == "GET" && request.path == "/v1/whoami") return reply(who_am_i(leader_.cell, *caller));
  parse_body(request);
  Visit visit{std::move(request), std::move(reply), leader_.cell.now()};
  if (!serve(visit)) waiting_.push_back(std::move(visit));
}

Time FrontDesk::poll() {
  const Time now = leader_.cell.now();
  const bool news = std::exchange(events_seen_, leader_.cell.events.last()) != leader_.cell.events.last();
  const bool due = now >= retry_at_;
  if (due) retry_at_ = now + kRetry;
  for (Visit& visit : std::exchange(waiting_, {})) {
    const bool worth_trying = due || (news && visit.request.method == "GET");
    if (!worth_trying || !serve(visit)) waiting_.push_back(std::move(visit));
  }
  return waiting_.empty() ? kNever : retry_at_;
}

bool FrontDesk::serve(Visit& visit) {
  const Request& request = visit.request;
  const Time now = leader_.cell.now();
  // Until the nodes have reported, every view would be of a dead site. Config does not depend on them.
  if (leader_.cell.fleet.warming(now) && !request.parsed && request.path != "/v1/ticket") return false;

  if (auto names = match("/v1/customers/*/show/*", request.path); names && request.method == "GET") {
    const Call call{leader_, request, std::move(*names)};
    if (is_allowed(call, Access::customer, visit.reply)) show(call, std::move(visit.reply));
    return true;
  }
  for (const Route& route : kRoutes) {
    auto names = route.method == request.method ? match(route.pattern, request.path) : std::nullopt;
    if (!names) continue;
    const Call call{leader_, request, std::move(*names), now - visit.arrived_at};
    if (!is_allowed(call, route.access, visit.reply)) return true;
    if (route.relay) {
      route.relay(call, std::move(visit.reply));
      return true;
    }
    return attend(route, call, visit.reply);
  }
  visit.reply(not_found(fmt::format("there is no {} {}", request.method, config::abridged(request.path))));
  return true;
}

}  // namespace perch::controller

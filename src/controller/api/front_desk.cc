#include "controller/api/front_desk.h"

#include "config/text.h"
#include "controller/store/election.h"

namespace perch::controller {
namespace {

constexpr size_t kMaxWaiting = 1024;
constexpr ptrdiff_t kMaxWaitingOfAToken = 64;  // each holds one of a controller's 256 connections
constexpr Duration kRetry = 100ms;
constexpr char kLeadLost[] = "this controller lost the lead or its quorum, and changed nothing; try again";
constexpr char kUnknownToEtcd[] = "etcd did not say whether the change was stored; repeat the request";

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

// For an answer that otherwise waits for nothing, but would tell of a change that is not committed: a token
// that works or not, or a customer that is missing.
void reply_behind_changes(LeaderState& leader, Response response, const Reply& reply) {
  if (leader.uncommitted_changes == 0) return reply(std::move(response));
  leader.cell.ledger.then([response = std::move(response), reply](Outcome outcome) {
    reply(outcome == Outcome::committed ? response : refused(kLeadLost));
  });
}

void turn_away(LeaderState& leader, const Request& request, Response response, const Reply& reply) {
  leader.audit.add(leader.cell.now(), describe(request, response, leader.options.wall_clock()));
  reply_behind_changes(leader, std::move(response), reply);
}

void refuse_token(LeaderState& leader, Request& request, const Error& why, const Reply& reply) {
  request.caller = leader.tokens.holder_of(request.token);
  turn_away(leader, request, unauthenticated(why.message), reply);
}

bool may_ask(const Tokens& tokens, const Request& request, Access needed,
             const std::vector<std::string>& names) {
  return tokens.allows(request.caller, needed, names.empty() ? "" : names[0]);
}

// Answers the request if it is not allowed. A customer learns nothing of whether another exists.
bool is_allowed(const Call& call, Access needed, const Reply& reply) {
  const Principal& caller = call.request.caller;
  if (may_ask(call.leader.tokens, call.request, needed, call.names)) return true;
  turn_away(call.leader, call.request,
            forbidden(caller.access == Access::customer
                          ? fmt::format("token {} may only read its own customer", caller.name)
                          : fmt::format("token {} has the role {}, and this takes {}", caller.name,
                                        name_of(caller.access), name_of(needed))),
            reply);
  return false;
}

void answer_and_audit(const Call& call, Needs needs, Response response, Reply reply) {
  const bool is_recorded =
      needs == Needs::commit ? !call.flag("dry_run") || response.status == 403 : !response.summary.empty();
  if (is_recorded)
    call.leader.audit.add(call.cell().now(),
                          describe(call.request, response, call.leader.options.wall_clock()));
  release(call, needs, std::move(response), std::move(reply));
}

// Differs after every request that has changed the config or ended a trial.
std::pair<Revision, size_t> version_of(const Catalog& catalog) {
  return {catalog.revision(), catalog.history().trials().size()};
}

void note_change(LeaderState& leader) {
  ++leader.uncommitted_changes;
  leader.cell.ledger.then([&leader](Outcome outcome) {
    if (outcome == Outcome::committed) --leader.uncommitted_changes;
  });
}

// A misspelt dry_run must not be taken for a real one.
std::optional<Response> check_query(const Route& route, const Request& request) {
  const bool checks_its_own = route.handler == apply || route.handler == rollback ||
                              route.handler == restore || route.handler == rename_tenant ||
                              route.handler == spread_customers;
  if (route.needs != Needs::commit || checks_its_own) return std::nullopt;
  for (const auto& [key, value] : request.query) {
    if (key == "ticket") continue;
    const bool is_its_flag =
        (key == "dry_run" && route.handler == drain) || (key == "force" && route.handler == end_patch);
    if (!is_its_flag) {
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
  // Only a ticket tells a new request from one that its client has long given up.
  if (!answer && changes && !request.query.contains("ticket")) answer = ticket_required();
  if (!answer && changes) {
    answer = ticket ? call.leader.receipts.check(*ticket, request)
                    : invalid({"ticket", "must be what GET /v1/ticket gave"});
    if (answer && answer->status == 200) {  // a repeat, which is in the audit log already
      release(call, route.needs, std::move(*answer), std::move(reply));
      return true;
    }
  }
  const auto version = version_of(call.leader.catalog);
  if (!answer) answer = route.handler(call);
  if (!answer) return false;
  if (changes && answer->status == 200) {
    call.leader.receipts.add(*ticket, request, *answer, version_of(call.leader.catalog) != version,
                             call.found_subjects);
    note_change(call.leader);
  }
  answer_and_audit(call, route.needs, std::move(*answer), std::move(reply));
  return true;
}

}  // namespace

FrontDesk::~FrontDesk() {
  for (const auto* visits : {&waiting_, &readers_}) {
    for (const Visit& visit : *visits) visit.reply(refused("the leader is changing; try again"));
  }
}

void FrontDesk::handle(Request request, Reply reply) {
  if (waiting_.size() + readers_.size() >= kMaxWaiting || leader_.cell.ledger.congested()) {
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
  if (leader_.tokens.awaits_nodes())
    return reply(refused("etcd has lost writes, and the leader has yet to hear the nodes; try again"));
  const auto caller = leader_.tokens.authenticate(request.token);
  if (!caller) return refuse_token(leader_, request, caller.error(), reply);
  reply = [reply = std::move(reply)](Response response) {
    response.authenticated = true;
    reply(std::move(response));
  };
  if (auto refusal = leader_.rate_limits.admit(leader_.cell.now(), *caller))
    return reply(*std::move(refusal));
  request.caller = *caller;
  parse_body(request);
  Match match = find_route(request);
  Visit visit{std::move(request), std::move(reply), leader_.cell.now(), std::move(match)};
  if (!has_newer_reports(visit)) return readers_.push_back(std::move(visit));
  if (!serve(visit)) seat(std::move(visit));
}

void FrontDesk::seat(Visit visit) {
  const auto is_own = [&](const Visit& other) { return other.request.caller == visit.request.caller; };
  if (std::ranges::count_if(waiting_, is_own) >= kMaxWaitingOfAToken) {
    return visit.reply(rate_limited(fmt::format("token {} may have {} requests waiting; try again",
                                                visit.request.caller.name, kMaxWaitingOfAToken)));
  }
  waiting_.push_back(std::move(visit));
}

bool FrontDesk::serve_again(Visit& visit, SharedAnswers* shared) {
  const auto caller = leader_.tokens.authenticate(visit.request.token);
  if (!caller) refuse_token(leader_, visit.request, caller.error(), visit.reply);
  return !caller || serve(visit, shared);
}

bool FrontDesk::has_newer_reports(const Visit& visit) {
  const auto& [route, names] = visit.match;
  if (route == nullptr || route->reports == Reports::none) return true;
  // A refusal does not wait, as its delay would tell whether the customer exists.
  if (!may_ask(leader_.tokens, visit.request, route->access, names)) return true;
  if (route->reports == Reports::of_site) return barrier_.poll_site(visit.arrived_at);
  const Customer* customer = leader_.cell.find(names[0]);
  return customer == nullptr || barrier_.poll_members(*customer, visit.arrived_at);
}

void FrontDesk::release_readers() {
  SharedAnswers shared;
  bool is_site_awaited = false;  // by an earlier reader, and so by all later ones
  for (auto next = readers_.begin(); next != readers_.end();) {
    const bool reads_site = next->match.route->reports == Reports::of_site;
    if ((reads_site && is_site_awaited) || !has_newer_reports(*next)) {
      is_site_awaited |= reads_site;
      ++next;
      continue;
    }
    Visit visit = std::move(*next);
    next = readers_.erase(next);
    const LongStep step(leader_.cell.ledger);
    if (!serve_again(visit, &shared)) seat(std::move(visit));
  }
}

Time FrontDesk::poll() {
  const size_t readers = readers_.size();
  release_readers();
  const Time retry_at = retry_waiting();
  // A drain that was released has left work for the planner.
  if (readers_.size() != readers) return leader_.cell.now();
  return readers_.empty() ? retry_at : std::min(retry_at, barrier_.retry_at());
}

Time FrontDesk::retry_waiting() {
  const Time now = leader_.cell.now();
  const bool news = std::exchange(events_seen_, leader_.cell.events.last()) != leader_.cell.events.last();
  const bool due = now >= retry_at_;
  if (due) retry_at_ = now + kRetry;
  if (waiting_.empty()) return kNever;
  const LongStep step(leader_.cell.ledger);
  for (Visit& visit : std::exchange(waiting_, {})) {
    const bool worth_trying = due || (news && visit.request.method == "GET");
    if (!worth_trying || !serve_again(visit)) waiting_.push_back(std::move(visit));
  }
  return waiting_.empty() ? kNever : retry_at_;
}

bool FrontDesk::serve(Visit& visit, SharedAnswers* shared) {
  const Request& request = visit.request;
  const Time now = leader_.cell.now();
  if (leader_.tokens.awaits_controllers()) return false;
  if (request.method == "GET" && request.path == "/v1/whoami") {
    reply_behind_changes(leader_, who_am_i(leader_, request), visit.reply);
    return true;
  }
  if (leader_.cell.ledger.is_resigning()) return false;
  // Until the nodes have reported, every view would be of a dead site. Config does not depend on them.
  if (leader_.cell.fleet.warming(now) && !request.parsed && request.path != "/v1/ticket") return false;

  const auto& [route, names] = visit.match;
  if (!route) {
    visit.reply(not_found(fmt::format("there is no {} {}", request.method, config::abridged(request.path))));
    return true;
  }
  const Call call{leader_, request, names, now - visit.arrived_at};
  if (!is_allowed(call, route->access, visit.reply)) return true;
  if (!request.parsed && request.body.size() > kMaxSmallBodyBytes) {
    visit.reply(invalid({"", "the body is too long"}));
    return true;
  }
  if (shared != nullptr && route->reports == Reports::of_site && request.method == "GET") {
    Answer& answer = (*shared)[{request.path, request.query}];
    if (!answer) answer = route->handler(call);
    if (!answer) return false;
    answer_and_audit(call, route->needs, *answer, std::move(visit.reply));
    return true;
  }
  if (!route->relay) return attend(*route, call, visit.reply);
  // What a node says is committed, as it has been told nothing else.
  route->relay(call, [&leader = leader_, reply = std::move(visit.reply)](Response response) {
    if (response.status != 404) return reply(std::move(response));
    reply_behind_changes(leader, std::move(response), reply);
  });
  return true;
}

}  // namespace perch::controller

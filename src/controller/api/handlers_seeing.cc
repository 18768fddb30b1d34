// The requests that only look: at the site, and into a sandbox or at a gate, whose node then answers.

#include <absl/strings/str_split.h>

#include "config/internet.h"
#include "config/text.h"
#include "controller/api/circuits_view.h"
#include "controller/api/disabled_rows.h"
#include "controller/api/evpn_views.h"
#include "controller/api/handlers.h"
#include "controller/api/views.h"

namespace perch::controller {
namespace {

constexpr Duration kCaptureLease = 5s;
constexpr size_t kMostAwaited = 100;

// All that pass its frames, or have just done so.
std::vector<std::string> gates_of(const Customer& customer, const Fleet& fleet) {
  std::vector<std::string> names;
  for (const auto& [name, link] : customer.links) {
    if (link.gate && fleet.up(link.process)) names.push_back(name);
  }
  return names;
}

// The owner describes the circuits, and the gate has their counters.
Reply adding_counters(const Call& call, CustomerId customer, Reply reply) {
  return [&queries = call.leader.queries, caller = call.request.caller, customer,
          reply = std::move(reply)](Response page) {
    if (page.status != 200) return reply(std::move(page));
    queries.ask_for_counters(caller, customer, [page = std::move(page.body), reply](Response counts) {
      if (counts.status != 200) return reply(std::move(counts));
      reply(deferred([page, counts = std::move(counts.body)] { return circuits_view(page, counts); }));
    });
  };
}

bool is_policed_at_gate(const Cell& cell, const config::Customer& config) {
  const auto is_policed = [](const config::Circuit& circuit) {
    return circuit.rate_kbps != 0 || circuit.rate_out_kbps != 0 || circuit.priority;
  };
  return cell.site && cell.site->forwarding == config::Forwarding::gate &&
         (config.limits.data_pps != 0 || std::ranges::any_of(config.circuits, is_policed));
}

// The owner's policers see nothing of what the gate forwards. So if the gate's are in use, the owner traces
// again with those. Its first answer stands if either cannot say more.
Reply with_gates_policers(const Call& call, CustomerId id, Json arguments, Reply reply) {
  return [&queries = call.leader.queries, &cell = call.cell(), request = call.request, id,
          arguments = std::move(arguments), reply = std::move(reply)](Response first) {
    if (first.status != 200) return reply(std::move(first));
    const auto trace_again = [=, &queries, &cell](const Response& of_gate) {
      proto::Counts counts;
      if (of_gate.status != 200 || !counts.ParseFromString(of_gate.body) || counts.debts().empty() ||
          cell.find(id) == nullptr)
        return reply(first);
      Json with_debts = arguments;
      for (const proto::Counts::Debt& debt : counts.debts())
        with_debts["debts"].push_back(
            {{"circuit", debt.circuit()}, {"bucket", debt.bucket()}, {"ahead_ns", debt.ahead_ns()}});
      queries.ask(request, *cell.find(id), "trace", to_text(with_debts),
                  [first, reply](const Response& second) { reply(second.status == 400 ? first : second); });
    };
    queries.ask_for_counters(request.caller, id, trace_again, "policers");
  };
}

// By their config, as a new customer may have yet to tell the border what it imports.
void ask_for_awaited(const Call& call, const Customer& border, Reply reply) {
  if (auto refusal = call.refuse_arguments_but({"customers"})) return reply(*std::move(refusal));
  const std::vector<std::string> names = absl::StrSplit(call.argument("customers"), ',', absl::SkipEmpty());
  if (names.size() > kMostAwaited)
    return reply(invalid({"customers", fmt::format("must be {} at most", kMostAwaited)}));
  Json targets = Json::object();
  for (const std::string& name : names) {
    const Customer* customer = call.cell().find(name);
    if (customer == nullptr || customer->config().pair() != border.config().pair()) continue;
    for (const auto each : config::imported_targets(*call.cell().site, customer->config()))
      targets[name].push_back(raw(each));
  }
  call.leader.queries.ask(call.request, border, "awaited", to_text(targets), std::move(reply));
}

void scrape(const Call& call, Role counted_by, Reply reply) {
  if (auto refusal = call.refuse_arguments_but({"customer"})) return reply(*std::move(refusal));
  const Customer* only = call.cell().find(call.argument("customer"));
  if (only == nullptr && call.request.query.contains("customer"))
    return reply(no_such_customer(call.cell(), call.argument("customer")));
  call.leader.scrapes.start(call.request, counted_by, only, std::move(reply));
}

}  // namespace

Answer get_status(const Call& call) { return ok(status_view(call.leader)); }
Answer list_moves(const Call& call) { return ok(moves_view(call.leader)); }

void scrape_circuits(const Call& call, Reply reply) { scrape(call, Role::io, std::move(reply)); }
void scrape_peers(const Call& call, Reply reply) { scrape(call, Role::host, std::move(reply)); }

void show(const Call& call, Reply reply) {
  const Customer* customer = call.cell().find(call.names[0]);
  if (!customer) return reply(no_such_customer(call.cell(), call.names[0]));
  if (!config::is_printable(call.names[1]) || call.names[1] == "ping" || call.names[1] == "clear")
    return reply(not_found("there is nothing of that name to show"));
  if (call.names[1] == "awaited" && customer->is_border())
    return ask_for_awaited(call, *customer, std::move(reply));
  Json arguments(call.request.query);
  if (arguments.contains("limit")) {
    const auto limit = config::parse_number(call.argument("limit"), UINT32_MAX);
    if (!limit) return reply(invalid({"limit", "must be a number"}));
    arguments["limit"] = *limit;
  }
  reply = adding_disabled_rows(call, customer->stored, std::move(reply));
  if (call.names[1] == "circuits") reply = adding_counters(call, customer->id, std::move(reply));
  if (call.names[1] == "trace")
    reply = adding_evpn_step(call.cell(), *customer, call.argument("circuit"), std::move(reply));
  if (call.names[1] == "trace" && is_policed_at_gate(call.cell(), customer->config()))
    reply = with_gates_policers(call, customer->id, arguments, std::move(reply));
  call.leader.queries.ask(call.request, *customer, call.names[1], to_text(arguments), std::move(reply));
}

void ping(const Call& call, Reply reply) {
  Customer* customer = call.cell().find(call.names[0]);
  if (!customer) return reply(no_such_customer(call.cell(), call.names[0]));
  const auto body = object_in(call.request, {"to", "source", "size", "ttl", "timeout_ms"});
  if (!body) return reply(body.error());
  call.leader.queries.ask(call.request, *customer, "ping", to_text(*body), std::move(reply));
}

void capture(const Call& call, Reply reply) {
  Customer* customer = call.cell().find(call.names[0]);
  if (!customer) return reply(no_such_customer(call.cell(), call.names[0]));
  const auto body = object_in(call.request, {"gate", "from"});
  if (!body) return reply(body.error());
  const Json gate = body->value("gate", Json());
  if (!gate.is_null() && !gate.is_string()) return reply(invalid({"gate", "must be a name"}));
  if (!body->value("from", Json(0u)).is_number_unsigned())
    return reply(invalid({"from", "must be a number"}));

  // A gate that takes the customer on meanwhile is told to capture from its first frame.
  const Time now = call.cell().now();
  Audit& audit = call.leader.audit;
  customer->captured_until = now + kCaptureLease;
  const bool is_new =
      audit.begins_capture(now, customer->id, call.request.caller.name, customer->captured_until);
  if (is_new || gate.is_null())
    audit.add(now, describe(call.request, ok(Json::object()), call.leader.options.wall_clock()));

  const Json gates = gates_of(*customer, call.cell().fleet);
  if (gate.is_null()) return reply(ok({{"gates", gates}}));
  const Node* node = call.cell().fleet.find(gate.get<std::string>());
  if (!node || !node->up || node->record.role != Role::io) {
    return reply(ok({{"gates", gates}, {"frames", Json::array()}, {"lost", true}}));
  }
  call.leader.queries.ask(call.request, *node, *customer, "capture", to_text(*body),
                          [gates = to_text(gates), reply = std::move(reply)](Response page) {
                            // Spliced in, as a page is too long to parse on the leader's thread.
                            if (page.status == 200 && page.body.starts_with('{'))
                              page.body.insert(1, "\"gates\":" + gates + ",");
                            reply(std::move(page));
                          });
}

}  // namespace perch::controller

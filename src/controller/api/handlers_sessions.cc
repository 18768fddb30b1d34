// What an operator may do to a customer's sessions and circuits: clear, disable and enable them.

#include <boost/describe/enum_from_string.hpp>
#include <xxhash.h>

#include "bgp/clear.h"
#include "config/one_line.h"
#include "config/text.h"
#include "controller/api/handlers.h"

namespace perch::controller {
namespace {

// Each of its values is a short text.
Result<Json, Response> texts_in(const Request& request, std::initializer_list<std::string_view> keys) {
  auto body = object_in(request, keys);
  if (!body) return body;
  for (const auto& [key, value] : body->items()) {
    const auto* text = value.get_ptr<const std::string*>();
    if (text == nullptr || !config::is_one_line(*text, config::kMaxDescriptionBytes))
      return invalid({key, config::one_line_rule(config::kMaxDescriptionBytes)});
  }
  return body;
}

Response no_such(std::string_view kind, const Customer& customer, const std::string& name) {
  return not_found(fmt::format("{0} has no {1} {2}; try `perch show {1}s {0}`", customer.name(), kind,
                               config::abridged(name)));
}

// Its place among the neighbours, if it is one. Those on different circuits may share a link-local address.
Result<std::optional<size_t>, Response> find_neighbour(const Customer& customer, const Json& body) {
  const auto address = IpAddress::parse(body.value("peer", ""));
  const std::vector<config::Neighbour>& neighbours = customer.config().neighbours;
  std::optional<size_t> found;
  for (size_t place = 0; place < neighbours.size(); ++place) {
    const config::Neighbour& each = neighbours[place];
    if (each.address != address || each.circuit != body.value("circuit", each.circuit)) continue;
    if (found)
      return invalid(
          {"circuit",
           fmt::format("is needed, as neighbours on several circuits have the address {}", *address)});
    found = place;
  }
  if (!found && body.contains("circuit"))
    return invalid({"circuit", "is not the `circuit` of a neighbour with that address"});
  return found;
}

bool has_backbone_peer(const Cell& cell, const Customer& customer, const IpAddress& address) {
  if (address.family != Family::ipv4) return false;
  if (!customer.is_border())
    return std::ranges::count(cell.site->reflectors_and_borders(), address.v4()) != 0;
  const auto is_client = [&](const auto& entry) {
    return entry.second.config().identity.address == address.v4();
  };
  return std::ranges::count(cell.site->borders->peers_of(customer.config().pair()), address.v4(),
                            &config::BorderPeer::address) != 0 ||
         std::ranges::any_of(cell.customers, is_client);
}

// Returns the owner's arguments.
Result<Json, Response> read_clear(const Call& call, const Customer& customer) {
  auto body = texts_in(call.request, {"kind", "peer", "circuit", "message"});
  if (!body) return body;
  body->emplace("kind", "hard");
  bgp::ClearKind kind{};
  if (!boost::describe::enum_from_string(body->value("kind", "").c_str(), kind))
    return invalid({"kind", "must be hard, soft_in, soft_out or prefix_limit"});
  if (kind != bgp::ClearKind::hard && body->contains("message"))
    return invalid({"message", "only a hard clear sends one"});
  const std::string peer = body->value("peer", "");
  const auto address = IpAddress::parse(peer);
  if (!address && peer != "all") return invalid({"peer", "must be an address, or all"});
  const auto neighbour = find_neighbour(customer, *body);
  if (!neighbour) return neighbour.error();
  if (address && !*neighbour && !has_backbone_peer(call.cell(), customer, *address))
    return no_such("peer", customer, peer);
  if (!address) body->erase("peer");

  // The sandbox remembers this number, so a retry clears nothing twice, whichever leader it reaches.
  const std::string request =
      fmt::format("{} {} {}", call.argument("ticket"), call.request.caller.name, to_text(*body));
  (*body)["request"] = XXH3_64bits(request.data(), request.size());
  (*body)["author"] = call.request.caller.name;
  return body;
}

// Once the owner has been asked, no failure may say that nothing was done.
Reply recording_outcome(LeaderState& leader, const Request& request, Ticket ticket, uint64_t audited_as,
                        Reply reply) {
  return [&leader, request, ticket, audited_as, reply = std::move(reply)](Response answer) {
    if (answer.status == 503)
      return reply(outcome_unknown("no owner has said whether it has cleared; repeat the request"));
    if (leader.cell.ledger.is_resigning()) return reply(std::move(answer));
    const std::optional<Response> earlier = leader.receipts.check(ticket, request);
    if (earlier && earlier->status == 200) return reply(std::move(answer));  // a repeat, which did nothing
    const Json result = parse_shallow(answer.body);
    const bool cleared_none = result.contains("cleared") && result["cleared"] == 0;
    leader.audit.settle(audited_as, answer.status, cleared_none ? " cleared=none" : "");
    if (answer.status != 200 || earlier) return reply(std::move(answer));
    leader.receipts.add(ticket, request, answer);
    leader.cell.ledger.then([reply, answer = std::move(answer)](Outcome /*either way*/) { reply(answer); });
  };
}

// Finds the flag in `document`, to which it adds whatever holds that.
Result<bool*, Response> shutdown_flag(const Call& call, const Customer& customer, const Json& body,
                                      config::Document& document, Switched& switched) {
  const std::string peer = body.value("peer", "");
  const auto address = IpAddress::parse(peer);
  if (body.contains("peer") && !address) return invalid({"peer", "must be an address"});
  switched = {customer.name(), body.value("circuit", ""), address};
  if (address && customer.is_border()) {
    config::Site& site = document.site.emplace(*call.cell().site);
    const config::BorderId border = site.border_at(customer.config().identity.address.value()).value();
    for (config::BorderPeer& each : site.borders->peers) {
      if (IpAddress::from(each.address) == address && each.is_peer_of(border)) return &each.shutdown;
    }
    return no_such("peer", customer, peer);
  }
  config::Customer& edited = document.customers.emplace_back(customer.config());
  if (!address) {
    const auto circuit =
        std::ranges::find(edited.circuits, body.value("circuit", ""), &config::Circuit::name);
    if (circuit == edited.circuits.end()) return no_such("circuit", customer, body.value("circuit", ""));
    return &circuit->shutdown;
  }
  const auto place = find_neighbour(customer, body);
  if (!place) return place.error();
  if (!*place && has_backbone_peer(call.cell(), customer, *address))
    return invalid({"peer", "a session toward the backbone cannot be disabled for one customer"});
  if (!*place) return no_such("peer", customer, peer);
  config::Neighbour& neighbour = edited.neighbours[**place];
  switched.circuit = neighbour.circuit;
  neighbour.shutdown_message = body.value("message", "");
  return &neighbour.shutdown;
}

// It is a revision of the config, so it outlives any failure. It can change nothing else, so an operator may.
Answer set_shutdown(const Call& call, bool shutdown) {
  const auto body = texts_in(call.request, {"peer", "circuit", "message"});
  if (!body) return body.error();
  if (!body->contains("peer") && !body->contains("circuit")) return invalid({"", "name a peer or a circuit"});
  const Customer* customer = call.cell().find(call.names[0]);
  if (customer == nullptr) return no_such_customer(call.cell(), call.names[0]);
  const auto document = std::make_shared<config::Document>();
  Switched switched;
  const auto flag = shutdown_flag(call, *customer, *body, *document, switched);
  if (!flag) return flag.error();
  **flag = shutdown;

  const char* kind = body->contains("peer") ? "peer" : "circuit";
  const std::string name = body->value(kind, "");
  const std::string message = body->value("message", "");
  const auto applied =
      store_edit(call, {.document = document, .switched = switched, .may_change_site = customer->is_border()},
                 shutdown ? "disable" : "enable",
                 fmt::format("{} {}{}{}", kind, name, message.empty() ? "" : ": ", message));
  if (!applied) return conflict(to_string(applied.error().problem));
  const RevisionRecord& record = applied->record;
  Response response = ok(
      {{"revision", raw(record.revision)}, {"changed", !record.changed.empty() || record.site == "changed"}});
  response.summary = fmt::format("{}={} revision={}", kind, name, raw(record.revision));
  return response;
}

}  // namespace

Answer disable(const Call& call) { return set_shutdown(call, true); }
Answer enable(const Call& call) { return set_shutdown(call, false); }

// The audit record is committed before the owner hears of the clear, so no clear goes unrecorded. It says
// "done" only once the owner has.
void clear(const Call& call, Reply reply) {
  LeaderState& leader = call.leader;
  const auto refuse = [&](Response refusal) {
    leader.audit.add(call.cell().now(), describe(call.request, refusal, leader.options.wall_clock()));
    reply(std::move(refusal));
  };
  if (auto refusal = call.refuse_arguments_but({"ticket"})) return refuse(*std::move(refusal));
  if (!call.request.query.contains("ticket")) return refuse(ticket_required());
  const std::optional<Ticket> ticket = parse_ticket(call.argument("ticket"));
  if (!ticket) return refuse(invalid({"ticket", "must be what GET /v1/ticket gave"}));
  if (auto earlier = leader.receipts.check(*ticket, call.request))
    return earlier->status == 200 ? reply(*std::move(earlier)) : refuse(*std::move(earlier));
  const Customer* customer = call.cell().find(call.names[0]);
  if (customer == nullptr) return refuse(no_such_customer(call.cell(), call.names[0]));
  const auto arguments = read_clear(call, *customer);
  if (!arguments) return refuse(arguments.error());

  Response accepted{.status = Audit::kPassedOn,
                    .summary = fmt::format("peer={} kind={}", arguments->value("peer", "all"),
                                           arguments->value("kind", ""))};
  if (arguments->contains("message")) accepted.summary += " message=" + arguments->value("message", "");
  const uint64_t audited_as =
      leader.audit.add(call.cell().now(), describe(call.request, accepted, leader.options.wall_clock()));
  call.cell().ledger.then([&leader, request = call.request, id = customer->id, ticket = *ticket, audited_as,
                           arguments = to_text(*arguments), reply = std::move(reply)](Outcome outcome) {
    if (outcome != Outcome::committed) return reply(refused("the leader is changing; try again"));
    leader.queries.command(request, id, "clear", arguments,
                           recording_outcome(leader, request, ticket, audited_as, reply));
  });
}

}  // namespace perch::controller

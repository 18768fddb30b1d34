#include "controller/api/queries.h"

#include "controller/api/responses.h"
#include "controller/site/counter_relay.h"
#include "controller/site/dispatch.h"

namespace perch::controller {
namespace {

constexpr Duration kTimeout = 3s;

// Each open query holds one of the API's 256 connections. Customers' tokens have limits of their own, so they
// cannot keep an operator waiting.
struct OpenLimits {
  size_t for_one_token;
  size_t for_all;
};
constexpr OpenLimits kCustomerLimits{8, 96};
constexpr OpenLimits kStaffLimits{48, 96};

bool is_customer(const Principal& caller) { return caller.access == Access::customer; }

}  // namespace

// A node may answer an earlier leader's query to this one, so no two leaders use the same ids.
Queries::Queries(Cell& cell, RateLimits& rate_limits, uint64_t generation)
    : cell_(cell), rate_limits_(rate_limits), last_id_(generation << 32) {}

Queries::~Queries() {
  for (const auto& [id, query] : open_) query.reply(refused("the leader is changing; try again"));
}

void Queries::ask(const Request& request, const Customer& customer, const std::string& what,
                  std::string arguments_json, Reply reply) {
  const Process* owner = customer.serving();
  if (!owner || !cell_.fleet.up(*owner))
    return reply(conflict(customer.name() + " has no owner that can be asked"));
  ask(request, *cell_.fleet.running(*owner), customer, what, std::move(arguments_json), std::move(reply));
}

void Queries::ask(const Request& request, const Node& node, const Customer& customer, const std::string& what,
                  std::string arguments_json, Reply reply) {
  if (auto refusal = check_room(request.caller)) return reply(*std::move(refusal));
  open_query(node, what, std::move(arguments_json),
             {.customer = customer.id,
              .caller = request.caller,
              .abandoned = request.abandoned,
              .reply = std::move(reply)});
}

void Queries::ask_for_leader(CustomerId id, const std::string& what, std::string arguments_json,
                             Reply reply) {
  const Customer* customer = cell_.find(id);
  const Process* owner = customer != nullptr ? customer->serving() : nullptr;
  if (owner == nullptr || !cell_.fleet.up(*owner))
    return reply(conflict("there is no owner that can be asked"));
  open_query(*cell_.fleet.running(*owner), what, std::move(arguments_json),
             {.customer = id, .reply = std::move(reply)});
}

void Queries::open_query(const Node& node, const std::string& what, std::string arguments_json, Open open) {
  proto::FromController message;
  proto::Query& query = *message.mutable_query();
  query.set_id(++last_id_);
  query.set_customer(raw(open.customer));
  query.set_what(what);
  query.set_arguments_json(std::move(arguments_json));
  send(cell_, node.stream, message);
  open.node = node.name();
  open.deadline = cell_.now() + kTimeout;
  open_[last_id_] = std::move(open);
}

Reply once_stored(Ledger& ledger, Reply reply) {
  return [&ledger, reply = std::move(reply)](Response response) {
    ledger.then([reply, response = std::move(response)](Outcome outcome) {
      reply(outcome == Outcome::committed ? response : refused("the leader is changing; try again"));
    });
  };
}

void Queries::ask_for_counters(const Principal& caller, CustomerId customer, Reply reply, std::string part) {
  const uint64_t id = ++last_id_;
  open_[id] = {"", customer, caller, cell_.now() + kTimeout, nullptr, std::move(reply), true};
  open_[id].part = std::move(part);
  ask_counting_gate(id, open_[id]);
}

void Queries::ask_counting_gate(uint64_t id, Open& query) {
  const Customer* customer = cell_.find(query.customer);
  const Link* gate = customer != nullptr ? counting_gate(*customer) : nullptr;
  const Node* node = gate != nullptr ? cell_.fleet.running(gate->process) : nullptr;
  if (node == nullptr || node->name() == query.node) return;
  query.node = node->name();
  proto::FromController message;
  message.mutable_read_counters()->set_id(id);
  message.mutable_read_counters()->set_what(query.part);
  message.mutable_read_counters()->set_stores_unkept(true);
  message.mutable_read_counters()->set_customer(raw(query.customer));
  send(cell_, node->stream, message);
}

void Queries::command(const Request& request, CustomerId customer, const std::string& what,
                      std::string arguments_json, Reply reply) {
  const uint64_t id = next_id();
  Open& query = open_[id] = {"", customer, request.caller, cell_.now() + kTimeout, nullptr, std::move(reply)};
  query.command.emplace().set_id(id);
  query.command->set_customer(raw(customer));
  query.command->set_what(what);
  query.command->set_arguments_json(std::move(arguments_json));
  pass_to_owner(query);
}

void Queries::pass_to_owner(Open& query) {
  const Customer* customer = cell_.find(query.customer);
  const Process* owner = customer != nullptr ? customer->serving() : nullptr;
  if (owner == nullptr || !cell_.fleet.up(*owner) || owner->node == query.node) return;
  query.node = owner->node;
  proto::FromController message;
  *message.mutable_query() = *query.command;
  send(cell_, cell_.fleet.running(*owner)->stream, message);
}

std::optional<Response> Queries::check_room(const Principal& caller) const {
  size_t own = 0;
  size_t alike = 0;
  for (const auto& [id, query] : open_) {
    if (query.command) continue;  // the API's server limits each token's changes
    own += query.caller == caller;
    alike += is_customer(query.caller) == is_customer(caller);
  }
  const OpenLimits limits = is_customer(caller) ? kCustomerLimits : kStaffLimits;
  if (own >= limits.for_one_token) {
    return rate_limited(fmt::format("token {} may have {} queries open; wait for their answers and try again",
                                    caller.name, limits.for_one_token));
  }
  if (alike >= limits.for_all) return refused("too many queries are open; try again");
  return std::nullopt;
}

void Queries::on_answer(runtime::StreamId stream, const proto::Answer& answer) {
  const auto found = open_.find(answer.id());
  const Node* node = found == open_.end() ? nullptr : cell_.fleet.find(found->second.node);
  if (node == nullptr || node->stream != stream) return;
  if (found->second.is_for_counters && !answer.has_counts()) return found->second.node.clear();
  if (found->second.is_for_counters && found->second.part.empty()) {
    Customer* customer = cell_.find(found->second.customer);
    const bool is_unkept = !answer.unkept().empty();
    if (customer != nullptr && !note_read_counts(cell_, *customer, node->name(), answer.counts(), is_unkept))
      return found->second.node.clear();
    if (is_unkept) found->second.reply = once_stored(cell_.ledger, std::move(found->second.reply));
  }
  if (found->second.command && answer.is_not_owner()) return found->second.node.clear();
  const Open query = std::move(open_.extract(found).mapped());
  if (query.is_for_counters) {
    rate_limits_.charge(cell_.now(), query.caller, answer.counts().size());
    return query.reply({.body = answer.counts()});
  }
  if (answer.has_error() && has_moved_from(*node, query.customer))
    return query.reply(refused("the customer has just moved; try again"));
  rate_limits_.charge(cell_.now(), query.caller, answer.json().size());
  query.reply(answer.has_json() ? Response{.body = answer.json()} : invalid({"", answer.error()}));
}

bool Queries::has_moved_from(const Node& node, CustomerId id) const {
  const Customer* customer = cell_.find(id);
  const Process* owner = customer != nullptr ? customer->serving() : nullptr;
  return node.record.role == Role::host && owner != nullptr && owner->node != node.name();
}

void Queries::tick() {
  std::vector<uint64_t> ended;
  for (auto& [id, query] : open_) {
    if (query.is_for_counters) ask_counting_gate(id, query);
    if (query.command) pass_to_owner(query);
    if (query.deadline <= cell_.now() || (query.abandoned && *query.abandoned)) ended.push_back(id);
  }
  for (const uint64_t id : ended) cancel(id);
}

void Queries::cancel(uint64_t id) {
  const Open query = std::move(open_.extract(id).mapped());
  proto::FromController message;
  message.mutable_cancel()->set_query(id);
  message.mutable_cancel()->set_customer(raw(query.customer));
  if (const Node* node = cell_.fleet.find(query.node)) send(cell_, node->stream, message);
  query.reply(
      refused((query.node.empty() ? "the customer's gate" : query.node) + " did not answer; try again"));
}

}  // namespace perch::controller

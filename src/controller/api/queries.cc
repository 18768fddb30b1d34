#include "controller/api/queries.h"

#include "controller/api/responses.h"
#include "controller/site/dispatch.h"

namespace perch::controller {
namespace {

constexpr Duration kTimeout = 3s;
constexpr size_t kMaxOpen = 256;

}  // namespace

Queries::~Queries() {
  for (const auto& [id, query] : open_) query.reply(refused("the leader is changing; try again"));
}

void Queries::ask(const Customer& customer, const std::string& what, std::string arguments_json,
                  Reply reply) {
  const Process* owner = customer.serving();
  if (!owner || !cell_.fleet.up(*owner))
    return reply(conflict(customer.name() + " has no owner that can be asked"));
  ask(*cell_.fleet.running(*owner), customer, what, std::move(arguments_json), std::move(reply));
}

void Queries::ask(const Node& node, const Customer& customer, const std::string& what,
                  std::string arguments_json, Reply reply) {
  if (open_.size() >= kMaxOpen) return reply(refused("too many queries are open; try again"));

  proto::FromController message;
  proto::Query& query = *message.mutable_query();
  query.set_id(++last_id_);
  query.set_customer(raw(customer.id));
  query.set_what(what);
  query.set_arguments_json(std::move(arguments_json));
  send(cell_, node.stream, message);
  open_[last_id_] = {node.name(), cell_.now() + kTimeout, std::move(reply)};
}

void Queries::on_answer(const proto::Answer& answer) {
  const auto query = open_.extract(answer.id());
  if (query)
    query.mapped().reply(answer.has_json() ? Response{.body = answer.json()} : invalid({"", answer.error()}));
}

void Queries::tick() {
  while (!open_.empty() && open_.begin()->second.deadline <= cell_.now()) {
    const Open query = std::move(open_.extract(open_.begin()).mapped());
    query.reply(refused(query.node + " did not answer; try again"));
  }
}

}  // namespace perch::controller

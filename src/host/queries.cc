#include "host/queries.h"

#include "host/suspect.h"

namespace perch::host {

using nlohmann::json;

Queries::Queries(std::string host_name, Replicas& replicas, node::Agenda& agenda,
                 const runtime::Network& network, node::Reply reply)
    : host_name_(std::move(host_name)),
      replicas_(replicas),
      network_(network),
      reply_(std::move(reply)),
      pings_(replicas, agenda, reply_),
      pages_(std::bind_front(&Queries::ask, this), reply_) {}

void Queries::start(Time now, const proto::Query& query) {
  if (query.what() == "ping") return pings_.start(now, query);
  const json arguments = node::arguments_of(query);
  if (!pages_.start(query, arguments))
    reply_(query.id(), node::to_text(ask(CustomerId{query.customer()}, query.what(), arguments)));
}

Result<json> Queries::ask(CustomerId id, const std::string& what, const json& arguments) const {
  const Suspect suspect(id);
  const Replica* replica = replicas_.find(id);
  if (replica == nullptr || replica->sandbox() == nullptr)
    return fail("{} holds no copy of this customer", host_name_);
  return replica->sandbox()->query(network_.now(), what, arguments);
}

}  // namespace perch::host

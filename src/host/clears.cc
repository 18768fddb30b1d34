#include "host/clears.h"

#include "host/suspect.h"

namespace perch::host {

Result<nlohmann::json> Replica::clear(Time now, const nlohmann::json& arguments) {
  outbox_.hold_next_batch();
  return holding_.sandbox()->clear(now, arguments, outbox_.output());
}

void Clears::start(Time now, const proto::Query& query) {
  const CustomerId customer{query.customer()};
  Replica* replica = replicas_.find(customer);
  if (replica == nullptr || !replica->is_running()) return say_not_owner(query.id());
  const Suspect suspect(customer);
  const auto answer = replica->clear(now, node::arguments_of(query));
  if (!answer) return reply_(query.id(), answer.error());
  waiting_.push_back({query.id(), customer, replica->next_batch(), node::dump(*answer)});
}

void Clears::poll() {
  std::erase_if(waiting_, [&](const Waiting& clear) {
    const Replica* replica = replicas_.find(clear.customer);
    if (replica == nullptr || !replica->is_running() || replica->next_batch().epoch != clear.batch.epoch) {
      say_not_owner(clear.query);
      return true;
    }
    if (!replica->is_replicated(clear.batch)) return false;
    reply_(clear.query, clear.answer);
    return true;
  });
}

void Clears::say_not_owner(uint64_t query) {
  proto::FromNode message;
  message.mutable_answer()->set_id(query);
  message.mutable_answer()->set_is_not_owner(true);
  send_(message);
}

}  // namespace perch::host

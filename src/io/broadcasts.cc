#include "io/broadcasts.h"

namespace perch::io {

void Broadcasts::add(Waiting broadcast) {
  Queue& queue = queues_[broadcast.customer];
  if (queue.order.empty()) turns_.push_back(broadcast.customer);
  const auto [place, is_new] =
      queue.permits.insert_or_assign({broadcast.circuit, std::move(broadcast.frame)}, broadcast.permit);
  if (is_new) queue.order.push_back(place);
}

std::optional<Broadcasts::Waiting> Broadcasts::take_due(Time now) {
  if (now < next_deadline()) return std::nullopt;
  Customer* customer = turns_.front();
  turns_.pop_front();
  Queue& queue = queues_.at(customer);
  auto first = queue.permits.extract(queue.order.front());
  queue.order.pop_front();
  if (queue.order.empty()) {
    queues_.erase(customer);
  } else {
    turns_.push_back(customer);
  }
  return Waiting{customer, first.key().first, std::move(first.key().second), first.mapped()};
}

}  // namespace perch::io

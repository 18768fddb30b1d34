#include "io/broadcasts.h"

namespace perch::io {

void Broadcasts::add(Waiting broadcast, size_t copies) {
  Queue& queue = queues_[broadcast.customer];
  if (queue.order.empty()) turns_.emplace(share_ + copies, broadcast.customer);
  const auto [entry, is_new] = queue.entries.insert_or_assign({broadcast.circuit, std::move(broadcast.frame)},
                                                              Entry{broadcast.permit, copies});
  if (!is_new) return;
  const auto kept = kept_places_.extract({broadcast.customer, broadcast.circuit});
  queue.order.emplace(kept.empty() ? next_place_++ : kept.mapped(), entry);
}

std::optional<Broadcasts::Waiting> Broadcasts::take_due(Time now) {
  if (now < next_deadline()) return std::nullopt;
  const auto [share, customer] = *turns_.begin();
  turns_.erase(turns_.begin());
  share_ = share;
  Queue& queue = queues_.at(customer);
  const auto [place, entry] = *queue.order.begin();
  queue.order.erase(queue.order.begin());
  auto first = queue.entries.extract(entry);
  auto& [circuit, frame] = first.key();
  const auto [permit, copies] = first.mapped();
  const bool has_expired = now > permit.expires_at;
  if (has_expired) kept_places_.try_emplace({customer, circuit}, place);
  if (queue.order.empty()) {
    queues_.erase(customer);
  } else {
    turns_.emplace(share_ + (has_expired ? 0 : copies), customer);
  }
  return Waiting{customer, circuit, std::move(frame), permit};
}

}  // namespace perch::io

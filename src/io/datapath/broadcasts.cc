#include "io/datapath/broadcasts.h"

namespace perch::io {
namespace {

constexpr Duration kPromptInterval = 200ms;

}  // namespace

bool Broadcasts::try_to_pass(Time now, Customer* customer, Vni circuit) {
  if (due_at() != kNever || !pace_.is_ready(now, kPace)) return false;
  announced_[customer].circuits.insert(circuit);
  return true;
}

void Broadcasts::add(Waiting broadcast, size_t copies) {
  broadcast.copies = copies;
  const bool is_first = announced_[broadcast.customer].circuits.insert(broadcast.circuit).second;
  renew(broadcast.customer, broadcast.permit);
  if (is_first) {
    first_.push(std::move(broadcast));
  } else if (!first_.contains(broadcast)) {
    later_.push(std::move(broadcast));
  }
}

std::optional<Broadcasts::Waiting> Broadcasts::take_due(Time now) {
  if (now < due_at()) return std::nullopt;
  FairQueue& queue = first_.has_turns() ? first_ : later_;
  Waiting due = queue.pop();
  due.is_first = &queue == &first_;
  if (due.is_first) due.permit = announced_.at(due.customer).permit;
  queue.schedule(due.customer, now > due.permit.expires_at ? 0 : due.copies);
  return due;
}

Time Broadcasts::due_at() const {
  return first_.has_turns() || later_.has_turns() ? pace_.ready_at(kPace) : kNever;
}

Time Broadcasts::next_deadline() const {
  return std::min(due_at(), suspended_.empty() ? kNever : prompt_at_);
}

void Broadcasts::suspend(Time now, Waiting broadcast) {
  Customer* const customer = broadcast.customer;
  first_.push(std::move(broadcast));
  first_.suspend(customer);
  suspended_.push_back(customer);
  prompt_at_ = now;
}

std::vector<Customer*> Broadcasts::take_due_prompts(Time now) {
  if (now < prompt_at_) return {};
  prompt_at_ = now + kPromptInterval;
  return suspended_;
}

void Broadcasts::renew(Customer* customer, const Permit& permit) {
  const auto found = announced_.find(customer);
  if (found == announced_.end()) return;
  found->second.permit = permit;
  if (std::erase(suspended_, customer) > 0) first_.schedule(customer, 0);
}

void Broadcasts::forget(Customer* customer) {
  if (announced_.erase(customer) == 0) return;
  first_.erase(customer);
  later_.erase(customer);
  std::erase(suspended_, customer);
}

bool Broadcasts::FairQueue::contains(const Waiting& broadcast) const {
  const auto found = queues_.find(broadcast.customer);
  return found != queues_.end() && found->second.entries.contains({broadcast.circuit, broadcast.frame});
}

void Broadcasts::FairQueue::push(Waiting broadcast) {
  Queue& queue = queues_[broadcast.customer];
  if (queue.order.empty()) schedule(broadcast.customer, broadcast.copies);
  const auto [entry, is_new] = queue.entries.insert_or_assign({broadcast.circuit, std::move(broadcast.frame)},
                                                              Entry{broadcast.permit, broadcast.copies});
  if (is_new) queue.order.push_back(entry);
}

Broadcasts::Waiting Broadcasts::FairQueue::pop() {
  const auto [share, customer] = *turns_.begin();
  share_ = share;
  suspend(customer);
  Queue& queue = queues_.at(customer);
  auto oldest = queue.entries.extract(queue.order.front());
  queue.order.pop_front();
  if (queue.order.empty()) queues_.erase(customer);
  auto& [circuit, frame] = oldest.key();
  return {customer, circuit, std::move(frame), oldest.mapped().permit, oldest.mapped().copies};
}

void Broadcasts::FairQueue::suspend(Customer* customer) {
  std::optional<Turns::iterator>& turn = queues_.at(customer).turn;
  if (turn) turns_.erase(*turn);
  turn.reset();
}

void Broadcasts::FairQueue::schedule(Customer* customer, size_t copies) {
  if (const auto found = queues_.find(customer); found != queues_.end())
    found->second.turn = turns_.emplace(share_ + copies, customer);
}

void Broadcasts::FairQueue::erase(Customer* customer) {
  if (!queues_.contains(customer)) return;
  suspend(customer);
  queues_.erase(customer);
}

}  // namespace perch::io

#include "host/reserves.h"

#include "host/suspect.h"

namespace perch::host {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kLongestWaitForMore = 2s;
constexpr Duration kRest = 10s;  // a reserve that cannot keep up must not be copied all the time

// A replacement that starts later does not ask its peers to keep the routes either.
constexpr Duration kKeptOutOfStep = 80s;

constexpr int kMostSlices = 64;

}  // namespace

void Reserves::keep(Time now, CustomerId id, Order order) {
  Reserve& reserve = reserves_.try_emplace(id, id, host_).first->second;
  if (order.epoch != reserve.order.epoch) stop_following(id, reserve);
  reserve.order = std::move(order);
  reserve.join_at = tick_at_ = now;
  reserve.drop_at = now + kKeptOutOfStep;
}

void Reserves::drop(CustomerId id) {
  if (auto entry = reserves_.extract(id)) stop_following(id, entry.mapped());
}

LastCopy Reserves::take(Time now, CustomerId id) {
  const auto found = reserves_.find(id);
  if (found == reserves_.end()) return {};
  Reserve& reserve = found->second;
  if (reserve.follower) reserve.follower->finish(now);
  LastCopy last{reserve.holding.take(), reserve.in_step_at};
  drop(id);
  return last;
}

void Reserves::stop_following(CustomerId id, Reserve& reserve) {
  reserve.follower.reset();
  working_.erase(id);
  if (joining_ && joining_->id == id) joining_.reset();
}

void Reserves::on_message(Time now, runtime::StreamId stream, const Message& message) {
  const auto found = reserves_.find(message.customer);
  if (found == reserves_.end() || !found->second.follower) return;
  found->second.follower->on_message(now, stream, message);
  attend(now, found->first, found->second);
}

void Reserves::on_closed(Time now, runtime::StreamId stream) {
  for (auto& [id, reserve] : reserves_) {
    if (reserve.follower) reserve.follower->on_closed(now, stream);
  }
}

void Reserves::attend(Time now, CustomerId id, Reserve& reserve) {
  Follower& follower = *reserve.follower;
  const bool is_joining = joining_ && joining_->id == id;
  if (is_joining && std::exchange(joining_->bytes_copied, follower.bytes_copied()) != follower.bytes_copied())
    joining_->give_up_at = now + kLongestWaitForMore;

  if (follower.is_in_step()) {
    reserve.in_step_at = now;
    reserve.drop_at = now + kKeptOutOfStep;
    if (is_joining) {
      joining_.reset();
      tick_at_ = now;
    }
  } else if (is_joining && now < joining_->give_up_at) {
    follower.poll(now, reserve.order.epoch, reserve.order.owner);
  } else if (!follower.has_batches()) {
    reserve.join_at = now + kRest;
    return stop_following(id, reserve);
  }
  if (follower.work_due_at() != kNever) working_.insert(id);
}

void Reserves::tick(Time now) {
  tick_at_ = now + kTick;
  for (auto next = reserves_.begin(); next != reserves_.end();) {
    const CustomerId id = next->first;
    Reserve& reserve = (next++)->second;
    const Suspect suspect(id);
    const bool is_whole = reserve.holding.sandbox() != nullptr && !(joining_ && joining_->id == id);
    const bool has_room =
        is_whole ? host_.room.has_room_for_reserves(now) : host_.room.has_room_for_new_reserves(now);
    if (now >= reserve.drop_at || !has_room) {
      drop(id);
      continue;
    }
    if (!reserve.follower && !joining_ && now >= reserve.join_at) {
      joining_ = {.id = id, .give_up_at = now + kLongestWaitForMore};
      reserve.follower.emplace(id, reserve.holding, host_).prefer_source(reserve.order.shadow);
    }
    if (reserve.follower) attend(now, id, reserve);
  }
}

Time Reserves::work(Time now, absl::FunctionRef<bool()> has_time) {
  if (reserves_.empty()) return kNever;
  if (now >= tick_at_) tick(now);
  for (int slices = 0; !working_.empty() && slices < kMostSlices && (slices == 0 || has_time()); ++slices) {
    const auto next = working_.upper_bound(last_worked_);
    const CustomerId id = last_worked_ = next == working_.end() ? *working_.begin() : *next;
    Reserve& reserve = reserves_.at(id);
    const Time due_at = reserve.follower->work_due_at();
    if (due_at > now && due_at != kNever && working_.size() == 1) return std::min(due_at, tick_at_);
    if (due_at > now && due_at != kNever) continue;
    const Suspect suspect(id);
    working_.erase(id);
    reserve.follower->work(now);
    attend(now, id, reserve);
  }
  return working_.empty() ? tick_at_ : now;
}

}  // namespace perch::host

#pragma once

// Third copies, for customers that lose their owner and their shadow together.
//
// A reserve follows the journal as a shadow does, but is in no term, and nobody waits for it or plans room
// for it. It only ever takes the place of the empty sandbox with which this host would start from config. So
// it gives way to everything else, and is dropped when memory is short.

#include "host/follower.h"

namespace perch::host {

// What a host that is to start a customer from config may start with instead.
struct LastCopy {
  std::unique_ptr<sandbox::Sandbox> sandbox;
  Time in_step_at{};
};

class Reserves {
 public:
  struct Order {
    Epoch epoch{};
    ownership::Process owner;
    ownership::Process shadow;
  };

  explicit Reserves(Surroundings& host) : host_(host) {}

  void keep(Time now, CustomerId id, Order order);
  void drop(CustomerId id);
  [[nodiscard]] LastCopy take(Time now, CustomerId id);

  void on_message(Time now, runtime::StreamId stream, const Message& message);
  void on_closed(Time now, runtime::StreamId stream);

  // Replays and copies, for one slice at least. Returns when to call it again.
  Time work(Time now, absl::FunctionRef<bool()> has_time);

  // Those that have a copy.
  void for_each(auto visit) const {
    for (const auto& [id, reserve] : reserves_) {
      if (reserve.holding.sandbox() != nullptr) visit(id);
    }
  }

 private:
  struct Reserve {
    Reserve(CustomerId id, Surroundings& host) : holding(id, host) {}

    Holding holding;
    std::optional<Follower> follower;  // while it is in step or joining
    Order order;
    Time in_step_at{};
    Time join_at{};
    Time drop_at{};  // unless it is in step again by then
  };

  // The one reserve that may be catching up.
  struct Joining {
    CustomerId id{};
    uint64_t bytes_copied = 0;
    Time give_up_at{};  // unless more comes
  };

  void tick(Time now);
  void attend(Time now, CustomerId id, Reserve& reserve);
  void stop_following(CustomerId id, Reserve& reserve);

  Surroundings& host_;
  std::map<CustomerId, Reserve> reserves_;
  std::set<CustomerId> working_;  // those with batches or chunks to go through
  CustomerId last_worked_{};
  std::optional<Joining> joining_;
  Time tick_at_{};
};

}  // namespace perch::host

#pragma once

// Sees to it that what this node has counted gets billed, and only once. It copies its customers' counters to
// their standbys, holds each reading back until that is safe (counter_copy.h), and outlives a customer.
//
// The leader is sent the copies that no standby can be relied on for: those of a gate whose standby does not
// answer, and those of a standby whose gate has fallen silent, in case another node succeeds that.

#include <deque>
#include <list>

#include "io/customer.h"

namespace perch::io {

class CounterKeeper {
 public:
  using ToLeader = std::function<void(const proto::FromNode&)>;

  CounterKeeper(node::Fabric& fabric, ToLeader to_leader)
      : fabric_(fabric), to_leader_(std::move(to_leader)) {}

  void on_assign(Customer& customer, const ownership::Term& term);
  void name(const Customer& customer, std::string name) { held_.at(customer.id).name = std::move(name); }
  void on_deletion(Time now, Customer& customer, uint64_t unix_ms);
  void on_drop(Time now, Customer& customer, uint64_t unix_ms);

  // Of the kind `flooding`, with a payload.
  void on_record(Time now, const node::Bundle& bundle, const wire::Record& record);

  void scrape(Time now, const proto::ScrapeCounters& request, const std::set<CustomerId>& customers);
  void read(Time now, const proto::Query& query);

  void on_new_leader() { deleted_told_ = 0; }
  Time poll(Time now, uint64_t unix_ms, bool has_leader);

 private:
  struct Held {
    Customer* customer = nullptr;
    std::string name;
    std::vector<std::pair<Epoch, ownership::Process>> standbys;  // by term
    Epoch term{};                                                // of `sender`
    CopySender sender;
    uint32_t turns_round = 0;  // of its last turn
    uint32_t shown_round = 0;  // the highest
    Time passed_on{};          // when the copy had come that the leader was last sent
    bool is_deleted = false;
    bool is_last_gate = false;
  };
  struct Reading {
    struct Row {
      CustomerId customer{};
      Epoch term{};
      uint32_t round = 0;
    };

    proto::FromNode message;
    std::vector<Row> awaited;
    Time until{};
    bool leader_stores_unkept = false;
  };
  struct Deleted {
    proto::KeptCounts counts;
    Time until{};
  };

  // Returns the round, or zero if there is no standby.
  uint32_t copy(Time now, Held& held);
  bool take_reading(Time now, CustomerId id, proto::Counts& counts, Reading& reading);
  bool answer(Time now, Reading& reading);
  void take_turn(Time now, Held& held, uint64_t unix_ms, bool has_leader);
  void send(node::Link& to, CustomerId customer, Epoch term, const proto::CountsCopy& part);
  void keep_last(Time now, const Held& held, const proto::Counts& counts, uint64_t unix_ms);
  void tell_leader(proto::KeptCounts counts);

  node::Fabric& fabric_;
  ToLeader to_leader_;
  std::map<CustomerId, Held> held_;
  std::list<Reading> readings_;
  std::deque<Deleted> deleted_;
  size_t deleted_told_ = 0;
  proto::CountsCopy received_;  // for its memory
  Time turn_at_{};
  uint32_t turn_ = 0;
};

}  // namespace perch::io

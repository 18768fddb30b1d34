#pragma once

// Passes `perch show` to a customer's owner, or a question about captures or counters to its gate, and its
// answer back. A query that has timed out, or whose client has hung up, is cancelled at the node.

#include "controller/api/rate_limits.h"
#include "controller/site/cell.h"

namespace perch::controller {

// Holds the response back until all that the leader has written is committed.
Reply once_stored(Ledger& ledger, Reply reply);

class Queries {
 public:
  Queries(Cell& cell, RateLimits& rate_limits, uint64_t generation);
  ~Queries();

  void ask(const Request& request, const Customer& customer, const std::string& what,
           std::string arguments_json, Reply reply);
  void ask(const Request& request, const Node& node, const Customer& customer, const std::string& what,
           std::string arguments_json, Reply reply);

  // A question of the leader's own, which no token's limits hold back.
  void ask_for_leader(CustomerId id, const std::string& what, std::string arguments_json, Reply reply);

  // The reply's body is a serialized proto::Counts. While the gate moves, the question follows it. With the
  // `part` "policers" it has only their debts.
  void ask_for_counters(const Principal& caller, CustomerId customer, Reply reply, std::string part = {});

  // Asks each owner in turn until one has carried it out, so a repeat of the command must do nothing.
  void command(const Request& request, CustomerId customer, const std::string& what,
               std::string arguments_json, Reply reply);

  // For any other question to a node.
  uint64_t next_id() { return ++last_id_; }

  void on_answer(runtime::StreamId stream, const proto::Answer& answer);
  void tick();

 private:
  struct Open {
    std::string node;
    CustomerId customer{};
    Principal caller;
    Time deadline{};
    std::shared_ptr<const std::atomic<bool>> abandoned;
    Reply reply;
    bool is_for_counters = false;         // then `node` is empty while no gate can answer
    std::optional<proto::Query> command;  // likewise, while no owner has it
    std::string part;                     // of the counters
  };

  [[nodiscard]] std::optional<Response> check_room(const Principal& caller) const;
  [[nodiscard]] bool has_moved_from(const Node& node, CustomerId id) const;
  void open_query(const Node& node, const std::string& what, std::string arguments_json, Open open);
  void ask_counting_gate(uint64_t id, Open& query);
  void pass_to_owner(Open& query);
  void cancel(uint64_t id);

  Cell& cell_;
  RateLimits& rate_limits_;
  std::map<uint64_t, Open> open_;
  uint64_t last_id_;
};

}  // namespace perch::controller

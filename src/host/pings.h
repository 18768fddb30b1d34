#pragma once

// The echo requests that operators have had sandboxes send, until each is answered or given up. They are no
// part of a sandbox, so one that is under way in a move is lost.

#include "host/replica.h"
#include "node/agenda.h"

namespace perch::host {

class Pings {
 public:
  using Find = std::function<Replica*(CustomerId)>;
  using Reply = std::function<void(uint64_t query, const Result<nlohmann::json>&)>;

  Pings(node::Agenda& agenda, Find find, Reply reply)
      : agenda_(agenda), find_(std::move(find)), reply_(std::move(reply)) {}

  void start(Time now, const proto::Query& query);

  // Call once a round. Returns when to call it again.
  Time poll(Time now) { return open_.empty() ? kNever : poll_open(now); }

 private:
  struct Ping {
    uint64_t query = 0;
    CustomerId customer{};
    forwarding::Echo echo;
    Time give_up_at{};
    Time retry_at{};  // while the next hop is being asked for
    std::optional<Time> sent_at;
  };

  Time poll_open(Time now);
  std::optional<Result<nlohmann::json>> advance(Time now, Ping& ping);

  node::Agenda& agenda_;
  Find find_;
  Reply reply_;
  std::vector<Ping> open_;
};

}  // namespace perch::host

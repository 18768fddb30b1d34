#pragma once

// The echo requests that operators have had sandboxes send, until each is answered or given up. They are no
// part of a sandbox, so one that is under way in a move is lost.

#include "host/replicas.h"
#include "node/agenda.h"
#include "node/query.h"

namespace perch::host {

class Pings {
 public:
  Pings(Replicas& replicas, node::Agenda& agenda, node::Reply reply)
      : replicas_(replicas), agenda_(agenda), reply_(std::move(reply)) {}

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

  Replicas& replicas_;
  node::Agenda& agenda_;
  node::Reply reply_;
  std::vector<Ping> open_;
};

}  // namespace perch::host

#pragma once

// The `perch clear` commands that the leader has passed to this host.
//
// Like a TCP segment, the answer waits until the shadow has the input. So a clear that was answered is not
// undone by the owner's crash. If the customer moves first, the leader asks the next owner, whose sandbox
// knows whether the clear has been done.

#include "host/replicas.h"
#include "node/query.h"

namespace perch::host {

class Clears {
 public:
  using Send = std::function<void(const proto::FromNode&)>;

  Clears(Replicas& replicas, node::Reply reply, Send send)
      : replicas_(replicas), reply_(std::move(reply)), send_(std::move(send)) {}

  // The replica must be attended to afterwards.
  void start(Time now, const proto::Query& query);
  void poll();

 private:
  struct Waiting {
    uint64_t query = 0;
    CustomerId customer{};
    Position batch;
    std::string answer;
  };

  void say_not_owner(uint64_t query);

  Replicas& replicas_;
  node::Reply reply_;
  Send send_;
  std::vector<Waiting> waiting_;
};

}  // namespace perch::host

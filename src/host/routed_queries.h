#pragma once

// A trace or a ping must go by the routes that packets take. While the gate has last routes, it waits here
// until the gate has looked its addresses up.

#include "host/replicas.h"
#include "node/query.h"

namespace perch::host {

class RoutedQueries {
 public:
  using Start = std::function<void(Time, const proto::Query&)>;

  RoutedQueries(Replicas& replicas, Start start) : replicas_(replicas), start_(std::move(start)) {}

  // Any other query starts at once.
  void add(Time now, const proto::Query& query);

  // Returns when to call it again, unless a bundle comes first.
  Time poll(Time now);

 private:
  struct Waiting {
    proto::Query query;
    fib::LookupRequest request;
    Time since{};
    Time ask_at{};
  };

  [[nodiscard]] bool must_wait(Time now, Waiting& waiting);

  Replicas& replicas_;
  Start start_;
  std::vector<Waiting> waiting_;
};

}  // namespace perch::host

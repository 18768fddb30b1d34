#pragma once

// The `perch show` queries that the leader has passed to this host.
//
// Making a page is long work of the customer that it is about, so it takes turns with that customer's routing
// and counts against its CPU limit.

#include <deque>

#include <absl/container/flat_hash_map.h>

#include "host/page.h"
#include "node/query.h"
#include "sandbox/sandbox.h"

namespace perch::host {

class Queries {
 public:
  using SandboxOf = std::function<const sandbox::Sandbox*(CustomerId)>;  // null if there is none

  Queries(std::string host_name, SandboxOf sandbox_of, node::Reply reply)
      : host_name_(std::move(host_name)), sandbox_of_(std::move(sandbox_of)), reply_(std::move(reply)) {}

  void start(Time now, const proto::Query& query);
  void cancel(const proto::Cancel& order);

  // The host holds the customer no longer.
  void forget(CustomerId customer);

  [[nodiscard]] bool has_work(CustomerId customer) const { return open_.contains(customer); }

  // One slice of one of its pages, which take turns.
  void work(Time now, CustomerId customer, const wire::SwitchMtus& mtus = {});

 private:
  struct Open {
    uint64_t query = 0;
    Page page;
  };

  [[nodiscard]] Error no_copy() const;

  std::string host_name_;
  SandboxOf sandbox_of_;
  node::Reply reply_;
  absl::flat_hash_map<CustomerId, std::deque<Open>> open_;  // none is empty
};

}  // namespace perch::host

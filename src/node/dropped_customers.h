#pragma once

// The customers that a node no longer holds. It keeps their state machines, which know the terms that it has
// left, until the leader says to forget them.
//
// A node is not told of the deletion of a customer that had moved away before. So it asks about a few of
// those in each report, in rotation.

#include <set>

#include "base/ids.h"
#include "base/metrics.h"
#include "proto/control.pb.h"

namespace perch::node {

class DroppedCustomers {
 public:
  void add(CustomerId id) { all_.insert(id); }
  void note_deletion(CustomerId id) { deleted_.insert(id); }

  void remove(CustomerId id) {
    all_.erase(id);
    deleted_.erase(id);
  }

  [[nodiscard]] bool contains(CustomerId id) const { return all_.contains(id); }

  void report(proto::Report& report) {
    constexpr int kAskedInRotation = 32;
    for (const CustomerId id : deleted_) report.add_dropped(raw(id));
    auto next = all_.lower_bound(next_);
    for (int i = 0; i < kAskedInRotation && next != all_.end(); ++i, ++next) report.add_dropped(raw(*next));
    next_ = next != all_.end() ? *next : CustomerId{};
  }

  void measure(Metrics& metrics) const {
    metrics.add(
        {"former_customers", "Customers that this node no longer holds, and keeps fencing state for."},
        all_.size());
  }

 private:
  std::set<CustomerId> all_;
  std::set<CustomerId> deleted_;
  CustomerId next_{};
};

}  // namespace perch::node

#pragma once

// The host's one copy of the RPKI data, as its sandboxes see it. It changes only between their calls.

#include "base/metrics.h"
#include "proto/control.pb.h"
#include "rpki/source.h"

namespace perch::host {

class RpkiData {
 public:
  // `source` may be null.
  RpkiData(std::shared_ptr<rpki::Source> source, rpki::Snapshot& snapshot)
      : source_(std::move(source)), snapshot_(snapshot) {}

  // The leader names the caches to every host, so that one has the data before it is given a customer.
  void follow_lead(const proto::Lead& lead, bool has_sandboxes);
  // Returns whether the snapshot has changed.
  bool refresh();

  void report(proto::Report& report) const;
  void measure(Metrics& metrics) const;

 private:
  std::shared_ptr<rpki::Source> source_;
  rpki::Snapshot& snapshot_;
  uint64_t version_ = 0;
  bool has_followed_ = false;
  bool has_caches_ = false;
  bool is_loading_ = false;
  bool has_run_without_caches_ =
      false;  // so its sandboxes have no verdicts to protect by waiting for the data
};

}  // namespace perch::host

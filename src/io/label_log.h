#pragma once

// The labels that this node's customers have, or have had so lately that routes to them may
// be left. If etcd loses writes, nothing else knows of them; see controller/catalog/vacated.h.

#include <map>

#include "base/time.h"
#include "config/document.h"
#include "proto/control.pb.h"

namespace perch::io {

class LabelLog {
 public:
  void note(const config::Router& config);
  void let_go(Time now, CustomerId id);

  void forget_expired(Time now);
  void report(proto::Report& report) const;

 private:
  struct Entry {
    config::Hold hold;
    Time until;
  };

  std::map<CustomerId, Entry> entries_;
};

}  // namespace perch::io

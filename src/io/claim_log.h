#pragma once

// The labels and route targets that this node's customers have, or have had so lately that routes to them may
// be left. If etcd loses writes, nothing else knows of them; see controller/catalog/vacated.h.

#include <map>

#include "base/time.h"
#include "config/site.h"
#include "proto/control.pb.h"

namespace perch::io {

class ClaimLog {
 public:
  void note(Time now, const config::Router& config);
  void let_go(Time now, CustomerId id);

  void forget_expired(Time now);
  void report(proto::Report& report) const;

 private:
  struct Target {
    std::vector<std::string> with;
    Time until;
  };
  struct Entry {
    std::string name;
    config::Identity identity;
    std::map<config::ExtendedCommunity, Target> targets;
    Time until;
  };

  std::map<CustomerId, Entry> entries_;
};

}  // namespace perch::io

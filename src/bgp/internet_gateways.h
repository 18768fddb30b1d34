#pragma once

// Leaves a lost Internet gateway before its table has been withdrawn, which takes seconds.
//
// A border withdraws the default route first. So a gateway that had one, and no longer has, is taken to be
// leaving, and packets for it follow the default route instead. See journal/internet-access.md.

#include "routing/table.h"

namespace perch::bgp {

class InternetGateways {
 public:
  // Call it when routes may have changed.
  void review(routing::Table& table);

  template <class Archive>
  void fields(Archive& archive) {
    archive(with_default_);
  }

 private:
  std::vector<Ipv4Address> with_default_;  // in either family
};

}  // namespace perch::bgp

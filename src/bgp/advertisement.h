#pragma once

#include "base/cost.h"
#include "routing/attributes.h"

namespace perch::bgp {

// Whether one peer is due one prefix, and why.
struct Advertisement {
  IpAddress peer;
  bool reflector = false;
  std::string reason;
  std::vector<std::string> terms;                  // of the export policy that match
  std::optional<routing::Attributes> attributes;   // as sent, if it is
  bool in_step = true;                             // nothing is waiting to be sent to this peer
  Cost cost = 0;                                   // of finding this out
  std::optional<routing::Attributes> public_copy;  // as sent to the Internet besides, if it is
};

}  // namespace perch::bgp

#pragma once

#include "fib/update.h"
#include "forwarding/links.h"
#include "routing/fib_log.h"
#include "routing/table.h"

namespace perch::forwarding {

// All of a sandbox that its forwarding entries come from.
struct FibSource {
  const routing::Table& table;
  const Links& links;
  const routing::FibLog& log;
  Time now;                        // by the sandbox's clock
  bool awaits_next_hops = false;   // see bgp::Speaker
  bool awaits_static_bfd = false;  // and among them, one that has BFD
  fib::Awaited awaited;
  bool is_relearning = false;
};

}  // namespace perch::forwarding

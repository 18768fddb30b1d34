#pragma once

#include "fib/bfd_stream.h"

namespace perch::forwarding {

// What an owner has learned from its gate about BFD.
struct BfdWord {
  enum class Kind : uint8_t {
    asked,      // the gate may have sessions from before a fault, so no handshake may begin
    page,       // these are some of them
    last_page,  // and these the rest
    taken,      // the gate runs all sessions that are Up
    refused,    // it runs none, as it is of release 0.2.1
    endings,
  };

  Kind kind = Kind::asked;
  std::vector<fib::BfdEntry> sessions{};
  Epoch epoch{};  // with `asked`
};

}  // namespace perch::forwarding

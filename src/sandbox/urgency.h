#pragma once

#include "base/bytes.h"

namespace perch::sandbox {

// How soon the control plane must see a frame.
enum class Urgency : uint8_t {
  acknowledgement,  // before its next timer, which TCP has set for this very case
  keepalive,        // before the peer repeats it
  change,           // a few other messages of BGP, with no more behind them
  exchange,         // at once, and so must the next: a connection opens or closes, or carries a table
  other,            // at once: it is not BGP's
};

// Of a frame between a sandbox and its peer, either way. It is not verified.
Urgency urgency_of(Bytes frame);

}  // namespace perch::sandbox

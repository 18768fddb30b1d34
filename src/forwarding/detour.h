#pragma once

#include <cstdint>

namespace perch::forwarding {

// Which of the core's gateways a session's packet is handed to. See journal/a-session-finds-its-path.md.
struct Detour {
  uint8_t count = 0;  // how many to pass over; see tcp::Connection::detours()
  // A gateway that returns no probe may only be filtering ICMP. TCP can try it at the cost of one timeout,
  // and BFD cannot.
  bool may_be_blocked = count != 0;
};

}  // namespace perch::forwarding

#pragma once

// Chooses where a packet goes, and knows from the model where it must come out.

#include "lab/check/ledger.h"
#include "lab/speakers/customer.h"

namespace perch::lab {

struct Aim {
  PeerIndex from = 0;
  ShortPrefix destination;
  Exit exit;
  bool changing = false;
};

// Draws a prefix by Zipf's law with exponent `skew`, and an address in it. Packets go up from a router to the
// backbone, to another site or to another router, and down from a reflector to a router. There is no way up
// for a lone router with no routes from elsewhere.
std::optional<Aim> take_aim(Time now, Customer& customer, Direction direction, double skew, Random& random);

// Returns the room for an IP packet that the peer sends its sandbox: plain from a router, and labelled from
// a reflector. The link must know its gate.
MutableBytes add_packet(Link link, const CustomerPlan& plan, PeerIndex from, Family family, size_t size);

IpAddress source_address(PeerIndex from, Family family);

Exit exit_of(const CustomerPlan& sender, Origin origin);

}  // namespace perch::lab

#pragma once

// Answers the frames with which I/O nodes test their paths to the switches, as a router's kernel would: an
// ARP request or a neighbour solicitation for the router's address, from a MAC address that is no
// sandbox's. The switch has just learned that address, so as a rule the reply goes to the node that asked.

#include "lab/speakers/customer.h"

namespace perch::lab {

struct PathProbe {
  MacAddress from;
  IpAddress source;
  IpAddress target;
  bool is_flooded = false;  // its reply, since the switch has had no frame from the address that it is for
};

std::optional<PathProbe> parse_path_probe(const wire::EthernetFrame& frame);

// Does nothing unless the customer is this shard's and the probe asks for this peer of its.
void answer_path_probe(const PathProbe& probe, Customer* customer, PeerIndex peer, Endpoint io_node);

// A packet from and to one address, which is handed to that gateway (RFC 9747).
std::optional<wire::IpPacket> parse_echo(const wire::EthernetFrame& frame, PeerIndex gateway);

// Forwards it to the gate of its `addressee`. Only that customer's own shard knows the gate, and any other
// takes the sender for it. Like a probe, it gets no answer unless the shard has some `customer` in the site.
void return_echo(const wire::IpPacket& echo, MacAddress from, Customer* addressee, Customer* customer,
                 PeerIndex gateway, Endpoint io_node);

}  // namespace perch::lab

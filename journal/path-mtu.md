# An MTU that the underlay cannot carry

Topic: failures. Nodes measure the underlay's MTU with padded probes. Hosts answer with ICMP, and the fabric splits its own bundles.

## The problem

With the default `core.mtu` of 9000 on an underlay of 1,500 bytes, full-size packets vanished and their senders heard nothing.
And `bundle_bytes: 1472` sent datagrams of 1,547 bytes, since a frame that fitted in no bundle went in a longer one. Both
relied on the kernel to fragment, which fails at a switch that does not reassemble (RFC 7348, 4.3) and at any link whose MTU
the sender does not know. Heartbeats are small, so nothing looked wrong.

## Finding it

Asking the kernel (`IP_MTU`) would have been ten lines, but it knows only the first link and whatever ICMP gets back. Probes
(RFC 8899) find both cases, and we had probes already: routers answer an ARP request that is padded to 9,000 bytes. A padded
probe counts as lost only when a small one behind it has been answered, so an outage is not taken for a small MTU.

There is one search for each router and not for each switch. Otherwise one customer's router with a small MTU would have lowered
the MTU of all the others.

## Acting on it

These were argued.

| toward a switch | |
| --- | --- |
| The leader lowers `mtu` in the config | The sandbox would do all the rest. But the leader would write revisions that no operator made, and nothing would work without it. |
| The gate sends the ICMP | It has no routes and no address in the customer's network, and a packet from the backbone needs both. |
| **The gate tells its hosts** | The forwarder's ICMP, fragmentation and rate limits are used as they are. Forwarding is not journaled, so shadows need not agree on the figure. |

TCP *is* journaled, so it cannot read that figure. Its SYNs are clamped instead, before the journal on the way in and after it on
the way out.

| between nodes | |
| --- | --- |
| Refuse a config whose frames do not fit | A 1,500-byte fabric could then carry no 1,500-byte packet. |
| Start at `bundle_bytes`, and come down | Each new link, as in a gate's move, would lose packets until the search ended. |
| **Start at 1,200, go up, and split what does not fit** | A sound path is at full size after one round trip. |

The price is that a full BGP segment of the core, 9,110 bytes on the fabric, now crosses in two datagrams at the default of 8,900.
We have not measured what that costs a table's transfer.

## What we learned

- A test expected one MTU between the nodes and got two, 1,500 one way and 1,504 the other. Both were true: a veth lets four bytes
  more through, for a VLAN tag. Status now gives the least, which is the one that the operator needs.
- The first search between nodes was too slow for its own test, as each probe waited for the echo of a later heartbeat than it had to.

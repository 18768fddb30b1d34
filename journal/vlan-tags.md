# VLAN and QinQ tags

Topic: packets. A circuit's key is one 64-bit number that holds its VNI and tags. Only the gate sees tags in a frame, and a customer owns every tag within its circuit.

**The problem.** Each circuit took a VNI. A switch has about 4,000, and a site may have 75,000 circuits.

## What names a circuit

The VNI was a circuit's name in some 450 lines: next hops, peers, journals, probes, counters and every record on the fabric.

| option | verdict, by argument |
| --- | --- |
| The tags stay in the frame, and hosts parse them | Every parser and offset changes, and isolation rests on the host. |
| The controller numbers tagged circuits above the VNIs | An earlier attempt did. It needs an allocator that survives restores, and probes, flood tests and strays, which are no one customer's, must translate. |
| A 32-bit hash of VNI and tags | Two circuits can collide, and the only remedy is to refuse one. |
| Widen the number, with the tags above the VNI | Chosen. An untagged key is its VNI and is stored as a varint, so old records open unchanged. Whatever has a key can address a frame. |

It costs 4 bytes in each record on the fabric (22 for 18), and 8 in a next hop. The fields are still called `vni`.
Eight places had packed the VNI into 32 bits, which the compiler does not report, so we searched for them. A bundle has 32 bits for
its VNI, of which the top eight would have become a VLAN; they are now refused.

User space copies a tagged frame once to take its tags off, since receive buffers are read-only. The kernel reads it in place.
In tc, a frame that still awaits segmentation or an outer checksum goes to user space if the length of its tags changes, as it does for a label.

## Isolation

Unique keys are not enough: a router on VLAN 7 can tag its own frames 20, and the switch makes that 7.20. So two customers' circuits may not
enclose each other, in the config or while a gate may still hold the old one. 0x8100 and 0x88a8 count as the same there, since many switches
take both alike, but a frame must have the configured one. The search for tags ends at a priority tag, or "0, 7" would be a second spelling of 7.

## What else knew the VNI

- The sorter of an overloaded node's sockets read fixed offsets, so tagged BGP and BFD would have queued with data. It also diverted a flooder by
  VNI, which would have taken all its neighbours along. It now goes by the tags that the sender cannot choose.
- A flood list is the VNI's, so two deaf VLANs of one VNI are one missing list, and not a sign that all of the switch's are missing.
- A path's MTU is measured in untagged frames. We subtracted the tags in the sandbox and forgot the gate's table; the differential fuzzer found it at seed 173.

## Tests

The tests' kernel has no VLAN devices. At first Open vSwitch tagged the frames of BIRD and FRR in `tests/interop/test_vlans.py`, and that worked. But on a busy machine its
forwarding thread once blocked for 4.2 s and lost pings, so the switch is now a Linux bridge with tc programs. No hardware switch has been tried.
[The entry on rates](rates-and-priority.md#what-it-costs) has the cost for each packet.

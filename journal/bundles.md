# Many frames to a datagram

Topic: packets. Nodes put many frames in one datagram, as the kernel's cost is by the datagram. Switches still get standard VXLAN.

This entry was written afterwards. Its figures are from the pages that it links to; no trial was made for it.

## The problem

A site is to carry 2 million packets a second, and a host as many on one core, which is 500 ns a packet. Perch uses
ordinary UDP sockets, so that it needs no root and no special card. But a bare relay takes [4.8 µs for a small
datagram](packet-rates.md#a-datagram-costs-the-same-whatever-is-in-it), and only 5.8 for one of 8,900 bytes.

## Options

| option | one I/O node holds, packets/s | |
| --- | --- | --- |
| Standard VXLAN, one frame to a datagram | 250,000 to 300,000 | Any switch speaks it, Linux too. |
| Bundles of many frames | 1.8 to 2.0 million | No switch that we know of speaks it. |
| AF_XDP or DPDK | not built | They need privileges and a suitable card. `runtime::Port` is where they would go. |

The rates are from [three runs at 2886437](performance-runs.md#packets), and are for the framing toward the switches.

**Both of the first two were kept.** Between I/O nodes and hosts, where both ends are ours, everything is bundled.
Toward a switch a circuit is standard VXLAN unless its config asks for bundles. They stand in for the batches that a
packet card would hand over, and today only the lab sends them.

## What it costs

- **The headline rates need bundles.** With real switches a site needs several times as many I/O nodes: [24 for 2
  million packets/s](performance-runs.md#a-whole-site-on-one-machine), by arithmetic.
- **A bundle fills only if frames gather.** So nodes linger, which took the median delay [from 0.38 to
  1.15 ms](packet-rates.md#a-datagram-costs-the-same-whatever-is-in-it). Placement also gives each host [few
  gates](placement.md#trials).
- A lost datagram is many lost packets, and full bundles want jumbo frames.

## Wrong guess

That the number of datagrams was the whole cost. On one-core VMs [their bytes count too](a-busy-site.md#wrong-guesses),
which is why gates came to [keep the payloads](parking.md).

# Forwarding in the kernel

Topic: packets. An I/O node runs the one text of its fast path in XDP or at tc ingress, on tables that it maps together with the kernel. It takes the fastest hook that it may use and that suits its device, and says why.

**Problem.** Behind a UDP socket a gate carries about 0.2 million packets in a CPU second, on one thread. Nearly all of that time is the kernel's.

## The hook

| device | choice | why |
| --- | --- | --- |
| a card, or a bond | XDP in the driver, else tc | Generic XDP copies each socket buffer, so it is never used. |
| a veth, bridge or VLAN | tc | XDP on a veth turns the peer's GSO off, and what it sends is lost in silence unless the peer polls. |
| loopback, dummy | user space | Local senders hand over runs of datagrams in one buffer. A program cannot split those, and single datagrams would overtake them. `fast_path: tc` works there, for several nodes at once. |
| any, under an IPsec policy | user space | A program's frames would leave in the clear. |

Under tc the node turns UDP GRO off on its sockets, since GRO comes first and would make such runs.

XDP is attached by a link, which dies with the process. Linux 6.1 has no links for tc, so a killed node's filter stays. Its leases end by
themselves. The filter is named by the node's VXLAN address and port, so the next process that binds those may remove it, if the program there has our name.

## The underlay's next hop

| option | |
| --- | --- |
| `bpf_fib_lookup` for each packet | Not built. It needs forwarding switched on for the device. |
| send back to the MAC that the packet came from | Not built. It is wrong when the two switches are on the node's own subnet. |
| **a table by switch, kept by netlink** | One hash and one load for each packet. A switch with no entry is served by the socket, which makes the kernel resolve it. |

A thread of its own keeps that table, as a question to the kernel can wait for the lock that `ip link` holds.
Only one device is served, so a node whose address is on `lo` behind routed uplinks stays in user space.

## The verifier

The text passed this machine's Linux 7.3 at the first try, in 4,900 steps. That proved little. Debian 12's 6.1, under qemu, refused it three times:

| it said | cause | cure |
| --- | --- | --- |
| over 1,000,000 steps | It walks the trie's loop again for each depth that it knows. | The depth starts from a zero that it cannot know. |
| unbounded access, with 512 MB only | No pointer may have a variable part of 2^29. 7.3 counts constants into that part too. | No variable index on a record, and a clamp after the mask. Two cheaper cures each held only until clang formed another pointer. |
| 8,193 jumps | an ACL's 1,024 rules in one function | 32 rules in a call |

6.1 then took both programs, in 424,000 steps, but [6.12 did not](bugs/newer-kernels-refuse-the-gate.md). CI has neither kernel, so run `scripts/other-kernels` after a change.

## Checksums that are not there yet

A frame from a veth may leave its outer UDP checksum to the next device. Writing zero there is not enough, as the device adds to the field, so tc writes the new
pseudo-header's sum. We first did the same when a label came or went. But the device is told a fixed place, and the header had moved by 32 bytes: no ping crossed
the backbone between Linux hosts. Such frames now go to user space. XDP is told nothing of offloads, which is one more reason for tc on a veth.

## Speed

Nanoseconds of receive softirq for a packet in XDP on a veth, with IMIX, 512 customers and one full table. The tables were filled by a stand-in for `perchd`, with no
churn. The machine was shared, with a load above 100, and one program measured from 325 to 531 ns within a minute. So compare only within a column; its runs took turns.

| | skewed | uniform |
| --- | --- | --- |
| the text as first written | 594, 547 | 631, 613 |
| a cache for the circuit, a Bloom filter for local addresses, and masks as constants | 530, 482 | 623, 561 |
| **and unused loads in place of prefetches** | 510, 420 | 555, 492 |
| a bare mirror | 106 | |

The three changes of the second row were not told apart. Walks of the trie take about 40%. Inlining two of the global functions gave 318 against 325,
which is within the noise and costs the verifier more, so it was left out. Open vSwitch took 2,760 ns in another run.

On the real `perchd`, in one run on that machine: a ping took 30 µs by tc, 27 by Linux and 105 without privileges. One TCP flow got 7.4 Gbit/s by tc and 5.0 by Linux
with offloads, and 0.43 and 0.36 without. `scripts/bench --only gate` measures all of these on the real `perchd`; [its figures](ten-million.md) are lower.

## What it costs

- The tables' memory is taken at the start and cannot pass 512 MB.
- Forwarded packets pass no firewall of the machine, and their outer UDP checksum is not checked.
- `perchd@io` keeps `CAP_BPF`, `CAP_NET_ADMIN` and `CAP_PERFMON`.
- Nothing shares the receive cores out among customers but their policers, and a receive queue that overflows drops control traffic too.
- While a customer has no lease, or is being captured, all its packets go to the node's one thread. At millions a second most are then lost.

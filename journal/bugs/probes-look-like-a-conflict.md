# Probes made a booting router give up its address

Bug F21. Fixed. Effect: outage.

**Found by** a review.

**How it showed.** systemd-networkd checks an address in 169.254.0.0/16 before it uses it, and others if asked. Behind a probed circuit it gave the address up at every start, and the circuit stayed down.

**Cause.** Paths and core gateways were tested by ARP requests from 0.0.0.0. To a host that is checking the target address, that is a rival for it (RFC 5227, 2.1.1).

**Tried.** Senders, against Linux in a namespace. Each cell says whether it answered.

| the router | 0.0.0.0 | the subnet's host number zero | 192.0.0.8 |
| --- | --- | --- | --- |
| defaults | yes | yes | yes |
| `rp_filter` 1 or 2, with a default route by the circuit | yes | yes | yes |
| the same without one | yes | yes | no |
| `arp_ignore` 2 | yes | yes | no |

These were only argued:

- The sandbox's address with the probe's MAC poisons the router's cache. With the sandbox's MAC, the reply goes to the gate and not to the node that asked.
- A unicast probe from 0.0.0.0 is no better, as networkd does not look at the Ethernet destination.
- Using 0.0.0.0 only while the router answers is a race: a restarted networkd begins its check while the retries still run.

**Fix.** Ask from host number zero, which the config gives to nobody. A /31 has none, so there the sender is the dummy address 192.0.0.8 (`wire/arp_sender.h`).
Perch's other frames were sound already: solicitations come from a link-local address, and sandboxes speak only from their own addresses.

**Test.** `tests/interop/test_address_conflict.py`, with networkd on a /30, a /31 and IPv6. The lab's routers no longer answer a probe from 0.0.0.0 or from a station's address.

**Cost.** A probed router has one more ARP entry, whose MAC changes with each probe; some systems may log that. A strict router on a /31 with no default route no longer answers, so it tests no path.
No vendor's router was tried, and one may refuse both senders. Its switch then works untested, and [is not called silent](healthy-with-a-useless-switch.md).

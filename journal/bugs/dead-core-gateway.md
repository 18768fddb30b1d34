# A dead core gateway blackholed its flows for 12 s beside a live one

Bug K11. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** The gap was 10 to 12 s.

**Cause.** Only each sandbox's own ARP, every 10 s, could find that a gateway had died.

**Fix.** With two gateways or more, each I/O node probes them all every 100 ms (`io/underlay/gateway_watch.h`). When one has missed ten probes
while another answers, which takes under 600 ms, the node tells the owners of its customers. That is a journalled input: the sandbox takes the gateway for
silent, asks it by ARP, and uses it again when it answers. So a false alarm costs a round trip on another gateway.

**Test.** `tests/interop/test_dead_next_hop.py`: `test_flows_leave_a_dead_core_gateway`, with Linux as the gateways;
`tests/io/gateway_watch_test.cc`.

**Cost.** Ten ARP probes a second to each gateway from each I/O node, and one ARP request from every sandbox at an alarm. Bundles have
a new record, and the journal a new input.

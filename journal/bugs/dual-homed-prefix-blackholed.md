# A dual-homed prefix was blackholed for 109 s beside a live backup

Bug K10. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** The primary sandbox was lost and not replaced. Its stale route stayed best until the reflector's timers ran out.

**Cause.** Nothing lowered a stale route's preference, and the choice of best path never asked whether a next hop lives.

**Fix.** A sandbox probes the PEs that are next hops in its table (`forwarding/pe_watch.h`). Within 8 s of one's last answer its routes
become a last resort, so a backup PE also begins to advertise its own. Nothing is withdrawn or sent again where there is no other path. The probe is
an Extended Echo (RFC 8335), which other routers ignore by default: they need no watching, and their limits on ICMP then cannot move traffic.
Long-lived staleness at the reflector would need no probes, but [freezes FRR 8.4](../second-loss.md).
[A PE that has never answered](pe-never-heard.md) needed more.

**Test.** `tests/interop/test_dead_next_hop.py`: `test_a_dual_homed_prefix_leaves_a_sandbox_that_is_down`, with BIRD;
`tests/bgp/silent_pe_test.cc`; `tests/sandbox/pe_watch_test.cc`; `tests/forwarding/pe_watch_test.cc`.

**Cost.** A probe and a journalled answer every 3 s for each other sandbox of the VPN, one probe a minute for any other PE, and a walk of
the table when one falls silent or returns. Probes and answers count against `control_pps`, up to 80 at once, so a hub needs 320 or more. The backbone must pass ICMP types 42 and 43 between sandboxes. The layout of a copy changed.

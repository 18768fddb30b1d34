# A static route whose BFD is down is used for 5 s after a double crash

Bug G430. Fixed. Effect: routing.

**Found by** an independent test of features in combination, before any release had it.

**How it showed.** The owner and the shadow crashed together. A static route whose BFD had long been down came back for 5 s, and took the VPN's traffic from a working backup, also from one at another PE.

**Cause.** A new BFD session was taken for up while it started, so that a crash would withdraw no route that works. A sandbox that is built anew has only new sessions.

**Fix.** The sandbox does not know which next hops worked, but its gate's table and its peers' stale routes do. So such a route is now relearned like a BGP route. The sandbox does not use it until BFD is up.
Meanwhile its recovery defers what it advertises, and its overlay leaves the gate's entry for that prefix alone. The wait ends when every session is up, or after the 5 s that a new session had already.

**Options,** argued and not built.

| a session that is new after a crash | |
| --- | --- |
| is down, and nothing waits for it | Every working route with BFD is withdrawn for a moment. |
| makes its route a last resort | Working routes move to their backups and back, in the whole VPN. A failed one still beats a backup with a shorter prefix. |

The first version stopped waiting at the packet that brought BFD up. The table hears of that only at the next poll, so the gate lost a working route in between.

**Test.** `tests/sandbox/edge_routes_test.cc`: `StaticBfd.UsesNoFailedNextHopAfterACrash` and `TakesNoTrafficFromAnotherPesBackupAfterACrash`; with BIRD, `tests/interop/test_static_bfd_after_a_crash.py`.
`KeepsItsRouteThroughACrashButNotIfItNeverComesUp` asked that the new sandbox use a next hop before hearing it, which is this bug. It now asks that the gate and the other PE never lose the route.
A review found that as strict where the gate has a table, and weaker where it has none. There a working next hop and a failed one look the same at first, so no rule serves both. `IsBackInTheNewSandboxWithinASecond` bounds the gap.

**Cost.** After such a crash, a customer with a dead next hop advertises changes 5 s later, as one with an absent peer does. For that time the gate's entries for its routes with BFD stand still.
Where no gate has a table, as with `forwarding: host` or after a restart of the whole site, a working route forwards only from BFD's handshake on, and its backup until then.
`bgp::Speaker` saves one more flag, and an earlier build refuses a sandbox while it is set.

# Keeping copies off one machine moved customers for ever, and left others with no shadow

Bug Z59. Fixed. Effect: outage.

**Found by** a tester.

**How it showed.** With three hosts on one machine and one on another, a refill never ended, and made 300 terms a second. With the
single host off or drained, nobody got a shadow, and drains and patches were blocked. So it was too on a site's only machine, if
it rebooted and one host stayed off.

**Cause.** [The fix of Z51](both-copies-on-one-machine.md) took a shadow on its owner's machine for none. A refill did not know
that rule, so it made what the repair undid; and where no other machine could take a shadow, the rule had no fallback.

**Fix.** The machine is the heaviest term of `rack_risk`, which placement, refills, balancing and making room all go by, and is no rule
and no reason for a repair. Such a shadow moves only to where the risk is less. Until then the customer is not `protected`, and the
status has a `shared_rack` problem. When a host comes back from a reboot, the leader forgets the old hash of those that are still off.

**Test.** `UnequalMachines.*` and `TwoMachines.CanSpareOneForAPatchButAreNotCalledProtectedMeanwhile` in `tests/controller/shared_machine_test.cc`.

**Cost.** As with racks: a drain or a named move may put both copies on one machine, and a patch does not wait for them to part.
A drain by hand is then not called done ([Z60](drain-puts-both-copies-on-one-machine.md)).
A refill, a move for load and one that only makes room are not made if they would bring the copies together.

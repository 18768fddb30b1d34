# A router that had negotiated a short hold time dropped live routes while the leader waited for dead hosts

Bug H21. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** OpenBGPD asked for 3 s where the config allowed 90. Owner and shadow lost power, and it was without our routes for 3 to 4 s.

**Cause.** The leader [waits for stalled hosts](two-hosts-stall.md) as long as the hold times allow, and knew only the configured ones. So did a gate, which can wait 3 s for an owner that hangs or has crashed in work for the customer.

**Fix.** The owner reports the shortest hold time that it has negotiated. The leader goes by that too, and tells the customer's I/O nodes if it is under 9 s.

**Test.** `tests/sim/stalled_hosts_test.cc`: `DeadHostsOfAHastyRouter.*`. `tests/io/crash_watch_test.cc`: `IsNotAwaitedIfAPeerHasNegotiatedTooShortAHoldTime`.

**Cost.** A report and an order each have a new field. A customer with one such router is not waited for, so a stall of both its hosts for over 1.5 s restarts all its sessions. A session's hold time counts only
from the owner's next report, and a leader that is elected after both hosts have failed knows only the config.

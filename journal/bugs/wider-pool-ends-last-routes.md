# With no host, widening `other_sandboxes` ended a customer's last routes to its whole VPN

Bug RA5. Fixed. Effect: routing.

**Found by** an independent tester. No release had it.

**How it showed.** A customer whose policy matches `tenants` had no host. A prefix of `core.other_sandboxes` went from /18 to /17, and all its packets to another office were lost.

**Cause.** The gate took each pool's exact prefix for a source of the VPN's routes, so any edit of one was a loss. It did so for any policy that matches `tenants`, in use or not.

**Fix.** A pool is lost only if the new pools lack some of its addresses, and only for a customer whose `vpn.import_policy` matches `tenants`.

**Cost.** None.

**Test.** `ChangeInARecovery.ThatListsTheSameSandboxesOtherwiseTakesNothing`, and the one after it, in `tests/io/route_sources_test.cc`.

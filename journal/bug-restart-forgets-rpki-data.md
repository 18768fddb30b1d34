# An invalid route is accepted if its customer loses both hosts while the RPKI caches are down

Bug KN40b. Open. Effect: routing.

**Found by** a review of [the argument that this is no wrong answer](what-no-input-tells.md). It is the remainder of [KN40](bug-rpki-fails-open-after-a-move.md), and 0.2.1 has it too.

**How it shows.** A sandbox filtered a route that a ROA forbids. The cache was stopped, and both hosts were restarted. The replacement accepted the route as `unverified`, though the data had two hours left.

**Cause.** The data lives only in each host's memory, and a host gets it only from a cache. A sandbox that restarts with no copy does not know that there was any.

**Tried.** Nothing. A host could keep the data on its disk, or get it from another host. Or the replacement could be told that there was data, and filter `unverified` routes as it does after a move.

**Until it is fixed.** Name two caches. If you would rather lose new routes than risk this, [reject `unverified`](../docs/origin-validation.md#verdicts) in the import policy.

**Test.** Expected to fail: `tests/interop/test_restart_forgets_rpki_data.py`.

# The lab excused any loss while a reflector was cut off, and any loss or reset beside a lossy node

Bug KN113. Fixed. Effect: tests.

**Found by** a reading of [the verdict's design](../a-verdict-that-can-fail.md#left-as-it-was).

**How it showed.** A doctored record passed though packets toward the backbone were lost 30 to 50 s after one reflector was cut off. So did one in which a protected customer was reset beside one lossy host.

**Cause.** The lab's reflector is also a PE and a switch, so a cut rightly loses the packets that enter there, and an excuse had no direction. A lossy node was never held to a failover.

**Fix.** An excuse can have a direction, and a number of packets. A reflector's cut excuses those toward the backbone only until its sessions have timed out. A first try allowed 2 s, and convicted `reflector-reboot`: the lab's PEs answer no probes, so only the hold time can take one out of use. A `loss` excuses what its links can have dropped, at the customer's mean rate, and one failover.
If it hits one node of a protected customer it excuses no reset.

Two allowances of [the review](../allowances-against-the-promises.md) went with it. A packet to a changing route must come out where that route led before or after the change; any exit of its VPN had passed.
And each waking of a gate has its own 64 late frames, where a run had their sum.

**Test.** `tests/lab/judge_test.cc`: `OneCutOffReflector...`, `OneLossyNode...` and `AllowsEachWakingItsOwnBatchOnly`. `tests/lab/checker_test.cc`: `ChangedRoutes`.

**Cost.** None. The bound for a `loss` is loose: it takes every packet to cross an I/O node's link four times, as under `forwarding: host`.

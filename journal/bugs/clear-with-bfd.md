# One `perch clear` resets a session with BFD twice, and blames the second reset on the path

Bug OP2. Fixed. Effect: routing.

**Found by** an independent test of the operator's tools, OP2.

**How it showed.** 0.7 s after a cleared session was back, Perch ended it again for BFD, 19 times in 19.

**Cause.** A BFD timeout that began before the session came up is held against it.

**Considered.** A longer detection time after every NOTIFICATION. That slows detection where nothing is wrong, and the router's new session would still be ignored until it ran out.

**Fix.** If BFD falls silent at a reset of BGP, and BGP has come up again during that silence, the path works. The session then has 5 s to come up again before BGP and the static routes hear of a failure. The history puts such an end down to the peer, as it does after `perch disable`.

**Test.** `BfdUsers.ARouterThatRestartsBfdWithBgpIsResetOnce`, and `tests/interop/test_clear_with_bfd.py`.

**Cost.** A router that dies just after such a reset, before its next BFD packet, is noticed 5 s later.

# A change was refused because the only controller was slow to shake hands

Bug KN103. Fixed. Effect: overload.

**Found by** CI, where the first `perch apply --wait` of `test_late_reflector.py` once failed on a new site. Its output was not at hand, so what follows is
the only cause that could be reproduced, and is not shown to be that run's.

**What was tried.** That step passed 400 times of 400, twelve at a time on four cores. Then the controller, its etcd, the other nodes or all of them were
stopped as it began: for 1, 3 or 7 s, or again and again for half a second. 7 runs of 84 failed, all with the controller among those stopped, for 7 s or again and again.

**Cause.** `perch` gives a handshake 1 s, so as to get on to the next controller, and gives up 5 s later. An answer gets 10 s. Four runs ended so, with "cannot connect".
In the other three the controller had [taken its etcd for lost](slow-etcd-is-taken-for-none.md). [Stalls of 7 s](../steady-tests.md) have been seen on crowded cores.

**Fix.** If every controller takes the connection and none finishes the handshake in time, `perch` makes one more round, with 10 s for each, and then
allows for an election again. With both fixes all 84 runs passed.

**Test.** `tests/cli/test_slow_handshake.py`.

**Cost.** If all controllers are frozen, a command is refused about 5 s later, plus 10 s for each.

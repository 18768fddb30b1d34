# The lab took a slow host's unread route changes for a second owner

Bug L7. Fixed. Effect: overload.

**Found by** a review from outside, at d166386.

**How it showed.** With every host short of CPU, a few packets left by routes that had been withdrawn seconds before, or missed routes that had
come back, at another exit of their own customer. The lab called that misdelivery and a second owner.

**Cause.** The lab was wrong, in three ways. Perch forwarded by what it had read, and promises no time for reading when it lacks the CPU.

- A change that no peer is to hear of was due 2 s after TCP had acknowledged it. The receive buffer holds many seconds of a slow host's work.
- A route was changed again once a peer had heard of its last change, which one reflector's copy can bring about. The other's copy came later, and
  rightly brought the older state back.
- A packet that took over 2 s was judged by the routes of its first 2 s.

**Fix.** The lab reads from each acknowledgement's window how much the sandbox has yet to read (`lab/speakers/unread_changes.h`). A change is due 2 s
after it was last seen unread, and the route is left alone until then. The wait counts as route delay, and a sandbox that reads nothing for 9 s gets
no more of it, nor does any after 120 s. So a sandbox that keeps up is judged as before. The late packet counts as lost.

**Test.** `tests/lab/checker_test.cc`: `UnheardChanges.*`, `UnreadChanges.*`, `LatePacket.*`,
`StaleOwner.IsReportedAlsoWhileTheSandboxIsBehindWithReading`. `tests/scenarios/files/slow-hosts.yaml` then had no
misdelivery in three runs, but it shows [I2](crash-on-slow-hosts.md).

**Cost.** None known.

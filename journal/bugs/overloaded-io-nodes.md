# Overloaded I/O nodes reset sessions, dropped light customers' packets and failed over, and the status could say "healthy"

Bug L1, Q11, M21. Fixed. Effect: overload.

**Found by** a review from outside, at d166386.

**How it showed.** In `scenarios/overloaded-gates.yaml`: 86 resets, 1,081 failovers, and 27% of the light customers' packets lost.

**Cause.** All customers and all control traffic shared one socket, which dropped blindly. After each stall a gate read that socket for 10 ms of its own time before it sent a heartbeat, so it was taken for dead.
The leader knew nothing of any of this.

**Fix.** See [docs/overload.md](../../docs/overload.md). Nothing changes until a queue stands: it has not been empty for 80 ms and its wait has not fallen, which a stall or a burst does not do. The kernel then sorts control, data and the heaviest
senders' data into three sockets, which are read in that order. No rate is estimated: the heavy get the time that is left. Within what it reads, a gate that is behind serves the customers' backlogs in turn.
Nodes report overload, the status names it, and no owner or gate is moved to such a node.

Two things failed on the way. To read the excess in full batches put light customers 50 ms behind it, and then had them diverted as the heaviest that were left; it is now read 8 kB at a time, and small senders are
never diverted. And a small excess buffer would lose a burst that the one large socket used to keep, so it shrinks only once data has waited there for 0.5 s.

Two more were found by attacking it. A flood in transit to the port of BFD or BGP took its sender's own sessions into the excess queue, which now spares what is for the sandbox's addresses. And a backlog that a handover had
left was shed for its age; it must now grow while it has its turns.

**Test.** `tests/scenarios/test_overload.py`: `overload-is-not-healthy`, `flood-at-slow-gates`; `tests/runtime/overload_test.cc`; `tests/io/window_test.cc`: `AnOverloadedGateShedsOnlyWhoeverSendsMost`,
`AGateThatIsBehindForAMomentLosesNothing`, `AnOverloadedGateDoesNotShedALightCustomerForAHold`; `tests/controller/overload_test.cc`.

**Cost.** The kernel stamps each datagram, and runs a program for each that comes from outside. Packets may be reordered as an overload begins and ends. A customer that overloads the only other I/O node blocks a drain, until
it is limited or `--unprotected` is given. Reports have two more fields.

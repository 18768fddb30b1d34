# The loss of a starved gate leaves 3 s of delivered packets unbilled

Bug QK1. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** 1.5 to 3 s of packets are delivered and not counted, though a gate's loss should cost under a second of counts. A kill alone costs 0.1 to 0.3 s.

**Trigger.** Under `tc`, a gate's thread gets no CPU until its standby takes over, or is killed after 2.5 s of that.

**Cause,** as read. The deputy has the leases renewed for 3 s (`kLongestExcuse` in `node/fabric_busy.cc`), and the kernel forwards and counts all that time. Only the thread copies counts to the standby. The successor gives the old counts up after about 2 s, and does not take them when the old gate runs again.

**Until it is fixed.** Give I/O nodes cores of their own.

**Test.** `tests/interop/test_starved_gate_loses_seconds_of_counts.py`.

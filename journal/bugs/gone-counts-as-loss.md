# A sound link to a restarted I/O node was called lossy for good

Bug H22. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** While one customer's switch was silent, a former standby was restarted and later became the gate. The status then said `path_lossy` of its link to the old gate, and drains of I/O nodes were blocked.

**Cause.** The old gate went on asking the ended process about the silent switch. Its successor answered "gone" each time. That took a sequence number of the living link, but was not counted as having arrived.

**Fix.** A "gone" takes an odd number, which is never missed. A gate forgets a standby that is gone.

**Test.** `tests/sim/lossy_link_test.cc`: `IsNotSeenToARestartedStandbyWhileASwitchIsSilent`.

**Cost.** None known.

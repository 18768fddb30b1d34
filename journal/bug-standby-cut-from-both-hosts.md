# A customer stays unprotected if its only possible standby reaches neither of its hosts

Bug P13. Open.

**How it showed.** In 1 of 5,500 seeds of `perch-sim --ordeal second_fault`. Two I/O nodes were left, and two links were cut. Two other hosts reached both.

**Cause.** A host is moved for its standby's sake only if the other host reaches that standby, so that a standby which reaches nobody sets off no moves.

**Tried.** Nothing yet. With [trials of links](bug-cut-links-are-forgotten.md), the hosts could move one after the other, and only to targets that reach the standby.

**Test.** Expected to fail: `tests/sim/standby_cut_from_a_host_test.cc`: `StandbyCutFromBothHosts.IsGivenTwoOthers`.

**Cost.** None known.

**Until it is fixed.** If a customer stays `no_standby`, move its owner to another host with `perch move`. The shadow then follows by itself.

# A drain of a host was called safe although the host that replaced it was dead

Bug Z52. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** Three hosts. One was drained, and then another died. A repeated `perch drain` exited 0, with the customer
unprotected and the drained host the only one that could have been its shadow.

**Cause.** A drain did not look again at a customer that was through. Bug A45 had mended that for I/O nodes only.

**Fix.** While an undrained host is down or stopping, the drain of a running one takes back each former customer that had a shadow
and now lacks one of its hosts, and sees it through again. `--unprotected` is exempt.

**Test.** `tests/controller/faults_in_a_drain_test.cc`: `TheLossOfAHostThatTookACopyBlocksItUntilThereIsAnother`.

**Cost.** A drain that was done can be blocked again. What a new leader knows of this was
[mended later](drain-forgets-shadows-at-an-election.md).

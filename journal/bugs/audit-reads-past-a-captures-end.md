# The audit missed bytes that were sent while it was stopping its captures

Bug C11b. Fixed. Effect: tests.

**Found by** CI, once, in `test_a_controller_goes_on_after_its_clock_is_set_back[borders]`.

**How it showed.** "The record lacks bytes that audit-1 sent to border:a", with no fault near. That record was not kept. Taking the last half second from one gateway's capture of a clean run gives the same message.

**Cause.** The audit joins the captures of the two gateways, and stops them one after the other while Perch goes on. A session's two directions can cross different gateways. So the later capture had the ACK of a segment that the earlier one was too late for.

**Fix.** The joined capture ends with the shorter of the two, but never before the end of the run.

**Test.** `tests/audit/test_captures.py`.

**Cost.** What crosses the core after the run has ended, and after one capture has, is no longer read.

# A drain reset the sessions of customers that were near their memory limit

Bug R3. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** Of four customers that used 26.4 of 28 MB, two got Cease during `perch drain`. The copy for a new
shadow did the same.

**Cause.** What an outgoing copy allocates counted toward `memory_mb`, and the next UPDATE was blamed.

**Fix.** The figure that the owner journals for the limit leaves copies out. The host and the leader still count them.

**Test.** `tests/interop/test_memory_limit.py`: `test_a_drain_closes_no_session`,
`test_the_copy_for_a_new_shadow_closes_no_session`.

**Cost.** A sandbox can take more than `memory_mb` while it is being copied.

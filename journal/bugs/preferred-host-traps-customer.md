# A `preferred_host` that could not be had kept a customer on a full host, or was tried for ever

Bug N14. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** A customer whose preferred host had lost power stayed on a full host with its sessions down. With an
I/O node as its `preferred_host`, the leader tried again and again to copy the owner there.

**Cause.** The preference hid every weaker reason to move, whether or not it could be met, and an I/O node was checked
as a gate.

**Fix.** The preference is a reason only while it names a host that can take the customer.

**Test.** `tests/sim/full_host_test.cc`, `IsLeftByOneWhosePreferredHostHasLostPower`;
`tests/controller/stuck_planning_test.cc`, `AnOwnerIsNotSentToAnIoNodeThatTheConfigPrefers`.

**Cost.** None known.

# A replacement controller that dies just after it has joined is expelled as revoked

Bug G601. Fixed. Effect: recovery.

**Found by** `scripts/test`, in one run of three. Beside other tests, its case then failed 3 times in 10.

**How it showed.** All controllers were killed, the new one first, half a second after `perch replace-controller`. The other two had just expelled it. It and one other then stayed without a leader for 90 s.

**Cause.** By reading: `Supervisor::expel_revoked` takes a silent member for revoked if it has yet to learn that member's certificate. A learner does not wait for that before it votes.

**Fix.** Where a controller's certificate is revoked, a learner asks for its vote only once a majority of the voters have its certificate on disk.

**Cost.** A replacement can take one more round of the controllers' records to vote.

**Test.** `test_a_controller_with_new_files_finds_one_that_has_moved_again_since_its_record` in `tests/daemon/test_controller_recovery.py`, which showed it by chance.

# On an etcd of one's own, a replaced controller deposed the leader without end

Bug G5. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** The old machine was switched on again while the new one of its name led. There were 55 elections in
10 s.

**Cause.** A controller took a leader key with its own name for vacant, whatever the address. And nothing told the old
machine that it had been replaced, as its certificate for that etcd is from another authority.

**Fix.** The key is vacant only for the same name and address. The controllers keep the site's revocation list in that
etcd, each reads it before it stands and then every second, and one that is on it does not use etcd.

**Test.** `tests/daemon/test_shared_etcd.py`: `test_a_replaced_controller_that_is_switched_on_again_stays_out`.

**Cost.** One more key, and a connection and a read each second for each controller.

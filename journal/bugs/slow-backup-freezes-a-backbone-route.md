# In a recovery, a slow router's unused path held packets to a PE that had withdrawn the prefix

Bug XC2. Fixed. Effect: routing.

**Found by** an independent test of the fixes to last routes, XC2.

**How it showed.** A LAN moved from one hub to another during a branch's recovery, and the branch lost its packets for 63 s. No release had this.

**Cause.** The gate deferred every change to a last route with any awaited next hop, even one that only packets from the backbone take.

**Fix.** Such a next hop defers only a change that leaves the best path as it is.

**Test.** `tests/fib/overlay_test.cc` and `tests/interop/test_slow_backup_freezes_a_backbone_route.py`.

**Cost.** Once the best path has changed, the gate lacks the slow router's path until that router sends it again. To keep it would take a group for each such route.

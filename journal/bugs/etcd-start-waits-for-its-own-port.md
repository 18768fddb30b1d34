# A controller waited seconds for a port that it held itself before it started etcd

Bug DU1. Fixed. Effect: recovery.

**Found by** an independent test of durability and the operator's tools, DU1.

**How it showed.** Each start of etcd came 2 s late, and 6 s with three controllers on one machine. So `perch revoke --earlier` stopped all changes for 4 s.

**Cause.** The fix for OS2 gave a controller two dial screens, which try the same three loopback ports. `listen_tcp` waits 2 s for a port in use.

**Fix.** A screen passes over such a port at once.

**Cost.** None.

**Test.** `tests/interop/test_etcd_start_waits_for_its_own_port.py`.

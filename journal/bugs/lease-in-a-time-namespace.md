# A killed gate went on forwarding, if its process had run in a time namespace

Bug GT4. Fixed. Effect: isolation.

**Found by** an independent test of the gates, GT4.

**How it showed.** The I/O nodes ran under `unshare --time --boottime=3600`. The gate was killed, and its successor was given an ACL that denies everything. Behind a switch that floods, the dead gate's filter forwarded 1,000 of 1,000 packets.

**Cause.** A node writes leases by `CLOCK_BOOTTIME`, which has its namespace's offset. The kernel program compared them with the kernel's own boot clock. The 108 s, the PEs' deadlines and the policers were off by as much.

**Fix.** The node reads the offset from `/proc/self/timens_offsets` as it loads the program, which adds it to each reading of the clock. A node that cannot tell the offset loads no program, and `perch nodes` says why.

**Test.** `tests/interop/test_lease_in_a_time_namespace.py` and `tests/offload/clock_offset_test.cc`.

**Cost.** One addition for each packet.

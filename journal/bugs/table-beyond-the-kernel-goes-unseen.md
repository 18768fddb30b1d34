# A customer whose table had left the kernel was forwarded far more slowly, and the status said `healthy`

Bug GK1. Fixed. Effect: status.

**Found by** an independent test of [tables in user space](../every-customer-has-a-table.md), before their release.

**How it showed.** With `fast_path_mb: 8`, a router announced 250,000 host routes. From then on the gate's one thread forwarded all of that customer's packets. The status had no problem, no alert fired,
and `perch nodes` still said `tc`. Release 0.2.1 says `tables_full` when the kernel has no room.

**Cause.** Only the metric `fib_overflow_bytes` told of it, and no alert reads that.

**Fix.** A node that has such a table reports it as a fault of its fast path, which is `fast_path_lost` and has an alert. Under `forwarding: host` it does not, as the kernel forwards nothing there anyway.

**Test.** `tests/interop/test_table_beyond_the_kernel.py`.

**Cost.** `perch nodes` says `udp` for that node, with the reason, though its kernel still forwards for the others. The problem does not name the customers.

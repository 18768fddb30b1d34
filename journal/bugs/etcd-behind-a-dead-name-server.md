# With the first name server down, a controller never reached an etcd that is given by name

Bug OS9. Fixed. Effect: config.

**Found by** an independent test of what Perch assumes of the kernel and etcd, OS9.

**How it showed.** A restarted controller had no leader after 60 s, though the second name server answered.

**Cause.** Each try of the check opened a new connection, and gave it less time than the resolver waits for the first server.

**Fix.** A connection that is still opening is kept for the next call, and the check keeps its connections. `--check` waits up to 20 s for one that is opening.

**Test.** `tests/interop/test_etcd_by_name_with_a_dead_name_server.py`.

**Cost.** `--check` takes 20 s to fail if the endpoints are silent.

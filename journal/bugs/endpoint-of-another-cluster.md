# Controllers moved to an endpoint that had come back as an empty etcd

Bug OS5. Fixed. Effect: config.

**Found by** an independent test of what Perch assumes of the kernel and etcd, OS5.

**How it showed.** One member of the operator's etcd was installed anew and started alone. At the next restart of the others, the controllers
moved to it and advised a restore. A change that they then acknowledged went with that member.

**Cause.** The store took whichever endpoint answered first, and a lone member is the quickest. The site's claim was read at one endpoint, once.

**Fix.** At its start a controller asks all endpoints, and picks the one cluster that holds the site's claim, `perch/site`. Every probe and
transaction then compares that key's revision of creation, and every answer must have that cluster's id. The id alone was rejected: it is a hash of
the founders' URLs, so a founder that is installed anew has it again. An unclaimed cluster is claimed only if half of the endpoints answer for it
and none for another. Revocations and the check of compaction keep to that cluster too. Other endpoints are named in the status.

**Tests.** `tests/daemon/safeguards_test.cc`; `tests/interop/test_endpoint_of_another_cluster.py`.

**Cost.** One compare in each transaction. Controllers must be restarted if their etcd is replaced, or `perch/site` is deleted. A controller
that starts has no memory, so it still claims an empty cluster that half of its endpoints answer for while the rest are silent.

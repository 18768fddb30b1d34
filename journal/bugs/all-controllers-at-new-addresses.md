# No running node found controllers that had all got new addresses

Bug DU2. Fixed. Effect: recovery.

**Found by** an independent test of durability and the operator's tools, DU2.

**How it showed.** After such a recovery the status had `Hosts 0/0`, though each node had its new node.yaml. Restarting the nodes with no leader cost
every session.

**Cause.** A node read its list once, and learned more only from a controller that it reached.

**Fix.** Hosts and I/O nodes look at node.yaml each second, on a thread of their own, and try the controllers that are new in it. TLS still checks who
answers.

**Cost.** One small read a second.

**Test.** `tests/interop/test_all_controllers_at_new_addresses.py`.

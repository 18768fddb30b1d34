# Floods through long ACLs added up at one host, 8 ms for each gate

Bug Z25. Fixed. Effect: overload.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reading, and then in a test of one gate. In a site of 27 I/O nodes, flooders behind each could put 216 ms of work ahead of a host's heartbeats and its other customers' BFD. It was left over from F1.

**Cause.** Each gate had a pool of 8 ms at each host, and knew nothing of the others.

**Fix.** The leader tells the I/O nodes how many they are, and they share 32 ms, with at most 8 for each. A `linger_us` that stretches the heartbeats stretches that too.

**Test.** `tests/io/window_test.cc`: `FloodersBehindManyGatesDoNotAddUpAtOneHost`.

**Cost.** In a site of over four I/O nodes, customers with long ACLs have fewer packets under way: with 16 nodes and 1,000 rules, 100 and not 400. `Lead` has one more field.

# A busy customer lost packets for seconds after its gate had moved

Bug G411. Fixed. Effect: drain.

**Found by** reading the I/O nodes' logs of `ten-million.yaml`, on a machine that was short of CPU.

**How it showed.** While `io-0` was drained, the socket of a new gate dropped 12,000 to 87,000 datagrams a second, and the node was overloaded for 4 s.

**Cause.** A new gate keeps a customer out of the kernel while frames could be overtaken: until the old gate is quiet, and its own socket is empty. One thread reads about 300,000 datagrams a second.
Above that rate the socket was never empty, and the kernel got the customer only once the node counted as overloaded. A late frame from the old gate then took the customer
out of the kernel for 2 s more, to see whether the switch floods. A lapse of the lease, or a stray frame at another node, began the same way.

**Fix.** The kernel takes a customer at the end of any round in which the thread has not reached the end of its socket, if that customer has sent more than 32 frames since it last did.
Only a switch that is known to flood still keeps it out, as its frames would be forwarded twice.

**Test.** `tests/io/table_path_test.cc`: `TablePath.GivesTheKernelACustomerThatKeepsUserSpaceBehindUnlessFramesComeTwice`.

**Cost.** Order. One customer at 1.1 million packets/s moved twice with no loss, and 110 packets were overtaken within their flow. A capture of a busy customer misses data frames sooner.

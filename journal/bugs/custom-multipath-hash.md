# Under Linux's custom multipath hash, flows stayed on a dead next hop

Bug PX5. Fixed. Effect: routing.

**Found by** a test from a public report of another router's fault.

**How it showed.** With `fib_multipath_hash_policy=3` and one of two next hops dead, 57 of 100 flows arrived, for as long as the fault lasted.

**Cause.** The kernel program takes each source port's next hop from RTM_GETROUTE, and the probes that judge those ports go by a socket. Under that policy the two are hashed differently.

**Fix.** The program sends to a switch only if the two are sure to agree. Under policy 3 or later, a switch with several next hops is left to the socket, and the status says so.

**Cost.** Those packets go at the speed of `fast_path: udp`. A second program, at egress, could learn the socket's real next hops and keep the speed; it was not built. A bond that hashes with `encap3+4` may have the same fault, and was not tried.

**Test.** `tests/interop/test_custom_multipath_hash.py`.

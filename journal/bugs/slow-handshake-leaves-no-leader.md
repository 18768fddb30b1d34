# A slow controller has no leader for minutes, though its etcd member votes

Bug G580. Fixed. Effect: overload.

**Found by** installing the package in an emulated machine, on busy cores.

**How it showed.** One probe of etcd timed out during a patch. The site then had no leader for 105 s, though the member was `voting` for nearly all of that time. Customers kept their sessions.

**Cause,** by reading. A probe has 300 ms, and one that fails closes its connection. So the next must fit TCP, TLS, HTTP/2 and a read into 300 ms. Where that takes longer, no probe
succeeds again, and each costs both ends a handshake. An etcd of the operator's own that is 100 ms away would do the same.

| option | |
| --- | --- |
| A longer time for a probe on a new connection | Not built. After a partition, the member would be found only at TCP's next retransmission, up to 2 s late. |
| Keep the connection after a timeout | The same, and for longer. |
| **Go on with a new connection for each probe, but let one finish its handshake** | Chosen. It is used once it is open. No time changes, and gRPC bounds the handshake. |

**Test.** `SlowMember.IsReachedThoughAConnectionTakesLongerToOpenThanAProbeMay` in `tests/daemon/slow_member_test.cc`. With connections that take 600 ms, 30 reads in a row were refused before, and the first now succeeds after 0.9 s.

**Cost.** One more connection to each member that does not answer.

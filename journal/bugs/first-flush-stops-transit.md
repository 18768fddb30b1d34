# Packets were not sent on to another PE during the first flush after a config

Bug V25. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** In the code, and then in a unit test. While a lost router's routes were being flushed, packets from the backbone did not go on to the other PE of the same VPN.

**Cause.** [V23's fix](strangers-meet-in-a-shared-service.md) sends none on while the table is being revised. A config that starts no walk leaves `laps_owed` set, so the next flush counts as revising, however late it comes.

**Fix.** A walk that only flushes routes of eBGP routers holds no packet back: a former partner's routes come from reflectors. `laps_owed` is copied, and stays as it was.

**Test.** `tests/forwarding/strangers_test.cc`: `AreSentOnWhileARoutersRoutesAreFlushedButNotAReflectors`.

**Cost.** During that one flush such a packet looks at each peer. If a reflector's routes are among those flushed, it is still not sent on.

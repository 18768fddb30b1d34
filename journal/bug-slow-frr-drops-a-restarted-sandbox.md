# A reflector running FRR that is short of CPU can drop a restarted sandbox's routes for a few seconds

Bug G490. Open. Effect: routing.

**Found by** the audit, in one run on four busy cores, after every host and I/O node had been killed.

**How it showed.** FRR 8.4.4 lacked two customers' routes at two looks a second apart, though it should have kept them through a graceful restart. BIRD kept them.

**Cause,** from the capture of one of the two. FRR took 1.1 s to answer the new sandbox's OPEN. Meanwhile its kernel repeated a segment of the old connection, and the sandbox
reset that. FRR then established the new session, and closed it 38 ms later with no NOTIFICATION. Our reading is that it applied the old connection's error to the new one.
A second loss of the session before End-of-RIB ends a graceful restart (RFC 4724, 4.2).

**Not tried.** A sandbox that resets a peer's old connection could give up a new one that has yet to get its OPEN, and connect again.

**Test.** `tests/audit/test_audit.py`: `test_every_check_fails_on_a_doctored_record` shows it only by chance. Its mark excuses no run that has any other violation.

**Until it is fixed.** Give FRR a core of its own, or use a second reflector.

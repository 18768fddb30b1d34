# The lab seldom looked at a slow border's window, and convicted its clients

Bug G514. Fixed. Effect: tests.

**Found by** the run that found [G513](slow-border-silences-a-client.md).

**How it showed.** One packet of 22 million left by a route that had been withdrawn 7.1 s before. The lab had last seen that change unread 2.1 s before the packet, and first seen it read 0.3 s before. Sixteen updates were unexplained.

**Cause.** A change is due 2 s after it was last seen unread. With direct peering the lab looks at every acknowledgement. Behind borders all of a thread's customers share a session, and each looked only when its own bytes were acknowledged.
So a small customer's 2 s could pass while the change still lay unread in the border's buffer, with acknowledgements that showed it.

**Fix.** Every customer with unread bytes in the shared session looks at its window ten times a second. The rule and its limits are those of direct peering, unchanged.

**Test.** `scenarios/slow-hosts-under-churn.yaml` with `--backbone borders`, whose next two whole runs misdelivered nothing. **No quick test fails without the fix:** five small scenarios with a slow border passed in the simulator either way. So the cause rests on that one packet's evidence.

**Cost.** None known.

# A router without route refresh does not send again the loops that a former `max_prefix` discarded

Bug IS2. Fixed. Effect: routing.

**Found by** a reading of [the fix for IS1](discarded-loops-stay-missing.md).

**How it showed.** In virtual time, such a router's `max_prefix` is removed, and a later change raises its `allowas_in`. Its routes with our AS stay missing until its next session.

**Cause.** Only the config says that a session's loops were discarded. A reset when the limit goes would be an outage for routes that are as a rule never wanted.

**Considered.** A mark in the session's state, by which the later change would reset it.

**Fix.** The session remembers that it has had a `max_prefix`. A change that admits more then asks the router again, or resets it if it cannot be asked. Removing the limit no longer asks for anything.

**Test.** `FormerLoops` in `tests/bgp/echoes_test.cc`.

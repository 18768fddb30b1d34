# A router without route refresh does not send again the loops that a former `max_prefix` discarded

Bug IS2. Open. Effect: routing.

**Found by** a reading of [the fix for IS1](bug-discarded-loops-stay-missing.md).

**How it shows.** In virtual time, such a router's `max_prefix` is removed, and a later change raises its `allowas_in`. Its routes with our AS stay missing until its next session.

**Cause.** Only the config says that a session's loops were discarded. A reset when the limit goes would be an outage for routes that are as a rule never wanted.

**Considered, not tried.** A mark in the session's state, by which the later change would reset it.

**Until it is fixed.** Raise `allowas_in` before or with the removal, or reset the session with `perch clear`.

**Test.** `ComeBackFromARouterThatCannotBeAsked` in `tests/bgp/echoes_test.cc`.

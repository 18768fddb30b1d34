# Limits closed the wrong session, and left the culprit up

Bug R5. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A router that stopped reading got the healthy sender closed. An UPDATE that passed `limits.routes`
during a flush, or a lowered limit, got both reflectors closed. A `max_prefix` with no retry was retried.

**Cause.** Whoever next added a byte or a route was blamed. The old paths that the change log kept alive were not seen
as a reader's.

**Fix.** The log and the backlogs count the paths that they keep. They are free up to an eighth of the limit, and beyond
that their slowest reader goes. A peer that oversteps while the table has work is judged when that is done. Under a
lowered limit the peer that uses the most of it goes. A session that has just ended is not ended again.

**Test.** `tests/bgp/limit_blame_test.cc`: `LimitBlame.*`.

**Cost.** A sandbox can take an eighth more than `memory_mb`. To lower a limit under a customer's table now closes a
session at once. The layout of a copy changed.

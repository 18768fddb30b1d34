# During a storm, a peer that was being fed or swept was sent its backlog one prefix at a time

Bug W4. Fixed. Effect: overload.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** In the timed random test. A healthy router came back while another flapped 16,000 prefixes. After 50 s it still had no End-of-RIB, and
so kept a route that a policy had forbidden. With a larger table that would have taken far longer.

**Cause.** [R6's fix](repeated-refresh.md) gives the backlog half of each pull. But the changes that were moved into the backlog were charged to that
half, and could use all of it. Reading does not wait for such a peer, so they went on doing so.

**Fix.** Once the changes have been moved, half a pull's time is left in any case, and the backlog and the walk share what is left.

**Test.** `tests/bgp/random_deadline_test.cc`: `FeedInAStorm/RandomDeadline.*`.

**Cost.** Such a pull can take half as long again.

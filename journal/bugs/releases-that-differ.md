# Releases that behave differently made shadows useless, and a drain did not say so

Bug M15. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** With one host planted to differ, its copies diverged 62 times, and a drain onto it ended as done with customers
unprotected.

**Cause.** The journal holds inputs, so releases must behave alike. The leader only counted divergences. It went on choosing the host, and took
each fresh copy for protection in the moment before it diverged.

**Fix.** A host reports how often each of its copies has diverged. After the second time in 2 minutes under one owner, that host is no
protection and no target for that customer (`controller/site/divergences.h`). Its shadow moves, or the drain is `blocked` with that
reason. It is kept by customer, so that one which finds a fault in Perch closes no host to the others. For 2 minutes after any divergence, a drain
rests only on shadows that have stayed in step for 5 s.

**Test.** `tests/controller/troubled_copies_test.cc`: `DivergingCopies.*`; `tests/cli/test_two_releases.py`:
`test_a_drain_ends_or_says_why_not`.

**Cost.** One new field in a host's report. Drains take 5 s longer in a site where a copy has just diverged. A difference cannot show before
the owner has sent what differs, so the first may come after a drain is done; the shadow then moves as above.

# Routes were withdrawn after the loss of both hosts under a new leader, although the gate could date the fault

Bug A80. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** Owner and shadow died within some 30 ms, and a new leader made the replacement. The reflectors dropped the
customer's routes. It took a long time without a leader, or a leader on another machine whose clock was not synchronised.

**Cause.** The gate promoted the dead shadow, and so called the customer recovering. A leader took no evidence from such a gate,
and was left with its predecessor's record, by which the outage was overdue.

**Fix.** A gate that has promoted reports the age of the fault until the recovery ends. It is the date that it gave the shadow.
The report's `failover_us` would not do, as it does not say when the promotion was.

**Test.** `tests/sim/dead_shadow_promoted_test.cc`.

**Cost.** One more field in a gate's report, which an older leader ignores. A gate that began its term with an owner that
was already recovering, and has promoted nobody, still gives no evidence.

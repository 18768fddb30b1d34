# A retried move lost up to 350 ms of a policed customer's packets

Bug O8, F6. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** With the path from owner to target cut for a while, handovers were retried with longer holds, and a customer within its
`data_pps` lost 1,749 packets.

**Cause.** Held frames were policed at the time of their release, by a bucket with a burst of 100 ms.

**Fix.** The owner knows of a hold from the gate's marker and the `Serve` that settles it (`host/hold.h`). For a second afterwards
its buckets for `data_pps`, `rate_kbps` and `control_pps` keep the tokens of the time held. A new owner's clock has missed that time,
so its buckets are given it.

**Test.** `tests/sim/long_handover_test.cc`: `LongHandover.LosesNothing*`; `tests/sim/policed_move_test.cc`:
`PolicedMove.LosesNothingInHandoversThatAreCalledOff`.

**Cost.** A new owner knows only since when it has had the term. So after a move that was retried, a customer above its limit may
pass up to 400 ms of its rate more, once.

# One or two customers lose packets for a tenth of a second, with no fault

Bug KN60. Open. Effect: overload.

**Found by** a reading of the project's own records, KN60.

**How it showed.** In [a run of `full-site`](../benchmarks-of-release-0-2.md) one customer lost 21,752 packets over 139 ms, while much CPU time was stolen. Smaller losses came [on small machines](../small-machines-with-tables-at-the-gate.md) and [under XDP](../ten-million.md).

**Cause.** Those runs kept too little to tell. Such a loss never came on gates that had their cores, in over 100 million packets. With three quarters of the gates' time stolen it came in three of seven runs, and a single packet was lost in a fourth.
Stalls in a row make a gate count as overloaded, though it needs a tenth of a core, and it then treats its busiest customers as a flood.

**Tried.** [KN58a](stall-passes-for-a-growing-backlog.md) is fixed. One of two later runs still lost 615 packets of one customer in 0.3 s, half a second after its gate had begun to count as overloaded.
A stall still counts as half the time for which a socket's queue must stand.

But to count as overloaded [now costs less](shedding-drops-more-than-the-excess.md): nothing is shed before it has waited 0.5 s or filled its queue. Since then `crash-80` with seed 84007, at 2cf28521, has lost one packet of 25 million, 7 s after the crash and of a customer that it had not hit. No gate was overloaded, some CPU time was stolen, and it was not traced.

Since [the fair rate](../dropping-as-it-is-read.md), stalls drop nothing unless even the shortest wait between them is over 100 ms and rises. One gate with 700,000 packets a second, stopped for half the time, lost none in three runs. The full site has not been played.

**Until it is fixed.** Give I/O nodes cores that no other machine shares.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k full-site-direct`. It needs the whole machine, and seldom shows the loss.

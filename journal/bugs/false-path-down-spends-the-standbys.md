# A starved gate can take a sound path for lost, which spends its customers' standbys

Bug NT5. Open. Effect: overload.

**Found by** `gate-silent`, with borders and seed 70110, beside another lab, while 34 to 45% of the machine's time was stolen.

**How it showed.** The scenario kills two controllers, and pauses io-1 three seconds later. In between, io-2 fell behind for 0.2 s, called its path to a core switch down, and handed 73 customers to their standbys. Nothing was wrong with that path, and it stayed down for 3.5 s.
With no leader those got no new standby, so the 34 that had gone to io-1 were out for its whole pause of 10 s. And io-2, as a standby with a lost path, waited 0.3 s more before it took over, which ended sessions with BFD at 100 ms.
524 sessions were reset. When io-1 woke, [packets took routes that had been withdrawn during its pause](withdrawn-routes-as-a-border-returns.md).

**Cause.** Not traced. The 3.5 s fit the 50 probes for which a router is not believed after two replies that look like guesses (`io/underlay/probed_router.cc`). Replies that an overload has sorted into two queues might look so.

**Until it is fixed.** Give I/O nodes cores of their own.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k gate-silent`. It needs the whole machine, and shows the bug only with stolen time.

# On a slow host, recovery takes two slices for each that all the other customers get

Bug L12. Fixed. Effect: overload.

**Found by** the project's own tests.

**How it showed.** With [L10](failed-handover-starves-the-host.md). After the crash, the turns of customers that had lost nothing were 3 s apart and not 0.8 s.

**Cause.** Restarted sandboxes send their tables out of turn, limited only by a rate. A slow host never reaches it, and those two slices used up each round's time.

**Fix.** The others get as much time in a round as recovery has taken.

**Test.** `tests/sim/slow_host_test.cc`: `GoesOnRoutingBesideCustomersThatRecover`.

**Cost.** On a host with no CPU to spare, recovery has half the time for long work and not two thirds, and its rounds are a third longer.

# A shadow that fell behind every few seconds was never replaced

Bug P8. Fixed. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In the simulator's `flapping_link`: the link between owner and shadow was down for 80 ms in every 250. The customer was unprotected
most of the time, for good.

**Cause.** The outages were too short to count as cuts, and each time that the shadow kept up for 1.5 s, the count of its lag began anew.

**Fix.** A shadow whose spells of lag last 1.5 s or more, and come less than 15 s apart, is replaced as one that lags, 40 s later than that would be.

**Test.** `tests/controller/slow_shadow_test.cc`: `SlowShadow.ThatKeepsFallingBehindIsReplacedInTheEnd`, and the control `ThatIsBehindOnlyForMomentsStays`.

**Cost.** One more copy in such a case.

# While any host is drained `--unprotected`, a large border on hosts of 0.2.0 gets no new shadow

Bug ZF2. Open. Effect: drain.

**Found by** an independent test of [the upgrade step for large borders](bug-upgrade-stalls-a-borders-hosts.md), ZF2.

**How it showed.** The controllers had been upgraded, and one host had been drained so and switched off. A border lost its shadow, got no other, and restarted empty at the next crash.

**Cause.** The leader takes such a drain for the start of that upgrade.

**What is fixed.** A host that has run the new build no longer counts so while it is off.

**Until it is fixed.** Finish the upgrade, or drain that host again without `--unprotected`.

**Test.** `tests/interop/test_large_border_gets_no_shadow.py`, and `Borders.ThatAreLargeAreCopiedWhileTheOnlyUpgradedHostIsOff`.

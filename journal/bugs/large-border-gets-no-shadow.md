# While any host is drained `--unprotected`, a large border on hosts of 0.2.0 gets no new shadow

Bug ZF2. Fixed. Effect: drain.

**Found by** an independent test of [the upgrade step for large borders](upgrade-stalls-a-borders-hosts.md), ZF2.

**How it showed.** The controllers had been upgraded, and one host had been drained so and switched off. A border lost its shadow, got no other, and restarted empty at the next crash.

**Cause.** The leader took any such drain for the start of that upgrade, and then copied neither border.

**Fix.** Only a border whose own host was drained so does without a shadow. Its term's record says that, so a new leader knows it too. A shadow that a fault has taken is
replaced. So it is beside upgraded hosts, but then not on a host of the other border, or the upgrade could restart both together.

**Test.** tests/interop/test_large_border_gets_no_shadow.py (of 0.2.1), and `Borders.ThatAreLargeRegainAShadow*`.

**Cost.** The new copy stalls two hosts of 0.2.0 once, for up to 190 ms with 30,000 RDs. A term's record has one more field, which 0.2.0 skips.

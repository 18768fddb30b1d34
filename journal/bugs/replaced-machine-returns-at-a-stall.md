# A replaced machine took its name back while its successor stalled

Bug XB1. Fixed. Effect: outage.

**Found by** an independent test of [the fix for elections](replaced-machine-takes-its-name-back.md), XB1.

**How it showed.** A gate and its owner were paused for 4 s. The gate was then turned away for good, went on serving, and took no more config.

**Cause.** A name was given away once nobody had heard its holder for 1.5 s, even if a term still had that process.

**Fix.** Such a process keeps its name against a namesake that has run at the same time as it. To let it keep the name against any would have shut out a site's only I/O node after a change of its address.

**Test.** `Namesake.DoesNotTakeTheNameOfAStalledNodeThatIsStillInATerm` in `tests/controller/namesake_test.cc`, and `tests/interop/test_replaced_machine_returns_at_a_stall.py`.

**What is left.** A silent node that is in no term still loses its name to a namesake, which then serves in its place. Revoke a machine's certificate before its name is used again.

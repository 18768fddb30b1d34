# A voter with a damaged record kept a sound new controller out

Bug TL2. Fixed. Effect: recovery.

**Found by** an independent test of the operator's tools and disks, TL2.

**How it showed.** A controller on an empty disk discarded its good copy again and again, and never voted.

**Cause.** A learner was compared with the first voter only, and blamed for any difference.

**Fix.** It is compared with each voter in turn, and one match is enough. The log names each voter that differs.

**Tests.** `tests/daemon/test_damaged_disk.py`; `tests/interop/test_damaged_voter_keeps_a_sound_one_out.py`.

**Cost.** A learner that is sent the damaged member's database as a snapshot matches it, so [the damage spread](damage-spreads-to-new-disks.md) until that was fixed too. Voters are not compared with each other.

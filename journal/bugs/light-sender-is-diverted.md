# After a flood began, a light customer could be diverted with the flooder for a second

Bug B18. Fixed. Effect: overload.

**Found by** the audit.

**How it showed.** Once in `scripts/audit --tour heavy`, seed 31015. A customer of 400 packets a second lost all of them for 1.008 s, from 1.3 s after another's flood began at its slow gate.

**Cause.** By reading, and shown by the test; the gate does not log whom it diverts. A sender is diverted only for 16 samples, which in one stretch of 80 ms takes 3,200 packets a second. But the samples were kept
through the stretches in which the wait fell. So a light sender's added up over a long backlog, and when the queue next stood it was the heaviest that was left. It was pardoned a second later.

**Fix.** Only the samples of the stretch in which the queue stood count.

**Test.** `tests/runtime/overload_test.cc`: `DivertsNoLightSenderForAllThatItSentDuringALongBacklog`.

**Cost.** None known.

# An owner that resumed in a new term waited afresh for a shadow that had long been out of reach

Bug H26. Fixed. Effect: outage.

**Found by** a tester.

**How it showed.** In `scripts/audit --no-lab --tour brief --seed 93117`, a partition parted a customer's gate and shadow from its owner and standby. After 1.3 s the leader's repair, which kept the shadow, had the owner resume. It sent no segment for 701 ms more. A router with a hold time of 3 s had closed by then, and two live routes were withdrawn. The audit excused it.

**Cause.** The 700 ms for a silent shadow ran from the oldest segment that was held, and a new epoch begins with none.

**Fix.** Until the shadow has asked to follow the new epoch, the wait runs from when the pings between the two hosts show it to have been out of reach, if that is earlier. What an owner sends alone still raises the gate's mark, so a shadow that is behind cannot resume TCP. The 1.3 s before the repair remain, and can by themselves outlast what is left of so short a hold time.

**Test.** `tests/sim/long_silent_shadow_test.cc`: `IsNotWaitedForAfreshInANewTerm`, which waited 700 ms without the fix. Its neighbour shows that a shadow which has only just fallen silent gets the whole time. The case has not been shown again on processes.

**Cost.** If such a shadow returns just after the new term has begun, the owner has already gone on alone. A crash of the owner before the shadow has caught up then restarts the sessions.

# A drain was blocked for room that did not exist, and only drains made room

Bug L5, M20. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** In `scenarios/nearly-full.yaml` with seed 552901 the first drain was blocked for want of 27 MB. A new customer or a lost
shadow waited for ever while the room that it needed lay in crumbs.

**Cause.** For L5 the scenario was wrong. With that seed the owners count 233 MiB, so two copies of each need 466, and 476 as the leader
charges them. A host of 200 MB offers 163.6 MiB, and may be filled to 85% of that less 24: four take 460. No arrangement fits, and the drain
said so. The file drew its tables at random, and so met its own premise only with some seeds. For M20, only a drain asked the packer.

**Fix.** The scenario's twelve tables now have fixed, uneven sizes over the same range, which fill four hosts to 97% with every seed: as
full as the tightest draw that [was shown to fit](../making-room.md). Its steps and limits are as they were. While no drain needs errands, the leader takes
the customers that lack an owner or a shadow only for want of room, one a second, and moves others aside if that seats it
(`controller/planning/errands.cc`).

**Test.** `tests/scenarios/test_steps.py`: `nearly-full` with seed 552901; `tests/controller/making_room_test.cc`:
`ANewCustomerGetsItsOwnerAndThenItsShadow`, `NobodyIsMovedAsideForACustomerThatCannotFit`.

**Cost.** While a customer waits for room, the leader runs the packer once a second. Other customers may be moved for it.

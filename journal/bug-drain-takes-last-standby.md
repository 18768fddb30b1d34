# A drain takes every customer's last standby, and says "safe to switch off"

Bug N9, Q8. Open.

**How it showed.** With one of three I/O nodes dead or without an uplink, the drain of a second ended as done, with none of twelve customers
protected.

**Cause.** A drain remembers only whether a customer had a shadow, and awaits no standby when none can be had. Its dry run ignores standbys.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/drain_answers_test.cc`: `DrainAnswers.TheLastStandbyIsNotSafeToSwitchOffWhileTheThirdIoNodeIsDead`,
`DrainAnswers.TheLastStandbyIsNotSafeToSwitchOffWhileTheThirdIoNodeLacksASwitch`; `tests/interop/test_brief_promises.py`:
`test_a_drain_that_takes_the_last_standby_is_not_called_safe`.

**Until it is fixed.** Drain an I/O node only while two others are ready and reach every switch.

# A gate's crash resets sessions with BFD, if the standby has missed any change

Bug KN77. Fixed. Effect: routing.

**Found by** a reading of the project's own records, KN77.

**How it showed.** In the simulator, a standby was cut from the controllers, the customer's description was changed, and the gate lost power. Sessions with BFD at 3 x 300 ms were reset. Without the change none was.

**Cause.** A standby with older config [waits 1.5 s](standby-with-old-config.md), whatever the change was.

**Tried.** On paper: to wait only for changes that a gate acts on, which leaves the reset for those; and to have the gate pass the config on, which would let one node's key configure another.

**Fix.** The standby waits only until the gate has been silent for a third of what the customer's BFD allows. The hosts tell it that time, as the change that it lacks may be the one that added BFD.
The leader then moves the gate to a node that takes orders, as it does for any gate that lacks config.

**Test.** `tests/sim/slow_failover_test.cc`: `ToAStandbyThatMissedADescriptionResetsNothing`; `tests/sim/stale_standby_test.cc`: `StaleStandbyUnderBfd`;
`tests/ownership/standby_test.cc`: `WithOldConfigGoesByTheBfdOfTheConfigThatItLacks`.

**Cost.** A field in `Ready`. Under BFD a shorter stall of the gate now hands the customer to such a standby. One that lacks a circuit [still waits](standby-lacks-a-new-circuit.md).

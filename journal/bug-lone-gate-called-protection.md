# With one undrained I/O node, customers are called protected though that node's loss would reset them

Bug P3. Open.

**How it showed.** One of two I/O nodes was drained and switched off. The status had `lacks`, but every customer was `protected`. The
simulator's test of the API's claims has to spare the gate in such a site.

**Cause.** `protected` asks for no standby where the site can have none, so that `perch patch` and the lab, which wait for it, go on.

**Tried.** No fix has been tried yet. The word would have to be split: those two would wait for `shadow_in_step` while the status has `lacks`.

**Test.** Expected to fail: `tests/controller/lone_gate_test.cc`: `LoneGate.IsNotCalledProtection`.

**Until it is fixed.** While `perch status` says that the site lacks standby gates, take `protected` to cover the hosts only. Use three I/O nodes.

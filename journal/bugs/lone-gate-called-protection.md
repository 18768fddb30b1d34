# With one undrained I/O node, customers were called protected though that node's loss would reset them

Bug P3. Fixed. Effect: status.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** One of two I/O nodes was drained and switched off. The status had `lacks`, but every customer was `protected`. The
simulator's test of the API's claims had to spare the gate in such a site.

**Cause.** `protected` asked for no standby where the site can have none, so that `perch patch` and the lab, which wait for it, went on.

**Fix.** The word is split. `protected`, its count in the status and the metric always ask for a standby. `perch patch` and the lab wait for the
new `protected_as_site_allows`. The verdict goes by that too, so a sound site stays healthy while one of two I/O nodes is patched, and has `lacks`.

**Test.** `tests/controller/lone_gate_test.cc`: `LoneGate.IsNotCalledProtection`. `perch-sim --ordeal claims` now spares no member of a
customer that is `protected`.

**Cost.** One more field in the API. `PerchCustomersUnprotected` fires once a site has had only one undrained I/O node for 5 minutes.

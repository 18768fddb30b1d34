# A route from before a crash could live for 195 s if the last reflector died while the replacement was recovering

Bug W3. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reading, and in virtual time. A sandbox starts from config, and one of its routers stays away, so End-of-RIB waits for 75 s. The only
reflector that is left dies before that. Other sandboxes kept the absent router's routes for 115 s more.

**Cause.** [T1's fix](last-reflector.md) dates a route by its PE's last answer, and the replacement answers.

**Fix.** Its answers give the age of the fault. If a reflector was last heard within 112 s of that fault, and its session has ended or its keepalive is
overdue, its routes by that PE are filtered from 112 s after the fault.

**Test.** `tests/bgp/dead_reflector_test.cc`: `TheLastOneDoesNotProlongARouteFromBeforeAnotherSandboxsRestart`, `OneThatOutlivesThatRestartKeepsItsRoutesAsEver`.
`tests/forwarding/pe_watch_test.cc`: `RestartedPe.*`. `tests/sandbox/pe_watch_test.cc`: `AreAnsweredWithTheAgeOfTheFaultForAsLongAsThatMatters`.

**Cost.** That PE's living routes go with the dead ones, so a last reflector that is lost then has less time to come back, and they return only with its End-of-RIB. A reflector that falls silent
cannot be told from a living one until its keepalive is due, which is after 3 s at the default hold time. The answer to a probe and the layout of a copy changed.

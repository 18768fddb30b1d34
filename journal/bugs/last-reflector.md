# A route of a crashed sandbox could live for 225 s if the last reflector died while it held that route as stale

Bug T1. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In virtual time: a sandbox is lost with no replacement, and 100 s later, before it has withdrawn the
routes, so is the only reflector that is left. Other sandboxes kept those routes for 115 s more.

**Cause.** A reflector does not tell its clients which of its routes are stale, so a sandbox could not know for how long
one had been dead.

**Fix.** It now knows from [its own probes](dual-homed-prefix-blackholed.md). 112 to 115 s after a PE's last answer its routes are
filtered, unless their reflector is in step and has been heard since then, and so still hears that PE. The routes of living PEs still outlast
the restart of a sole reflector. [A PE that has never answered](pe-never-heard.md) needed more.

**Test.** `tests/bgp/dead_reflector_test.cc`: `DeadReflector.TheLastOneDoesNotProlong*`, `TheOtherKeepsTheRouteOfAPeThatItStillHears`;
`tests/sandbox/pe_watch_test.cc`: `PeProbes.FindADeadPeAlsoAcrossAMove`.

**Cost.** If the backbone begins to drop the probes but not the data, that PE's routes can be filtered once, until the reflector's next keepalive,
and are not kept through the loss of the last reflector.

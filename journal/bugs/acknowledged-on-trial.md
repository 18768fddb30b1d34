# An apply was acknowledged, and then rolled back with the trial that it equalled

Bug A30. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** One operator applied a file with `--confirm-within`. Another applied the same file plainly, and was told "stored" and "in effect". The trial lapsed, and the config was gone. A repeat after an unknown outcome did not say that confirmation was awaited either.

**Cause.** An edit that changed nothing was answered before anybody asked whether a trial was open.

**Fix.** It is refused, with the trial's number, if it speaks of anything that the trial changed. One that speaks only of other customers is still answered, as it outlives the trial.

**Test.** `tests/controller/history_test.cc`: `WhatIsStoredOnlyOnTrialIsNotAcknowledged`.

**Cost.** A tool that applies the same file again and again gets 409 during a trial.

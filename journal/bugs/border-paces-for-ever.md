# With a low budget, a border held back a customer's routes minutes after it had recovered

Bug YA3. Fixed. Effect: routing.

**Found by** an independent test of [LD5's fix](pacing-floods-the-reflectors.md), YA3. It was never released.

**How it showed.** With a budget of 500, the reflector lacked 36,201 routes 125 s after the fault.

**Cause.** A table was held until the reflector had caught up with it.

**Fix.** It is held until 80 s after its client's session began, at the latest.

**Test.** `Pacing.WhatIsLeftAfter80SecondsGoesAtFullSpeed` and `tests/interop/test_border_paces_for_ever.py`.

**Cost.** What is left then exceeds the budget, as it does with direct peering.

# `perch apply --wait` said "in effect" while the UPDATE still waited at the owner

Bug PF3. Fixed. Effect: status.

**Found by** an independent check of the promises, PF3.

**How it showed.** The shadow had stalled, and the owner stopped 0.1 s after the answer. The router kept the old route.

**Cause.** A host reported a revision once its sandbox had written the differences. Those segments then still wait for the shadow and for the gate's table.

**Fix.** The host reports a revision once the segments that were written by then have left (`host/outbox.h`).

**Test.** `tests/interop/test_in_effect_before_it_is_sent.py`.

**Cost.** `--wait` takes as much longer as those segments wait.

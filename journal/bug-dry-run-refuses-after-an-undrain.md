# Just after an undrain, a dry run can refuse a drain that would finish

Bug Z92. Open. Effect: status.

**Found by** a developer.

**How it showed.** Four hosts. Two were drained and undrained. A moment later the dry run for two others, or for one of them and another, said
"no host is left to be its owner". The drain itself then finished, with every customer protected.

**Cause.** Not established. It shows while copies move apart again, so the dry run probably takes a move that is under way as a lasting obstacle.

**Tried.** Nothing.

**Test.** `tests/controller/drain_verdict_test.cc`: `IsNoRefusalWhileCopiesPartAfterAnUndrain`.

**Until it is fixed.** Repeat the dry run when nothing moves. It changes nothing, and errs on the safe side.

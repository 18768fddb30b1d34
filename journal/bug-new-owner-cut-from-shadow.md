# A move can give a customer an owner that cannot reach its shadow

Bug I1. Open.

**How it showed.** In the simulator's `cut_drains`, seeds 24, 43, 299 and 390. The link between the target and the shadow was cut for good. The
target took its copy from the owner and took over, and the old owner was released. The customer was served, but unprotected. If the new owner
reaches no other host either, it stays so. The drain is not called done, but `blocked`, and says why.

**Cause.** Hosts learn whether they reach each other only by trying. Nothing tries the link from the next owner to the shadow before the handover.

**Tried.** No fix has been tried yet. The target could open a stream to the shadow while it copies, and report whether that was answered.

**Test.** Expected to fail: `tests/sim/drain_across_cuts_test.cc`: `DrainAcrossCuts.LeavesNobodyWithoutTheProtectionThatItHad`.

**Until it is fixed.** Mend links between hosts before you drain. If a drain is blocked for want of a shadow, undrain the host, which can be one again.

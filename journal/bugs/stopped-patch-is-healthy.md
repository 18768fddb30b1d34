# A patch that got SIGTERM left nodes drained, with `healthy` and no report

Bug UX3. Fixed. Effect: status.

**Found by** a trial of a night's patching as a carrier would do it.

**Cause.** A drain is no problem in itself, and nothing asked whether anybody still meant to end it. `perch patch` had no handler for signals, and printed its report only on success.

**Fix.** A drain that is marked for a patch is `left_drained` once no patch has renewed its claim for 10 s. To wait for the claim to lapse would not do: it never does while a command may yet restart a node.
SIGTERM and Ctrl-C stop a patch as any failure does, and a patch that stops prints its report. It does not undrain, since a command may still restart the node.

**Test.** `tests/controller/alert_figures_test.cc`; `tests/interop/test_patching.py`, `test_a_patch_that_gets_a_signal_leaves_no_node_drained_in_silence`.

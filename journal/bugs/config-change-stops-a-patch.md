# A change of a neighbour's config stopped a patch

Bug XB2. Fixed. Effect: drain.

**Found by** an independent test of the controllers' fixes, XB2.

**How it showed.** An operator changed `families` during `perch patch`, which stopped with "a session of customer acme was reset".

**Cause.** A session had two lists of the resets that are an operator's doing. The one behind `unexplained_reset_s` lacked changes of config, and the patch let that mark override the history.

**Fix.** There is one list. Since older hosts still set the mark, the patch no longer lets it override the history's `operator`. An upgrade cannot pass for such a reset, as a sandbox is reconfigured only for a new revision.

**Tests.** `tests/cli/test_patch_promises.py`; `tests/interop/test_config_change_stops_a_patch.py`.

**Cost.** None.

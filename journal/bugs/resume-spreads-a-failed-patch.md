# A resumed patch took a wave in one site while another repeated its failed check

Bug QO2, RE6. Fixed. Effect: drain.

**Found by** an independent tester, at 2e35e728.

**How it showed.** With `--resume --sites-at-once 2`, a wave in fra was patched while the first rack of ams soaked, and failed its check again.

**Cause.** The site with the unchecked wave was only sorted first. Nothing waited for it. With two such sites, one site at a time did not help either.

**Fix.** A resumed patch of several sites first repeats every outstanding soak and check. It takes no wave unless all have passed. A tester showed (RE6) that `--site` could leave such a wave's site out, and that is refused.

**Test.** `tests/cli/test_patch_windows.py`, `test_a_resume_repeats_every_failed_check_before_any_site_goes_on`.

**Cost.** The other sites wait for those soaks. Such a site is claimed twice, and is not watched between.

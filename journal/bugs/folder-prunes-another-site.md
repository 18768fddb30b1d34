# One site's folder, applied with `--prune`, deleted another site's customers

Bug QO11, RE1. Fixed. Effect: config.

**Found by** an independent tester, at 2e35e728.

**How it showed.** `perch apply -f fra/ --prune`, with `ams` and `fra` in the context file. The folder had a new office of the VPN `acme`, which so far was only in ams. That file went to ams, every other customer of ams was deleted, and the exit status was 0.

**Cause.** Each file without a `site` was sent to whichever site had a customer of its name, and each site that got a file was pruned.

**Fix.** A name no longer decides against other evidence: see [which site is meant](../which-site-is-meant.md). The same search found that a chosen site took another's config for a renaming of itself if their numbers were equal, and that the deletion of what no site has was sent to the first site.

**Test.** `tests/cli/test_which_site.py`.

**Cost.** Some commands that worked need `--site` now. A file that is placed by its customers' names costs one more read.

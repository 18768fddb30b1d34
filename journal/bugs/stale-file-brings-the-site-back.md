# A file from before the site was deleted brought it back

Bug Z72. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** `perch get site > f; perch delete site; perch apply -f f` exited 0, although `based_on` should have made it conflict.

**Cause.** The site's revision was compared with `based_on` only while there was a site.

**Fix.** It is compared after a deletion too. `--force`, a file without `based_on`, a rollback and a restore bring the site back as before.

**Test.** `tests/controller/history_test.cc`: `AFileFromBeforeTheSiteWasDeletedDoesNotBringItBack`.

**Cost.** None.

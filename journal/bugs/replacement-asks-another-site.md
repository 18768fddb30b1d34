# `perch replace-controller` asked one site whether another's controller was down

Bug A49. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** With `PERCH_CONFIG` set to one site and the folder of another, it revoked a controller of the
folder's site on the word of the first that its namesake was down.

**Cause.** It used the context file at hand, and never compared that with the folder.

**Fix.** It asks the site in the context file that has the folder's authority, and refuses if there is none.

**Test.** `tests/daemon/test_controller_recovery.py`: `test_a_replacement_goes_by_no_other_sites_word`.

**Cost.** None.

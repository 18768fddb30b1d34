# A restore did not say that it had brought a trial back

Bug QO4. Fixed. Effect: recovery.

**Found by** an independent tester, at 2e35e728.

**How it showed.** The backup was made during a trial that another change had passed. The restore printed only "stored as of revision 1000000001", and the change was rolled back later.

**Cause.** The answer told only of a trial that had become the restore's own revision. The others keep their numbers.

**Fix.** After a restore, `perch` reads the history, and prints how to confirm each trial. That works under a leader of 0.3.0 too.

**Test.** `tests/cli/test_restored_trials.py`.

**Cost.** One more read. A client of the API must read the history itself.

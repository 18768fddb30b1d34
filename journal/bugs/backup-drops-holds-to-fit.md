# A backup dropped holds and records to fit a size

Bug QM5. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** Of 4,000 deleted customers a backup had the targets of 1,907, and the restored site gave one of the others to a stranger. By reading, over 14 MB of tokens left it without tokens, drains, fences, audit log and trials.

**Cause.** `holds_for_backup()` cut its list at 256 kB, and `records_text()` stopped at the first group that did not fit.

**Fix.** A backup has all of those, and each trial's way back. Only the config that older revisions replaced gives way. One that is past the sizes which always fit is read again before it is handed out, and fails if it cannot be.

**Cost.** That reading takes as long and as much memory as in a restore. A site at the limit of its size, with many holds, gets no backup until it has shrunk.

**Test.** `ABackupKeepsThemHoweverMany` in `tests/controller/holds_test.cc`. The failure and the many tokens have no test, as they need hundreds of megabytes.

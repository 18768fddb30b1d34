# A drain that should have been blocked was called safe after a restart, an election or an easier drain

Bug Z90. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** `perch drain` exited 0 for a running host, though no customer was protected and only that host could have changed it:
after the host of a blocked drain was restarted by SIGTERM; after an earlier drain with `--unprotected`; and, with hosts on two machines,
after the other host of its machine had stopped on SIGTERM, or had died before an election.

**Cause.** A customer that was through stayed so, even if that was on the easier terms of `--unprotected`, which a stopping host has too.
It was taken back only in the instant in which it lacked a host ([Z52](drain-done-without-the-new-shadow.md)), and never for having both on one machine ([Z60](drain-puts-both-copies-on-one-machine.md)).

**Fix.** A host's drain takes customers back for either reason. It does so while an undrained host is missing, as before, and also once
whenever its mark changes, its host returns, or a new leader hears that host. Until then it is not `done`. Nothing new is stored.

**Test.** `tests/controller/drain_verdict_test.cc`.

**Cost.** A drain that was done can be blocked at its host's restart or at an election, if a later drain of another host has taken its customers' protection.

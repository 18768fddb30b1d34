# Two `perch revoke` or `perch renew` at once lost each other's work

Bug Z57. Fixed. Effect: security.

**Found by** a tester.

**How it showed.** Of two revocations at once, one that exited 0 was often not on the list. After two renewals, an old key could
never be revoked, or `--earlier` revoked a running node's present one.

**Cause.** Each command read, changed and wrote the folder's files with no lock. And a renewal that failed half way left the present certificate among the retired.

**Fix.** `add-node`, `renew`, `revoke` and `replace-controller` take turns, by a lock on `authority.pem`. `--earlier` leaves out the present certificate.

**Test.** `tests/security/test_revocation.py`: `test_revocations_at_the_same_time_are_all_on_the_list`,
`test_earlier_spares_the_present_certificate_after_a_renewal_that_was_cut_short`.

**Cost.** The folder must be on a file system that has `flock`.

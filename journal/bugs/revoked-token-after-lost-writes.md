# A restore or a sole survivor revived revoked tokens

Bug G3, M4. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** The first admin token, revoked before a backup, was an admin's again after its restore. After the sole-survivor
step, so was any token that had been revoked since that disk.

**Cause.** A backup had no word of tokens, and a new era left them as the old disk had them.

**Fix.** A backup has the revoked hashes, and a restore revokes them, even the one that it was made with. A token works only in the era
in which an admin vouched for it, so a new era suspends all at once, with no write. `perch token reinstate` vouches again. The token
that `admin_token_sha256` names is the way back in, and is not suspended, unless [a node knows better](revoked-token-in-the-node-file.md).
Tickets of an earlier era are void, or a late copy of the request that made a token would make it again.
Of M4's other remarks, it is still true that browsers and Prometheus see no revocation list, and that backups hold BGP passwords in
the clear; [security.md](../../docs/security.md) promises neither.

**Test.** `tests/daemon/test_old_decisions.py`: `test_a_restore_does_not_revive_a_token_that_was_revoked_before_the_backup`,
`test_a_recovery_from_one_disk_does_not_revive_a_revoked_token`, `test_a_request_from_before_lost_writes_does_not_revive_a_revoked_token`;
 `tests/controller/revoked_tokens_test.cc`.

**Cost.** Availability: after lost writes, each token but one must be reinstated; so too after the one needless era that a stolen
host's key can begin. A restore may leave no admin token, until a new hash is put
in the controllers' files; the 401 says so. Formats: a token's record, `backup.revoked_tokens`, and one more request of the API.

# A revoked token that the controllers' files still name came back if its revocation was lost

Bug A11. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** The token `admin` is revoked, and its hash is left in `admin_token_sha256`. Then the site is set back to a disk or
a backup from before the revocation. The token works again. So it does on empty disks, until a later backup is restored.

**Cause.** Only etcd knew of the revocation, and that token is the one that [a new era does not suspend](revoked-token-after-lost-writes.md).

**Fix.** Once the revocation of any admin's token is committed, the leader tells every host and I/O node the first 64 bits of the hash. Each repeats
them in every Hello for as long as it runs, and a leader whose file names that token revokes it again. No node is told of a token that
works, so a stolen key cannot lock the admins out. While an era gathers, a new leader answers 503 for up to 3 s, until the nodes
that it knows have called. Empty disks know of none, so there the token ends when the first node calls, and the era that this
begins suspends any that it has made. If no node has kept running, [nobody knows](revoked-token-with-nothing-left-running.md).

**Test.** `tests/controller/revoked_tokens_test.cc`: `RevokedTokenOfTheNodeFile.*`; `tests/daemon/test_first_token.py`:
`test_it_stays_revoked_after_a_recovery_from_a_disk_that_missed_the_revocation`.

**Cost.** Availability: those 3 s, if a node is missing. Protocol: 8 bytes in each Hello for each such token, and up to 64 of them in each Lead.

# A revoked token that the controllers' files still name comes back if its revocation is lost

Bug A11. Open.

**How it showed.** The token `admin` is revoked, and its hash is left in `admin_token_sha256`. Then the site is set back to a disk or
a backup from before the revocation. The token works again. So it does on empty disks, until a later backup is restored.

**Cause.** All that is left of the site is then just as if the token had never been revoked, and it is the only way in.

**Tried.** All other tokens are [suspended](bug-revoked-token-after-lost-writes.md). To suspend this one too would make each recovery
need a new hash and a restart of the controllers, and cannot be done on empty disks, which look like a first start. To refuse the
revocation until the files are changed would leave a stolen token working meanwhile. `perch token revoke` now says to change them.
If nothing of the site is left running, no rule can tell empty disks from a first start. In the other cases running nodes could remember
the revocation, as [I/O nodes remember labels](bug-holds-of-lost-customers.md); that has not been built.

**Test.** `test_a_sole_survivor_does_not_revive_a_revoked_token_that_the_node_files_still_name` in `tests/daemon/test_old_decisions.py`.

**Cost.** None known.

**Until it is fixed.** When you revoke the token that `admin_token_sha256` names, put the hash of another admin token in each
controller's file. It takes effect at the next restart, which any recovery includes.

# A revoked token that the controllers' files still name comes back if no disk and no running node knows of that

Bug A14. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** As [A11](revoked-token-in-the-node-file.md), but every host and I/O node that had heard of the revocation has
restarted too, or is out of reach.

**Cause.** All that is left of the site is then just as if the token had never been revoked, and it is the only way in.

**Tried.** We first gave it up, with a proof that a site on empty disks is in the state of a first start. That holds only if the folders of
`node.yaml` are as new too.

**Fix.** Each controller notes the revocation beside its `node.yaml`, and a site with no working admin token mints one into a local file.
[The first token](../first-token.md) has the options, and the one case that no design can tell from a new site.

**Test.** `tests/daemon/test_first_token.py`: `test_it_stays_revoked_on_empty_disks_with_nothing_left_running`.

**Cost.** One writable file in `/etc/perch`.

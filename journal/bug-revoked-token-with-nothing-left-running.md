# A revoked token that the controllers' files still name comes back if no disk and no running node knows of that

Bug A14. Open. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** As [A11](bug-revoked-token-in-the-node-file.md), but every host and I/O node that had heard of the revocation has
restarted too, or is out of reach.

**Cause.** All that is left of the site is then just as if the token had never been revoked, and it is the only way in.

**Tried.** Given up, with a proof. A site on empty disks with nothing running is in the state of a first start, at which the file's token must
work. An old disk is no better off: it must accept some hash in the file, or no recovery has a way in. Whichever it accepts, even one that
it has never seen, the lost writes may have accepted and revoked, and disk and file would be the same. So no rule of the site's can refuse
the one and admit the other. To refuse the revocation until the files are changed would leave a stolen token working meanwhile.

**Test.** `tests/controller/revoked_tokens_test.cc`: `StaysRevokedIfNothingIsLeftRunning`, expected to fail

**Cost.** None known.

**Until it is fixed.** When you revoke the token that `admin_token_sha256` names, put the hash of another admin token in each
controller's file, as `perch token revoke` says. It takes effect at the next restart, which any recovery includes.

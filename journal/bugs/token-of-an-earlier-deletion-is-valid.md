# The token of a customer that 0.3.0 deleted stays valid after the upgrade

Bug RG5. Open. Effect: security.

**Found by** an independent tester.

**How it shows.** `/v1/whoami` answers 200, and `perch token list` says `valid`. Deleting the customer again does not help.

**Trigger.** A customer that has a token is deleted under a release without the fix of [QO8](deleted-customers-token-is-valid.md). The site is then upgraded.

**Cause,** as read. `Catalog::revoke_tokens()` acts only at a deletion. Nothing drops a stored token whose customer is gone.

**Until it is fixed.** After the upgrade, look in `perch token list` for the tokens of former customers, and revoke them.

**Test.** `tests/interop/test_token_of_an_earlier_deletion_is_valid.py`. It needs the last release's programs, and was not replayed. The tester saw it with a later build from before that fix, in place of the release.

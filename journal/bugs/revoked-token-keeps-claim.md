# A revoked token could keep a patch's claim for ever

Bug E3. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** An operator's token claimed the site and announced a command for the leader. The claim outlasted the
token.

**Cause.** [The claim waits for the node's restart](late-patch-command.md), whoever holds it.

**Fix.** Its 30 s also begin when its token is revoked, and the refusal of a second patch says so.

**Test.** `tests/daemon/test_operator_token.py`: `test_a_revoked_token_keeps_no_claim_on_the_site`.

**Cost.** Revoking the token does not stop a command that its patch has started.

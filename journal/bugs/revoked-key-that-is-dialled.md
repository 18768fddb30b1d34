# Members of etcd went on talking to a revoked key that answered at a member's address

Bug A16. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With no quorum to remove its member, a revoked controller was sent Raft's requests without end. So it is if a thief runs
a changed etcd that leads, and ignores its removal. And a key that `perch revoke --earlier` had revoked was spoken to by the member and by the
controller's own client, at the address of a controller that was down.

**Cause.** etcd and gRPC look at no revocation list when they dial, so [X2's fix](revoked-controller.md) had to take the address out of
the cluster, by a change that Raft must commit.

**Fix.** [The screen for outgoing connections](impostor-at-a-controllers-address.md) refuses a revoked certificate, and ends a connection
whose certificate has been revoked since. The thief is then cut off both ways, and the others elect a leader and remove it.

**Test.** `tests/security/test_impostor_controller.py`: `test_a_revoked_key_is_told_nothing_even_if_its_member_cannot_be_removed`,
`test_an_earlier_key_that_is_revoked_is_told_nothing`. No test runs a changed etcd.

**Cost.** That of A15.

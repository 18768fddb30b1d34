# A revoked controller still read and wrote etcd, and could lead

Bug X2. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** With the list on the other two, and both restarted, the revoked machine read a key that was written
afterwards and wrote one of its own. After `perch replace-controller` the old key still got into a member's client port.

**Cause.** etcd checks the list only on connections that it accepts, but members also dial each other, and the revoked
one stayed a voter. etcd was given the list only when it started. The controllers' own client of etcd had none.

**Fix.** etcd always has a copy of the list, which is kept up to date and outlives a restart. Controllers pass their
certificates around, so each knows whose a revoked serial number is. When one of those is revoked, each restarts its
member to end the connections that exist. From then on a member whose address has no good certificate is retired, and
removed as far as [the rules](../etcd-membership.md) allow, and the store sends it nothing. Retiring is a change that Raft
must commit. A thief who runs a changed etcd and leads Raft could ignore it, and is
[not dialled](revoked-key-that-is-dialled.md).

**Test.** `tests/daemon/test_revoked_access.py`:
`test_a_revoked_controller_that_keeps_running_is_out_of_etcd_and_does_not_lead`,
`test_the_key_of_a_replaced_controller_is_out_of_etcd`,
`test_a_revoked_leader_loses_its_member_and_its_connections_with_no_restart`,
`test_a_revoked_key_stays_out_after_a_restart_of_controllers_that_have_lost_their_lists`, and as a control
`test_a_controller_that_is_down_keeps_its_member_when_its_earlier_key_is_revoked`.

**Cost.** Revoking a controller's certificate, as `replace-controller` does, leaves the site without a leader for a few
seconds. `record.json` and `/v1/etcd` have a new key.

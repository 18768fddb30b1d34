# A gate that cannot hear the leader is given a term that stops both sides of a partition

Bug C6. Fixed. Effect: outage.

**Found by** the project's own tests.

**How it showed.** `rejecting-firewall.yaml` with seed 91307, in every run. One customer's gate and shadow were parted from its owner and standby. It was down for the whole 15 s, and lost its four sessions.

**Cause.** The gate's last reports still reached the leader, as the lab's cuts stop only what a controller sends. They said that it lacked a pledge, so the leader made a term with that gate and with the shadow as owner. Neither ever heard of it. Nobody else could show that it was dead, so the owner could not go on by rule 8.

**Fix.** If the leader hears the owner, it acts on such a report only once the gate has heard from the leader since it lost that owner.

**Test.** `tests/sim/two_members_lost_test.cc`: `GateThatCannotHearTheLeader`.

**Cost.** If a firewall refuses a gate's connections to a living owner and standby, the shadow takes over up to 0.2 s later. A term can still be swallowed if the cut from the leader comes later, or if BFD makes the gate give its owner up before it reports the silence; that is [C4](partition-swallows-a-pledge.md).

# Within one tenant, a one-way PE can have a sandbox answer to another PE

Bug SX9b. Open. Effect: isolation.

**Found by** a reading of [the fix for SX9](one-way-partner-reaches-a-stranger.md).

**How it shows.** A customer has no partners, one import target and one export target. A PE that is only in its `vpn.tunnel_sources` pings the sandbox from another PE's address, and that one gets the payload.

**Cause.** That is just what a spoke of a split hub sees, and there the answer must go to the hub's other half, or path MTU discovery fails. The config does not say which of the two it is.

**Considered.** A key that says which PE takes the answers for each of `tunnel_sources`. Stored spokes would lack it.

**Why it was called a limit.** An independent reading found that this does not hold for every design: that key would settle it, and the default is the side that leaks.

1. The sandbox cannot tell the two cases apart. The spoke and the service have the same config, the same routes and the same packet, and a spoke must answer. So only the operator can say that two PEs are strangers.
2. The config has a way to say so, and the sandbox is then silent: any entry in `vpn.shared_targets` or `vpn.extranet_targets`. A further key would say the same, and would be as easy to leave out.
3. A stranger in Perch cannot be forgotten. It imports the service's routes only if the service names it in one of those two lists.
4. What is left is a customer whose config says that all its PEs are one tenant's, and lets one of them send from any address. That PE can already have any host behind the service answer to the other, by the same ping.

**Until it is fixed.** Give parties that must not reach each other different tenants. Other vendors' PEs name none, so there list the service's targets in `vpn.shared_targets`.

**Test.** Expected to fail: `OfOneTenantGetNoAnswersThroughAServiceThatLooksLikeASpoke` in `tests/forwarding/strangers_test.cc`. It had been deleted when the bug was called a limit.

# Within one tenant, a one-way PE can have a sandbox answer to another PE

Bug SX9b. Open. Effect: isolation.

**Found by** a reading of [the fix for SX9](bug-one-way-partner-reaches-a-stranger.md).

**How it shows.** A customer has no partners, one import target and one export target. A PE that is only in its `vpn.tunnel_sources` pings the sandbox from another PE's address, and that one gets the payload.

**Cause.** That is just what a spoke of a split hub sees, and there the answer must go to the hub's other half, or path MTU discovery fails. The config does not say which of the two it is.

**Considered, not tried.** A key that says which PE takes the answers for each of `tunnel_sources`. Stored spokes would lack it.

**Until it is fixed.** Give parties that must not reach each other different tenants. Other vendors' PEs name none, so there list the service's targets in `vpn.shared_targets`.

**Test.** `OfOneTenantGetNoAnswersThroughAServiceThatLooksLikeASpoke` in `tests/forwarding/strangers_test.cc`.

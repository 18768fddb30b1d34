# A border's peer that names very many targets is sent routes that it did not ask for

Bug EX4. Open. Effect: routing.

**Found by** [an independent check of the allowances](../allowances-against-the-promises.md). It is the cost of the fix for CR1.

**How it showed.** With `borders.memory_mb: 32`, a reflector named 20,001 targets, and was sent a VPN that has none of them. With 251 it was not.

**Cause.** Beyond a thirty-second of its memory, a border forgets a peer's memberships and takes it to want all. Some bound is needed, but only the targets that the site exports need their 330 bytes; the others could be kept in eight.

**Considered, not built.** To ignore the further memberships loses routes that the peer has asked for. To keep only those of exported targets, and ask the peer to name them again when a new one is exported, needs no new state;
but a border that restarts hears the memberships before its clients' routes, and its End-of-RIB would withdraw live VPNs. To keep the further ones in 40 bytes each moves the limit about eightfold, and needs a new saved field and a refusal at its end.

**Until it is fixed.** Keep a peer's memberships under 100,000, and `borders.memory_mb` at its default or above.

**Test.** `tests/interop/test_many_memberships_get_every_route.py`.

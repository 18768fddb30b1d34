# A border's peer that names very many targets is sent routes that it did not ask for

Bug EX4. Open. Effect: routing.

**Found by** [an independent check of the allowances](../allowances-against-the-promises.md). It is the cost of the fix for CR1.

**How it showed.** With `borders.memory_mb: 32`, a reflector named 20,001 targets, and was sent a VPN that has none of them. With 251 it was not.

**Cause.** Beyond a thirty-second of its memory, a border forgets a peer's memberships and takes it to want all. Some bound is needed, but only the targets that the site exports need their 330 bytes; the others could be kept in eight.

**Tried.** No fix.

**Until it is fixed.** Keep a peer's memberships under 100,000, and `borders.memory_mb` at its default or above.

**Test.** `tests/interop/test_many_memberships_get_every_route.py`.
